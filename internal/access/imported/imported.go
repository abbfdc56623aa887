// Package imported keeps the history of a git repository that has been imported.
//
// The whole of it is one file in the tree, called [workspace.HistoryName], at the repository's top. So it is replicated,
// guarded by tokens, moved and backed up like any other file, and lasts as long as its directory. The file is a zip
// archive of a header, a listing of the last commit, and three of git's own packs: commits, trees and blobs. A host
// fetches each pack when a command first needs it, so "git log" does not wait for every version of every file.
//
// Whoever may write the directory may write that file, so nothing in it is trusted. It has objects and the names of
// tags, but no configuration, hook or file name: nothing that could make git run a program, or look anywhere else.
package imported

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// A Header says what a history has.
type Header struct {
	Tip              gitrepo.Hash            // the commit that was imported
	Root             gitrepo.Hash            // the first on its line of first parents, which forks and copies have in common
	Tags             map[string]gitrepo.Hash // of it and its ancestors
	Shallow          []gitrepo.Hash          // commits whose parents the repository lacked
	Commits, Objects int64
	// LeftOut has the files and directories that no import has brought in as the commit has them, sorted. That the tree lacks them is nobody's change.
	LeftOut Paths
	// Removed has the files of earlier imports that the commit lacks, sorted. An import removes nothing, so the tree may have them still.
	Removed Paths
	// Inner has the tops of other repositories, such as submodules, whose files have come in with this one's, sorted. Its ignore rules stop at them.
	Inner Paths
	// Began is when an import last found no history in the directory. While it stays the same, nobody has removed the directory to start afresh.
	Began workspace.Timestamp
}

// Paths is a list in one string, so that a forged one takes no more memory than its length in every mount that opens the history.
type Paths string

// JoinPaths makes one.
func JoinPaths(paths []string) Paths { return Paths(strings.Join(paths, "\x00")) }

// List returns the paths.
func (p Paths) List() []string {
	return strings.FieldsFunc(string(p), func(r rune) bool { return r == 0 })
}

// An Entry is a file, a link, a submodule or a directory of the commit that was imported.
type Entry struct {
	Path   string // empty for the top
	Mode   filemode.FileMode
	Object gitrepo.Hash
	// Content is the hash that the cluster has for the same bytes. It tells which files have changed since, with no need to fetch any.
	Content workspace.Hash
}

// A Part is one kind of object. Each is of use only with those before it.
type Part int

// The parts.
const (
	Commits Part = iota // and tags
	Trees
	Blobs
)

func (p Part) String() string { return [...]string{"commits", "trees", "blobs"}[p] }

// The members of the archive, besides a pack and its index for each part.
const (
	headerName  = "header"
	listingName = "listing"
)

// contentHash is the hash that the cluster gives to a file of size bytes from r, if it was uploaded in one go.
func contentHash(r io.Reader, size int64) (workspace.Hash, error) {
	var content api.Content
	for left := size; left > 0; left -= workspace.MaxChunkBytes {
		piece := make([]byte, min(left, workspace.MaxChunkBytes))
		if _, err := io.ReadFull(r, piece); err != nil {
			return workspace.Hash{}, err
		} else if size <= workspace.MaxInlineBytes {
			content.Data = piece
		} else {
			hash := workspace.HashOf(piece)
			content.Chunks = append(content.Chunks, &api.Chunk{Hash: hash[:], Size: uint32(len(piece))})
		}
	}
	return content.Hash(), nil
}

// A borrower is a temporary repository that has only the objects of another. Git reads no configuration
// there, so the other repository cannot have it run anything, such as a fetch of an object that is missing.
type borrower struct {
	ctx context.Context
	dir string
	env []string
}

func borrow(ctx context.Context, objects string, shallow []gitrepo.Hash) (borrower, error) {
	dir, err := os.MkdirTemp("", "mews-history-")
	if err != nil {
		return borrower{}, err
	}
	b := borrower{ctx: ctx, dir: dir}
	for name, text := range map[string]string{
		"HEAD": "ref: refs/heads/main\n", "refs/tags/.keep": "", "objects/info/alternates": objects + "\n", "shallow": Lines(shallow),
	} {
		if err := b.write(name, text); err != nil {
			b.remove()
			return borrower{}, err
		}
	}
	return b, nil
}

func (b borrower) remove() { _ = os.RemoveAll(b.dir) }

func (b borrower) write(name, text string) error {
	name = filepath.Join(b.dir, name)
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	return os.WriteFile(name, []byte(text), 0o600)
}

// run runs git with some input, and hands its output to read as it comes.
func (b borrower) run(input string, read func(io.Reader) error, args ...string) error {
	git, err := mini.RealGit()
	if err != nil {
		return err
	}
	var complaint firstBytes
	cmd := exec.CommandContext(b.ctx, git, args...)
	cmd.Env = append([]string{"GIT_DIR=" + b.dir, "GIT_CONFIG_NOSYSTEM=1"}, b.env...) // and no HOME, so no configuration of the user's
	cmd.Dir, cmd.Stdin, cmd.Stderr = b.dir, strings.NewReader(input), &complaint
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	} else if err := cmd.Start(); err != nil {
		return err
	}
	unread := read(out)
	out.Close()
	if err := cmd.Wait(); err != nil && (unread == nil || len(complaint.kept) > 0) {
		return fmt.Errorf("git %s: %w: %s", args[0], err, bytes.TrimSpace(complaint.kept))
	}
	return unread
}

// firstBytes keeps the start of what is written, since git may complain of each object in a forged pack.
type firstBytes struct{ kept []byte }

func (f *firstBytes) Write(p []byte) (int, error) {
	const most = 1000
	f.kept = append(f.kept, p[:min(len(p), most-len(f.kept))]...)
	return len(p), nil
}

func (b borrower) output(input string, args ...string) (string, error) {
	var out strings.Builder
	err := b.run(input, func(r io.Reader) error { _, err := io.Copy(&out, r); return err }, args...)
	return out.String(), err
}

// Lines writes one hash a line.
func Lines(hashes []gitrepo.Hash) string {
	var text strings.Builder
	for _, h := range hashes {
		text.WriteString(h.String() + "\n")
	}
	return text.String()
}
