package mcp

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"
	"unicode/utf8"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

type pathArgs struct {
	Path string `json:"path"`
}

type readArgs struct {
	Path string `json:"path"`
	Head int    `json:"head,omitempty" jsonschema:"only this many lines from the start"`
	Tail int    `json:"tail,omitempty" jsonschema:"only this many lines from the end; with head, the last so many of those"`
}

// readFile has show make a reply of a file, and notes what that gives the client.
func (s *session) readFile(tx *client.Txn, name string, show func(f io.ReadSeeker, size int64) (_ *reply, whole bool, _ error)) (*reply, error) {
	p, err := s.root.parse(name)
	if err != nil {
		return nil, err
	}
	named := p
	f, err := tx.Open(p.String())
	if err == nil {
		defer f.Close()
		p, err = tx.Resolve(p.String())
	}
	if errors.Is(err, fs.ErrNotExist) {
		r := failure("Error: %v", err)
		r.sightings, err = throughLinks(tx, named, sighting{whole: true, how: wasRead})
		return r, err
	} else if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	file, ok := f.(io.ReadSeeker)
	if err != nil || !ok {
		return nil, cmp.Or[error](err, workspace.Errorf(workspace.IsDir, "%s is a directory; use list_directory", name))
	}
	r, whole, err := show(file, info.Size())
	if err != nil {
		return nil, err
	}
	if r.sightings, err = throughLinks(tx, named, sighting{path: p, hash: hashOf(info), whole: whole, page: r.page, how: wasRead}); whole {
		r.shows(client.Content, p)
	}
	return r, err
}

func (s *session) readText(tx *client.Txn, args readArgs) (*reply, error) {
	if args.Head < 0 || args.Tail < 0 {
		return nil, workspace.Errorf(workspace.Invalid, "head and tail count lines, and cannot be negative")
	}
	return s.readFile(tx, args.Path, func(f io.ReadSeeker, size int64) (r *reply, whole bool, err error) {
		switch {
		case args.Tail == 0:
			r, err = readLines(f, 0, args.Head)
		case args.Head > 0:
			r, err = readLines(f, max(args.Head-args.Tail, 0), min(args.Head, args.Tail))
		default:
			r, err = readTail(f, size, args.Tail)
		}
		if err != nil {
			return nil, false, err
		} else if !utf8.ValidString(r.body.String()) {
			r.page = page{}
			r.note("%s is not all UTF-8, so this text is not exact. Do not write it back whole; read_media_file gives its bytes.", args.Path)
		}
		return r, len(r.notes) == 0 && int64(r.body.Len()) == size, nil
	})
}

// readLines skips some lines, and returns the next so many, or with zero, all that fit.
func readLines(f io.Reader, skip, count int) (*reply, error) {
	in := bufio.NewReader(f)
	for skipped := 0; skipped < skip; {
		if _, err := in.ReadSlice('\n'); err == nil {
			skipped++
		} else if errors.Is(err, io.EOF) {
			break
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
	}
	data, err := io.ReadAll(io.LimitReader(in, mostBytes+1))
	if err != nil {
		return nil, err
	}
	r, shown := new(reply), 0
	for line := range strings.Lines(string(data)) {
		switch enough := count > 0 && shown == count; {
		case !enough && r.body.Len()+len(line) <= mostBytes:
			r.body.WriteString(line)
			shown++
			continue
		case shown == 0:
			r.body.WriteString(prefix(line, mostBytes))
			r.note("CUT SHORT within line %d, which is longer than a reply. Do not write this back as the whole file.", skip+1)
		case !enough || skip > 0: // whoever is paging has to know that this is not the last page
			r.note("CUT SHORT after line %d. Do not write this back as the whole file. For the next lines, ask with head %d and tail %d.", skip+shown, skip+2*shown, shown)
		}
		break
	}
	r.page = page{skip, shown, shown > 0 && r.body.Len() == len(data)}
	return r, nil
}

func readTail(f io.ReadSeeker, size int64, count int) (*reply, error) {
	from, err := f.Seek(max(size-mostBytes, 0), io.SeekStart)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	if err != nil {
		return nil, err
	}
	text := string(data)
	start := len(strings.TrimSuffix(text, "\n")) // of the lines so far, less the newline before them
	for ; count > 0 && start >= 0; count-- {
		start = strings.LastIndexByte(text[:start], '\n')
	}
	if start >= 0 || from == 0 {
		return say("%s", text[start+1:]), nil
	}
	r := say("%s", strings.TrimLeft(text, string(utf8.RuneError)))
	r.note("CUT SHORT: these are only the last %d bytes, and may start within a line.", r.body.Len())
	return r, nil
}

type readManyArgs struct {
	Paths []string `json:"paths"`
}

// readMany shows each file whole or not at all, and stops at the first that does not fit, so as not to rely on the rest.
func (s *session) readMany(tx *client.Txn, args readManyArgs) (*reply, error) {
	r := new(reply)
	for i, name := range args.Paths {
		var text string
		one, err := s.readText(tx, readArgs{Path: name})
		switch {
		case errors.Is(err, workspace.Unavailable):
			return nil, err // each of the rest would wait as long
		case err != nil:
			one, text = new(reply), fmt.Sprintf("%s: Error - %v", name, err)
		case one.failed:
			text = name + ": " + strings.Replace(one.body.String(), "Error:", "Error -", 1)
		case len(one.notes) > 0:
			one, text = new(reply), name+": Error - it is too long, or is not UTF-8; use read_text_file"
		default:
			text = name + ":\n" + one.body.String()
		}
		if i > 0 {
			text = "---\n" + text
		}
		if err := r.line("%s", text); err != nil {
			return r.finish(err, "", fmt.Sprintf("Not shown: %.300s, and the %d paths after it. Use read_text_file for that one, and ask again for the rest.", name, len(args.Paths)-i-1))
		}
		r.views, r.sightings = append(r.views, one.views...), append(r.sightings, one.sightings...)
	}
	return r, nil
}

func (s *session) peek(ctx context.Context, args readArgs) (*reply, error) {
	now, err := s.client.Begin(ctx)
	if err != nil {
		return nil, err
	}
	r, err := s.readText(now, args)
	for i := 0; err == nil && i < len(r.views); i++ {
		r.views[i].Kind = client.Newest
	}
	for i := 0; err == nil && i < len(r.sightings); i++ {
		r.sightings[i].how = wasPeeked
	}
	return r, err
}

func (s *session) readMedia(tx *client.Txn, args pathArgs) (*reply, error) {
	return s.readFile(tx, args.Path, func(f io.ReadSeeker, size int64) (*reply, bool, error) {
		r, err := media(f, size, args)
		return r, true, err
	})
}

func media(f io.Reader, size int64, args pathArgs) (*reply, error) {
	const most = 3 << 20
	if size > most {
		return nil, workspace.Errorf(workspace.TooLarge, "%s has %d bytes, which is over the limit of %d MiB for a reply", args.Path, size, most>>20)
	}
	data, err := io.ReadAll(f)
	if err != nil {
		return nil, err
	}
	kind := cmp.Or(mime.TypeByExtension(path.Ext(args.Path)), http.DetectContentType(data))
	switch {
	case strings.HasPrefix(kind, "image/"):
		return &reply{media: &sdk.ImageContent{Data: data, MIMEType: kind}}, nil
	case strings.HasPrefix(kind, "audio/"):
		return &reply{media: &sdk.AudioContent{Data: data, MIMEType: kind}}, nil
	case size == 0: // the protocol's SDKs disagree on how to send an empty blob
		return say("%s is empty.", args.Path), nil
	}
	uri := url.URL{Scheme: "mews", Path: path.Join("/", args.Path)}
	return &reply{media: &sdk.EmbeddedResource{Resource: &sdk.ResourceContents{URI: uri.String(), MIMEType: kind, Blob: data}}}, nil
}

func (s *session) fileInfo(tx *client.Txn, args pathArgs) (*reply, error) {
	p, err := s.root.parse(args.Path)
	if err != nil {
		return nil, err
	}
	named := p
	info, err := tx.Stat(p.String())
	if err == nil {
		p, err = tx.Resolve(p.String())
	}
	if errors.Is(err, fs.ErrNotExist) {
		r := failure("Error: %v", err)
		r.sightings, err = throughLinks(tx, named, sighting{how: wasStated})
		return r, err
	} else if err != nil {
		return nil, err
	}
	var modified string
	if t := info.ModTime(); !t.IsZero() {
		modified = "modified: " + t.UTC().Format(time.RFC3339) + "\n"
	}
	r := say("size: %d\n%sisDirectory: %t\nisFile: %t\npermissions: %o", info.Size(), modified, info.IsDir(), !info.IsDir(), info.Mode().Perm())
	if r.shows(client.Attributes, p); info.IsDir() { // then there is no more to it
		r.shows(client.Content, p)
	}
	r.sightings, err = throughLinks(tx, named, sighting{path: p, hash: hashOf(info), how: wasStated})
	return r, err
}
