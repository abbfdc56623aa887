package mini

import (
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/filemode"
)

func TestGitKnowsACommitByTheIDItWasGiven(t *testing.T) {
	if _, err := RealGit(); err != nil {
		t.Skip(err)
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	r, err := New()
	must(err)
	defer r.Remove()
	id, who := strings.Repeat("ab", 20), Signature{"A", "a@example.com", longAgo}
	files := Files{"d/f": {filemode.Regular, []byte("1\n")}, "d.x": {filemode.Executable, nil}, "link": {filemode.Symlink, []byte("d/f")}}
	edit := Files{"d/f": {filemode.Regular, []byte("2\n")}}
	_, err = r.Commit(Commit{ID: id, Author: who, Committer: who, Message: "first\n", Files: files})
	must(err)
	must(r.SetRef(Branch, id))
	must(r.SetWorkTree(files.With(edit)))
	must(r.SetIndex(files))

	var out strings.Builder
	c := Command{Globals: []string{"-c", "user.name=B", "-c", "user.email=b@example.com"}, Stdout: &out, Stderr: &out}
	for _, line := range []string{"log --oneline --decorate", "diff-files --name-only", "commit -qam second", "diff --name-status ababab HEAD"} {
		must(Run(r.Git(c, strings.Fields(line)...)))
	}
	if want := "abababa (HEAD -> main) first\nd/f\nM\td/f\n"; out.String() != want {
		t.Errorf("git printed %q, want %q", &out, want)
	}
	second, err := r.ReadCommit(r.Ref(Branch))
	must(err)
	index, _, err := r.Index()
	must(err)
	if second.Parents[0] != id || len(second.Files.Over(files.With(edit))) > 0 || len(index.Over(second.Files)) > 0 {
		t.Errorf("git made %+v, with the index %v", second, index)
	}
}
