package main

import "testing"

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
