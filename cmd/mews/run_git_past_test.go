package main

import (
	"errors"
	"path"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

func TestGitInAMountGoesBackThroughAnImportedHistory(t *testing.T) {
	t.Parallel()
	s := startForGit(t).newShell(t)
	s.dir += "/imported"
	imported := s.start(t, "sh", "-ec", `git init -q source; cd source; mkdir lib
		commit() { git add -A; git -c user.name=Ada -c user.email=ada@example.com commit -qm $1; }
		echo 1 >lib/a; commit first; git tag v1; echo 2 >>lib/a; commit second
		git log --stat >$T/log; git blame lib/a >$T/blame; mews import . $D`)
	if imported.code != exitDone {
		t.Fatal(imported)
	}
	s.must(t, `git log --stat | cmp - $T/log; git blame lib/a | cmp - $T/blame
		ls -A >$T/names; holds $T/names lib; echo 3 >>lib/a; git commit -qam third`)
	s.must(t, `echo 4 >>lib/a; git commit -qam fourth; echo 5 >>lib/a; cd lib
		git log --format=%s >$T/out; holds $T/out fourth third second first
		git blame --line-porcelain a | sed -n 's/^summary //p' >$T/out; holds $T/out first second third fourth "Version of lib/a from lib/a"
		git tag >$T/out; git tag -l "v*" >>$T/out; holds $T/out v1 v1
		git diff v1 | grep '^+[0-9]' >$T/out; holds $T/out +2 +3 +4 +5
		git show $(git rev-parse --short HEAD~2):./a >$T/out; holds $T/out 1 2
		test $(git rev-parse HEAD~1) = $(git log -1 --format=%H --grep third)`)
}

func TestGitInAMountAnswersQuestionsAboutTags(t *testing.T) {
	t.Parallel()
	s := startForGit(t).newShell(t)
	s.dir += "/imported"
	const questions = `(set +e; for rev in HEAD v1; do
			git tag --points-at $rev; git tag -l --contains=$rev; git tag --merged $rev 'v*'; git tag --no-merged $rev
			git for-each-ref --format '%(refname)' --merged $rev refs/tags
		done
		git tag --contains; git tag --sort refname; git tag -n v2; git show-ref --tags; git show-ref --verify -q refs/tags/v1; echo $?
		git rev-parse --symbolic --tags; git log --tags --no-walk=unsorted --format=%s; git describe $(git rev-list --tags -1)
		{ git for-each-ref; git for-each-ref refs/; git for-each-ref --merged v1; git for-each-ref --contains v2; git for-each-ref --merged=$(git rev-parse HEAD)
			git for-each-ref refs/heads refs/tags; git show-ref; git show-ref -d v1; git rev-parse --symbolic-full-name --all; } | grep -o 'refs/.*' | grep -v refs/remotes)`
	imported := s.start(t, "sh", "-ec", `git init -qb main source; cd source; git config user.name Ada; git config user.email ada@example.com
		commit() { echo $1 >a; git add a; git commit -qm $1; }
		commit first; git tag -am one v1; commit second; git tag -am two v2; `+questions+` >$T/tagged; mews import . $D
		commit third; `+questions+` >$T/later`)
	if imported.code != exitDone {
		t.Fatal(imported)
	}
	s.must(t, questions+` | diff $T/tagged -; echo third >a; git commit -qam third; `+questions+` | diff $T/later -`)
	s.must(t, questions+` | diff $T/later -
		for refused in "tag -a v3 -mrelease" "diff --find-copies-harder" "for-each-ref --merged HEAD~2" "log --glob=refs/tags"; do if git $refused; then exit 1; fi; done`)
	s.must(t, `! { git rev-parse --sq-quote --all; git rev-parse -- --all; } | grep replace`)
	s.dir = path.Dir(s.dir)
	var breach error
	if got := s.run(t, `git tag >$T/tags; grep -qx v1 $T/tags || exit 9`); got.code == 9 {
		breach = errors.New("above the repository, the list lacks the tags")
	} else if got.code != exitDone {
		t.Fatal(got)
	}
	knownbug.Expect(t, "git-in-a-mount-says-that-there-are-no-tags", breach, "lacks the tags")
}

func TestAnOuterRepositorysIgnoreRulesStopAtAnInnerOne(t *testing.T) {
	t.Parallel()
	s := startForGit(t).newShell(t)
	imported := s.start(t, "sh", "-ec", `commit() { git init -q; git add -A; git -c user.name=Ada -c user.email=ada@example.com commit -qm first; }
		mkdir -p outer/part outer/nested apart; cd outer; printf 'lib/\napart/\n' >.gitignore; echo '*.log' >.mewsignore; : >part/a; commit
		(cd nested; mkdir deep; : >deep/a; commit); mews import . $D; mews import --no-history . $D/unrecorded
		mkdir former; (cd former; : >a; commit); mews import . $D
		rm -rf former/.git; git add former; git -c user.name=Ada -c user.email=ada@example.com commit -qm plain; mews import --rev HEAD . $D
		cd ../apart; echo '*.o' >.gitignore; commit; mews import . $D/apart`)
	if imported.code != exitDone {
		t.Fatal(imported)
	}
	outer := s.dir
	lands := func(top string) string {
		s.dir = outer + "/" + top
		s.must(t, "mkdir lib; : >lib/new; : >new.o; : >new.log")
		return s.start(t, "sh", "-ec", "mews glob \"$D/**/new*\" | sed \"s,$D/,,\" | sort | xargs").stdout
	}
	for _, c := range []struct{ top, want string }{
		{"apart", "lib/new\n"},
		{"part", "new.o\n"},
		{"nested", "lib/new new.o\n"},
		{"nested/deep", "lib/new new.o\n"},
		{"former", "new.o\n"},
	} {
		if got := lands(c.top); got != c.want {
			t.Errorf("in %s there landed %q, want %q", c.top, got, c.want)
		}
	}
	var breach error
	if got := lands("unrecorded/nested"); got != "lib/new new.o\n" {
		breach = errors.New("there landed only " + got)
	}
	knownbug.Expect(t, "an-outer-gitignore-keeps-an-inner-repositorys-files-local", breach, "only new.o")
}

func TestGitBelowARepositorysTopKnowsWhichTagsAreMerged(t *testing.T) {
	t.Parallel()
	got := startForGit(t).newShell(t).start(t, "sh", "-ec", `git init -qb main source; cd source; git config user.name Ada; git config user.email ada@example.com
		commit() { echo $1 >$2; git add -A; git commit -qm $1; git tag $1; }
		mkdir d; commit v1 d/a; commit v2 b; commit v3 d/a; mews import . $D >&2; mews run -C $D/d -- git tag --merged HEAD`)
	if got.code != exitDone {
		t.Fatal(got)
	}
	var breach error
	if got.stdout != "v1\nv2\nv3\n" {
		breach = errors.New("it lists " + got.stdout)
	}
	knownbug.Expect(t, "git-in-a-mount-says-that-there-are-no-tags", breach, "lists v1\nv3\n")
}

// importNested imports, as $D/outer, a repository that ignores *.o and has another in it.
const importNested = `commit() { git init -q; git add -A; git -c user.name=Ada -c user.email=ada@example.com commit -qm first; }
	mkdir -p outer/nested; cd outer; printf '*.o\n!.env.*\n.env.local\n' >.gitignore; commit; (cd nested; : >a; commit); mews import . $D/outer >&2; `

func TestIgnoreRulesAboveEveryRepositoryHoldInAnInnerOne(t *testing.T) {
	t.Parallel()
	got := startForGit(t).newShell(t).start(t, "sh", "-ec", importNested+`echo '.env*' | mews put $D/.gitignore >&2
		mews run -C $D/outer/nested -- touch .env .env.example .env.local new.o; mews ls $D/outer/nested | sed 's,.*/,,' | xargs`)
	if got.code != exitDone || got.stdout != ".env.example a new.o\n" {
		t.Errorf("want .env.example, a and new.o in the tree, got %s", got)
	}
}

func TestAFileThatATaskMovesOutOfAnIgnoredDirectoryLandsInAnInnerRepository(t *testing.T) {
	t.Parallel()
	got := startForGit(t).newShell(t).start(t, "sh", "-ec", importNested+`run() { mews run --layer shared -C $D/outer/nested -- sh -ec "$1"; }
		run 'echo tmp >.gitignore; mkdir tmp; echo rows >tmp/x.o'; run 'mv tmp testdata'; mews cat $D/outer/nested/testdata/x.o`)
	if got.code != exitDone || got.stdout != "rows\n" {
		t.Errorf("want the file in the tree, got %s", got)
	}
}

func TestAMovedFileLandsThoughTheOuterRepositoryIgnoresAnotherOfItsNames(t *testing.T) {
	t.Parallel()
	got := startForGit(t).newShell(t).start(t, "sh", "-ec", importNested+`run() { mews run --layer shared -C $D/$1 -- sh -ec "$2"; }
		run outer 'cd nested; echo tmp >.gitignore; mkdir tmp; echo rows >tmp/in; ln tmp/in x.o'
		run outer/nested 'test ! -e x.o; mv tmp testdata'; mews cat $D/outer/nested/testdata/in`)
	if got.code != exitDone || got.stdout != "rows\n" {
		t.Errorf("want the file in the tree, got %s", got)
	}
}

func TestARunInAnInnerRepositoryLeavesWhatTheOuterOneIgnores(t *testing.T) {
	t.Parallel()
	cluster := startForGit(t)
	play := func(t *testing.T, inside, then string) ran {
		return cluster.newShell(t).start(t, "sh", "-ec", importNested+`run() { mews run --layer shared -C $D/$1 -- sh -ec "$2"; }
			run outer 'cd nested; echo d.bak >.gitignore; mkdir d data.o; : >d/a; echo rows >d/x.o; echo rows >data.o/db'; run outer/nested '`+inside+`'; run outer '`+then+`'`)
	}
	for _, c := range []struct{ inside, then string }{
		{"test ! -e d/x.o; ls -A d | xargs test a =", "grep rows nested/d/x.o; ! mews stat $D/outer/nested/d/x.o"},
		{"test ! -e d/x.o; mv d e; test ! -e e/x.o", "grep rows nested/e/x.o; ! mews stat $D/outer/nested/e/x.o"},
		{"mv d d.bak; mv d.bak d", "grep rows nested/d/x.o; ! mews stat $D/outer/nested/d/x.o"},
		{"test ! -e d/x.o; rm -r d", "test ! -e nested/d"},
		{"echo new >d/x.o", "grep new nested/d/x.o; mews stat $D/outer/nested/d/x.o"},
	} {
		t.Run(c.inside, func(t *testing.T) {
			t.Parallel()
			if got := play(t, c.inside, c.then); got.code != exitDone {
				t.Error(got)
			}
		})
	}
	var breach error
	if got := play(t, "mkdir -p data.o", "cat nested/data.o/db || :"); got.code != exitDone {
		t.Fatal(got)
	} else if got.stdout != "rows\n" {
		breach = errors.New("the file is gone")
	}
	knownbug.Expect(t, "a-run-in-a-submodule-deletes-what-the-outer-repository-ignores", breach, "gone")
}

// In each case only f differs from HEAD~1, until a rival changes or adds a file in d.
func TestWhatGitSaysHasNotChangedSinceARevisionIsReliedOn(t *testing.T) {
	t.Parallel()
	cluster := startForGit(t)
	ask := func(t *testing.T, question, rival string) ran {
		s := cluster.newShell(t)
		s.must(t, "echo 2 > f")
		return s.run(t, "git "+question+" || test $? = 1; echo answer > notes; meanwhile 'echo 2 > "+rival+"'")
	}
	for _, c := range []struct {
		question, rival string
		code            int
	}{
		{"diff --quiet HEAD~1 -- d", "d/sub/c", exitConflict},
		{"diff --quiet HEAD~1 HEAD -- d", "d/new", exitConflict},
		{"diff --exit-code HEAD~1 -- 'd/*'", "d/a", exitConflict},
		{"diff --name-only HEAD~1 -- d f", "d/a", exitConflict},
		{"diff --name-only HEAD~1 -- g", "g", exitConflict},
		{"diff HEAD~1 -- d", "d/a", exitConflict},
		{"diff --name-only HEAD~1 -- '*.md'", "d/.new.md", exitConflict},
		{"diff --stat HEAD~1 -- g 'd/*c'", "d/sub/c", exitConflict},
		{"status; GIT_ICASE_PATHSPECS=1 git diff --quiet HEAD~1 -- '*.md'", "d/U.MD", exitConflict},
		{"diff --stat HEAD~1 -- g 'd/*c'", "g", exitConflict},
		{"diff --stat HEAD~1 -- g 'd/*c'", "d/a", exitDone},
		{"diff --name-only HEAD~1 -- '*.md'", "d/a", exitDone},
		{"diff --quiet HEAD~1 -- d", "g", exitDone},
		{"diff --quiet HEAD~1 -- .", "d/a", exitDone}, // f differs, whatever else does
		{"diff --quiet HEAD -- d", "d/a", exitDone},
		{"diff --quiet origin/main -- d", "d/a", exitDone},
		{"diff HEAD~1 -- d f", "d/a", exitDone},
	} {
		t.Run(c.question+" beside "+c.rival, func(t *testing.T) {
			t.Parallel()
			if got := ask(t, c.question, c.rival); got.code != c.code {
				t.Errorf("want exit code %d, got %s", c.code, got)
			}
		})
	}
	var breach error
	if got := ask(t, "diff --name-only HEAD~1", "d/a"); got.code == exitDone {
		breach = errors.New("it landed on a list that lacks d/a")
	} else if got.code != exitConflict {
		t.Fatal(got)
	}
	knownbug.Expect(t, "git-diff-of-a-revision-relies-on-no-unchanged-file", breach, "lacks d/a")
}
