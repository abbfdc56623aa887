package mini

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"golang.org/x/term"
)

// RunHiding is [Run] in a miniature that has some stand-ins. Their sizes and hashes are not those of the large files, so it leaves them
// out of the output: --stat says only "Bin", a patch has no index line, and any other hash is zeros, as for a file that git has not hashed.
func RunHiding(cmd *exec.Cmd, standIns []File) error {
	if len(standIns) == 0 {
		return Run(cmd)
	}
	h := &hider{to: cmd.Stdout}
	for _, f := range standIns {
		h.sizes = append(h.sizes, strconv.Itoa(len(f.Data)))
		h.hashes = append(h.hashes, plumbing.ComputeHash(plumbing.BlobObject, f.Data).String())
	}
	cmd.Env, cmd.Stdout = append(cmd.Env, asIfTo(cmd.Stdout)...), h
	err := Run(cmd)
	_, unwritten := h.to.Write(h.hide(h.partial))
	return cmp.Or(err, unwritten)
}

// asIfTo returns the variables that make git print to a pipe as it would to out. They are those that it sets for its own pager.
func asIfTo(out io.Writer) []string {
	f, ok := out.(*os.File)
	if !ok || !term.IsTerminal(int(f.Fd())) {
		return nil
	}
	env := []string{"GIT_PAGER_IN_USE=true"}
	if columns, _, err := term.GetSize(int(f.Fd())); err == nil && os.Getenv("COLUMNS") == "" {
		env = append(env, fmt.Sprint("COLUMNS=", columns))
	}
	return env
}

type hider struct {
	to            io.Writer
	sizes, hashes []string
	partial       []byte // the start of a line
}

func (h *hider) Write(p []byte) (int, error) {
	var out []byte
	for rest := p; ; {
		end := bytes.IndexAny(rest, "\n\x00") + 1
		if end == 0 {
			h.partial = append(h.partial, rest...)
			break
		}
		out = append(out, h.hide(append(h.partial, rest[:end]...))...)
		rest, h.partial = rest[end:], nil
	}
	_, err := h.to.Write(out)
	return len(p), err
}

const color = `(?:\x1b\[[0-9;]*m)?`

var (
	binarySizes = regexp.MustCompile(`^(.*\| +Bin) ` + color + `([0-9]+)` + color + ` -> ` + color + `([0-9]+)` + color + ` bytes\n$`)
	indexLine   = regexp.MustCompile(`index [0-9a-f,]+\.\.[0-9a-f]+`)
	hashWord    = regexp.MustCompile(`\b[0-9a-f]{7,40}\b`)
)

func (h *hider) hide(line []byte) []byte {
	if found := binarySizes.FindSubmatch(line); found != nil && (slices.Contains(h.sizes, string(found[2])) || slices.Contains(h.sizes, string(found[3]))) {
		return slices.Concat(found[1], []byte("\n"))
	}
	hidden := hashWord.ReplaceAllFunc(line, func(word []byte) []byte {
		if slices.ContainsFunc(h.hashes, func(hash string) bool { return strings.HasPrefix(hash, string(word)) }) {
			return bytes.Repeat([]byte("0"), len(word))
		}
		return word
	})
	if !bytes.Equal(hidden, line) && indexLine.Match(line) {
		return nil
	}
	return hidden
}
