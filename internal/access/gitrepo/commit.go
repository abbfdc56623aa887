package gitrepo

import (
	"cmp"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/go-git/go-git/v5/plumbing/object"
)

// A Commit is one to be written. Its text may be anything, and is made fit for git.
type Commit struct {
	Tree, Parent Hash
	Author       string // "Name <address>", "user@host" or a name
	Time         time.Time
	Message      string
	Trailer      string // "Key: value"
}

// endsInTrailers matches a message whose last paragraph, after the subject, is lines like "Signed-off-by: X".
var endsInTrailers = regexp.MustCompile(`\n(\n[\w-]+: .*)+$`)

// Commit adds a commit. Its hash depends on nothing but c, so work that is redone comes out the same.
func (w *Writer) Commit(c Commit) (Hash, error) {
	message := strings.TrimSpace(strings.ReplaceAll(c.Message, "\x00", "\uFFFD"))
	if !endsInTrailers.MatchString(message) {
		message += "\n"
	}
	commit := object.Commit{
		TreeHash: c.Tree, Message: message + "\n" + c.Trailer + "\n",
		Author: Signature(c.Author, c.Time), Committer: Signature("", c.Time),
	}
	if !c.Parent.IsZero() {
		commit.ParentHashes = []Hash{c.Parent}
	}
	return encode(w, commit.Encode)
}

// Signature makes an author, which may be any text, fit for git.
func Signature(who string, when time.Time) object.Signature {
	clean := func(s string) string {
		return strings.Join(strings.FieldsFunc(s, func(r rune) bool {
			return r == ' ' || r == '<' || r == '>' || unicode.IsControl(r)
		}), " ")
	}
	name, address, found := strings.Cut(cmp.Or(who, "mews@localhost"), "<")
	if user, _, isAddress := strings.Cut(name, "@"); isAddress && !found {
		name, address = user, name
	}
	return object.Signature{Name: cmp.Or(clean(name), clean(address), "unknown"), Email: clean(address), When: when.UTC()}
}
