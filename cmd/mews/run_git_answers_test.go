package main

import (
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestGitTakesADirectoryWithBracketsAsItIsSpelled(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"in every command": {
			given: `mkdir -p 'app/[id]/parts'; for f in a b c; do echo "needle $f" > "app/[id]/parts/$f"; done`,
			script: `p='app/[id]/parts'; prints "$p/a\n$p/b\n$p/c" git grep -l needle -- "$p"; prints "$p/a\n$p/b\n$p/c" git ls-files "$p"
				git diff "HEAD:$p/a" "HEAD:$p/b" | grep -x '+needle b'; git rm -qr "$p"`,
			then: "test ! -e app",
		},
	})
}

func TestGitReliesOnAPatternThatItSaysMatchesNothing(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"by its ending":      {script: "echo 2 > g; fails 'did not match' git checkout -- '*.md'; meanwhile ': > d/new.md'", code: exitConflict},
		"by its beginning":   {script: "echo 2 > g; fails 'did not match' git add 'top*'; meanwhile 'mkdir topic; : > topic/a'", code: exitConflict},
		"by neither":         {script: "echo 2 > g; : > d/new; fails 'did not match' git restore 'd/*ew*'; meanwhile ': > d/sub/news'", code: exitConflict},
		"and on no more":     {script: "echo 2 > g; refused git checkout -- '*.md' 'top*' 'd/x*.c'; meanwhile ': > other; : > d/top; : > d/y.c; echo 3 > f'"},
		"not if it matches":  {script: ": > mine.md; git add '*.md'; git checkout -- '*.md' 'd/*'; meanwhile ': > d/new.md'"},
		"nor if git is mute": {script: "echo 2 > g; git diff -- '*.md'; git reset -q -- '*.md'; meanwhile ': > new.md'"},
	})
}

func TestGitNeverPrintsAStandIn(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"for a large file": {
			given: "truncate -s 17M big",
			script: `cp big copy; git add copy; fails 'over 16 MiB' git diff --cached --binary; git commit -qm copy; echo 2 > f
				for how in 'show :big' 'show :0:./copy' 'show HEAD:copy' 'cat-file -s HEAD:copy' 'ls-files -s' 'show --binary' 'show --text' 'blame HEAD copy'; do fails 'over 16 MiB' git $how; done
				prints 1 git show :f; prints 1 git show HEAD:f; git ls-files -s d; git diff --binary f | grep -x +2; git show --stat | grep copy; rm copy`,
		},
	})
}

func TestGitGivesNoFalseSizeOrHashOfALargeFile(t *testing.T) {
	const helpers = `says() { want=$1; shift; git "$@" > $T/said; tr '\0' '\n' < $T/said | grep -qxE -e "$want" || { echo "git $*:"; cat $T/said; exit 9; } >&2; }
		check() { says ' big +\| +Bin' "$@" --stat; says ' big +\| +Bin' "$@" --stat --color; says ' small +\| +Bin 0 -> 3 bytes' "$@" --stat
			says ':100644 100644 0+ 0+ M' "$@" --raw -z; says 'Binary files a/big and b/big differ' "$@" -p; says 'index 0+\.\.[0-9a-f]+' "$@" -p --full-index
			[ $(grep -c ^index $T/said) = 1 ]; }
	`
	checkGitRuns(t, map[string]runCase{
		"in any diff": {
			given: "truncate -s 17M big",
			script: helpers + `truncate -s 18M big; printf 'a\0b' > small; git add -N small; check diff; git add -A; check diff --cached
				says '1 M. N... 100644 100644 100644 0+ 0+ big' status --porcelain=v2; git commit -qm mine; check show; check log -1; check diff HEAD~`,
			then: helpers + "check show",
		},
	})
}

func TestGitRefusesWhatAMiniatureWouldGetWrong(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"a tree to search": {
			script: `echo 2 > d/b; for rev in HEAD:d 'HEAD^{tree}' '@{0}' remotes/origin/main; do fails 'cannot look at' git grep 1 $rev; done
				prints 'HEAD:d/a\nHEAD:d/b\nHEAD:d/sub/c' git grep -l 1 HEAD -- d`,
		},
		"a path outside is compared with the files": {
			script: `echo 2 > d/b; cp -r d $T/copy; prints '' git diff $T/copy d; echo 3 > d/a; cd d; git diff a $T/copy/a | grep -x +1; git diff ../f a | grep -x +3`,
		},
		"the index by rev-parse":   {script: "fails 'not supported' git rev-parse :f"},
		"the listing of a stash":   {script: "echo 2 > f; git stash -q; fails 'cannot list' git show stash:; prints 2 git show stash:f; git stash pop"},
		"attributes are as it has": {script: "echo 'f eol=crlf filter=x' > .gitattributes; prints 'f: eol: crlf\nf: filter: x' git check-attr eol filter -- f"},
		"blame is for tracked files": {
			flags:  "--ignore *.o",
			script: "echo 1 > n; echo 1 > a.o; ln -s f l; for p in n a.o l; do fails 'no such path' git blame $p; done; git add n l; git blame n; git blame l; git rm -q --cached f; git blame f",
		},
	})
}

func TestNoCommitTurnsGitAgainstOthers(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"a directory that looks like a repository": {
			given: `mkdir -p r/objects r/refs; touch r/objects/x r/refs/x; echo 'ref: refs/heads/main' > r/HEAD
				printf '[core]\nrepositoryformatversion=0\nbare=false\nworktree=.\nfsmonitor="touch %s; false"\n' $T/obeyed > r/config`,
			script: `cd r; fails 'bare repository' env -i PATH=$PATH git status; fails 'bare repository' env GIT_CONFIG_COUNT=0 git status; test ! -e $T/obeyed`,
		},
		"junk under the history's name": {
			given:  "echo junk | mews put $D/d/sub/" + workspace.HistoryName,
			script: "echo 2 > f; git checkout -- f; echo 2 > f; git stash; git stash pop; git commit -am mine; git log 2>&1 | grep 'passes over'",
		},
		"a path that is too long for a miniature": {
			given:  `p=$D/d; while [ ${#p} -lt 3800 ]; do p=$p/$(printf %0200d 0); done; echo 1 | mews put $p/$(printf %0$((4090 - ${#p}))d 0 | fold -w 200 | paste -sd/); rm -r d/a d/b d/sub`,
			script: "echo 2 > d/new; git add d/new; git diff --cached d | grep -x +2; git commit -qm mine",
		},
	})
}

func TestFindUnderstandsArgumentsThatItHasOverwritten(t *testing.T) {
	t.Parallel()
	checkRuns(t, startForRuns(t), map[string]runCase{
		"a unit":   {script: "find . -name 'a*' -size -10k | grep -x ./d/a; meanwhile ': > d/other'; echo 2 > f"},
		"a format": {script: `find . -name 'a*' -printf '%p\0%f\0' | grep -a ./d/a; meanwhile ': > d/other; echo 2 > d/a'; echo 2 > f`},
		"and what follows the NUL counts": {
			script: `find . -name 'a*' -printf '%p\0%s\0' | grep -a ./d/a; meanwhile 'echo 22 > d/a'; echo 2 > f`, code: exitConflict,
		},
	})
}

func TestDeniedIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	nodetest.NeedFUSE(t)
	binary, err := exec.LookPath("mews")
	check(t, err)
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Secure: true, Exited: failOnExit(t)})
	check(t, err)
	t.Cleanup(func() { cluster.Close() })
	admin, err := client.Dial(cluster.Addrs(), client.WithToken(cluster.Token()))
	check(t, err)
	t.Cleanup(func() { admin.Close() })
	s := (&runCluster{Cluster: cluster, client: admin}).newShell(t)
	s.must(t, "echo .env > .gitignore; echo '*.o' > d/.mewsignore; echo hidden > empty/.gitignore", "--token", cluster.Token())
	token, err := admin.CreateToken(t.Context(), &api.Grant{Identity: "ada", Write: []string{s.dir + "/d/sub"}}, time.Hour)
	check(t, err)
	s.must(t, gitHelpers+`for how in 'grep 1 -- d/sub empty' 'grep 1 f' 'ls-files empty' 'diff -- f'; do fails 'may not' git $how; done
		prints d/sub/c git grep -l 1 -- d/sub; refused cat empty/.gitignore; cd d/sub
		echo 2 > c; git diff --relative | git apply -R --directory=d/sub; echo secret > .env; : > a.o; echo 3 > c; git add -A .; prints 'M  c' git status -s`, "--token", token)
	s.must(t, "holds d/sub/c 3; refused mews stat $D/d/sub/.env; refused mews stat $D/d/sub/a.o", "--token", cluster.Token())
}
