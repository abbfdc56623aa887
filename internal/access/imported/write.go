package imported

import (
	"archive/zip"
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/access/gitrepo"
)

// Write writes the history of one commit of a repository to w. Of a shallow or partial clone, it takes what is there.
// Of the header it is given Tip, LeftOut, Removed, Inner and Began, and fills in the rest.
func Write(ctx context.Context, w io.Writer, repo *gitrepo.Repo, h Header) (_ Header, err error) {
	tip := h.Tip
	if h.Shallow, err = repo.Shallow(); err != nil {
		return h, err
	}
	b, err := borrow(ctx, filepath.Join(repo.Dir, "objects"), h.Shallow)
	if err != nil {
		return h, err
	}
	defer b.remove()
	if h.Tags, err = b.tagsOf(repo, tip); err != nil {
		return h, err
	}
	root, err := b.output("", "rev-list", "--first-parent", "--max-parents=0", tip.String())
	if h.Root = plumbing.NewHash(strings.TrimSpace(root)); err != nil {
		return h, err
	}
	var listing []Entry
	var packs [Blobs + 1]string
	var group errgroup.Group
	group.Go(func() (err error) { listing, err = b.list(repo, tip); return err })
	group.Go(func() error { return b.pack(&h, &packs) })
	if err := group.Wait(); err != nil {
		return h, err
	}
	return h, writeArchive(w, h, listing, packs)
}

// Deleted returns the paths that some commit has deleted, of those that lead to tip and not to since, which may be zero.
// It adds those of commits that HEAD has left behind, as by an amend. Of a shallow or partial clone, it takes what is there.
func Deleted(ctx context.Context, repo *gitrepo.Repo, since, tip gitrepo.Hash) ([]string, error) {
	deleted, _, err := changedSince(ctx, repo, since, []gitrepo.Hash{tip}, "-m", "--diff-filter=D")
	if former := repo.FormerHeads(); err == nil && len(former) > 0 {
		var added []string
		added, _, err = changedSince(ctx, repo, tip, former, append([]string{"--diff-filter=A", "--invert-grep"}, byAnExport...)...)
		deleted = slices.Compact(slices.Sorted(slices.Values(append(deleted, added...))))
	}
	return deleted, err
}

var byAnExport = []string{"--grep=^Mews-Transaction: ", "--grep=^Mews-Snapshot: "}

// Exported returns the paths that a commit from an export has changed, of those that lead to tip and not to since.
// It is not whole if git could not read them all, as in a partial clone.
func Exported(ctx context.Context, repo *gitrepo.Repo, since, tip gitrepo.Hash) (paths []string, whole bool, _ error) {
	return changedSince(ctx, repo, since, []gitrepo.Hash{tip}, byAnExport...)
}

// Versions returns what some commit has left at a path that it changed, of those that lead to tip and not to since.
// An entry is named by its path, and is otherwise zero for a removal. Of a shallow or partial clone, it takes what is there.
func Versions(ctx context.Context, repo *gitrepo.Repo, since, tip gitrepo.Hash) (map[object.TreeEntry]bool, error) {
	changes, _, err := logSince(ctx, repo, since, []gitrepo.Hash{tip}, "--raw", "--no-abbrev")
	versions := map[object.TreeEntry]bool{}
	for ; len(changes) > 1; changes = changes[2:] {
		if about := strings.Fields(changes[0]); len(about) > 3 { // two modes and two hashes, the old one first
			mode, _ := filemode.New(about[1])
			versions[object.TreeEntry{Name: changes[1], Mode: mode, Hash: plumbing.NewHash(about[3])}] = true
		}
	}
	return versions, err
}

func changedSince(ctx context.Context, repo *gitrepo.Repo, since gitrepo.Hash, tips []gitrepo.Hash, which ...string) (_ []string, whole bool, _ error) {
	paths, whole, err := logSince(ctx, repo, since, tips, append([]string{"--name-only"}, which...)...)
	return slices.Compact(slices.Sorted(slices.Values(paths))), whole, err
}

func logSince(ctx context.Context, repo *gitrepo.Repo, since gitrepo.Hash, tips []gitrepo.Hash, which ...string) (_ []string, whole bool, _ error) {
	shallow, err := repo.Shallow()
	if err != nil {
		return nil, false, err
	}
	b, err := borrow(ctx, filepath.Join(repo.Dir, "objects"), shallow)
	if err != nil {
		return nil, false, err
	}
	defer b.remove()
	args := slices.Concat([]string{"log", "--format=", "-z", "--no-renames"}, which, []string{"--stdin"})
	if repo.Has(since) {
		args = append(args, "^"+since.String())
	}
	paths, err := b.output(Lines(tips), args...) // it stops at a tree that a partial clone lacks
	return Paths(paths).List(), err == nil, ctx.Err()
}

// tagsOf returns the tags of tip and its ancestors.
func (b borrower) tagsOf(repo *gitrepo.Repo, tip gitrepo.Hash) (map[string]gitrepo.Hash, error) {
	all, err := repo.Tags()
	if err != nil {
		return nil, err
	}
	var refs strings.Builder
	for name, h := range all {
		fmt.Fprintf(&refs, "%s refs/tags/%s\n", h, name)
	}
	if err := b.write("packed-refs", refs.String()); err != nil {
		return nil, err
	}
	merged, err := b.output("", "for-each-ref", "--merged", tip.String(), "--format=%(refname:strip=2)")
	tags := map[string]gitrepo.Hash{}
	for name := range strings.SplitSeq(merged, "\n") {
		if h, ok := all[name]; ok {
			tags[name] = h
		}
	}
	return tags, err
}

// pack makes a pack of each part, and notes its path without the extension. It counts the objects in h.
func (b borrower) pack(h *Header, packs *[Blobs + 1]string) error {
	starts := Lines(append(slices.Collect(maps.Values(h.Tags)), h.Tip))
	objects, err := b.output(starts, "rev-list", "--objects", "--missing=allow-any", "--stdin")
	if err == nil {
		objects, err = b.output(objects, "cat-file", "--buffer", "--batch-check=%(objecttype) %(objectname) %(rest)")
	}
	if err != nil {
		return err
	}
	var lists [Blobs + 1]strings.Builder
	parts := map[string]Part{"commit": Commits, "tag": Commits, "tree": Trees, "blob": Blobs}
	for line := range strings.Lines(objects) {
		kind, object, _ := strings.Cut(line, " ")
		if part, present := parts[kind]; present {
			lists[part].WriteString(object)
			if h.Objects++; kind == "commit" {
				h.Commits++
			}
		}
	}
	var group errgroup.Group
	for part := range Blobs + 1 {
		group.Go(func() error {
			stem := filepath.Join(b.dir, part.String())
			sum, err := b.output(lists[part].String(), "pack-objects", "--quiet", "--delta-base-offset", stem)
			packs[part] = stem + "-" + strings.TrimSpace(sum)
			return err
		})
	}
	return group.Wait()
}

// list returns the entries of a commit, each directory before what is in it.
func (b borrower) list(repo *gitrepo.Repo, commit gitrepo.Hash) ([]Entry, error) {
	top, err := repo.TreeOf(commit)
	if err != nil {
		return nil, err
	}
	text, err := b.output("", "ls-tree", "-r", "-t", "-z", top.String())
	if err != nil {
		return nil, err
	}
	listing := []Entry{{Mode: filemode.Dir, Object: top}}
	var blobs []gitrepo.Hash
	var files []int
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == 0 }) {
		about, path, _ := strings.Cut(line, "\t")
		fields := strings.Fields(about) // the mode, the type and the hash
		mode, err := filemode.New(fields[0])
		if err != nil {
			return nil, err
		}
		e := Entry{Path: path, Mode: mode, Object: plumbing.NewHash(fields[2])}
		if fields[1] == "blob" {
			blobs, files = append(blobs, e.Object), append(files, len(listing))
		}
		listing = append(listing, e)
	}
	return listing, b.each(Lines(blobs), func(i int, _ gitrepo.Hash, r io.Reader, size int64) (err error) {
		listing[files[i]].Content, err = contentHash(r, size)
		return err
	})
}

// each calls fn, which must read all size bytes, for every object that is there of those that are named, one a line.
func (b borrower) each(names string, fn func(i int, h gitrepo.Hash, r io.Reader, size int64) error) error {
	return b.run(names, func(out io.Reader) error {
		r := bufio.NewReaderSize(out, 1<<16)
		for i := range strings.Count(names, "\n") {
			line, err := r.ReadString('\n')
			if err != nil {
				return err
			}
			h, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
			size, err := strconv.ParseInt(rest, 10, 64)
			if err != nil {
				continue // it is missing
			} else if err := fn(i, plumbing.NewHash(h), r, size); err != nil {
				return err
			} else if _, err := r.Discard(len("\n")); err != nil {
				return err
			}
		}
		return nil
	}, "cat-file", "--buffer", "--batch=%(objectname) %(objectsize)")
}

func writeArchive(w io.Writer, h Header, listing []Entry, packs [Blobs + 1]string) error {
	archive := zip.NewWriter(w)
	for name, value := range map[string]any{headerName: h, listingName: listing} {
		if member, err := archive.Create(name); err != nil {
			return err
		} else if err := gob.NewEncoder(member).Encode(value); err != nil {
			return err
		}
	}
	for part := range Blobs + 1 {
		for _, extension := range packFiles {
			if err := addFile(archive, part.String()+extension, packs[part]+extension); err != nil {
				return err
			}
		}
	}
	return archive.Close()
}

// packFiles has the index last, because git takes that as the sign that a pack is whole.
var packFiles = []string{".pack", ".idx"}

func addFile(archive *zip.Writer, name, from string) error {
	f, err := os.Open(from)
	if err != nil {
		return err
	}
	defer f.Close()
	member, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store}) // a pack is compressed already
	if err == nil {
		_, err = io.Copy(member, f)
	}
	return err
}
