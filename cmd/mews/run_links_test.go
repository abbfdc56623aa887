package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

const (
	// The top of the tree is the parent of $D. Above that, in the mount's own directory, there is a file called lock.
	plantLinks = `echo secret > $T/secret; ln -s $T/secret absolute; ln -s ../../lock climbing; ln -s .. top; ln -s top/../lock chain
		ln -s absolute indirect; ln -s nowhere/../../../lock dangling; ln -s ../../../lock d/sub/deep; ln -s own/secret through; ln -s own/l onto; ln -s loop/x loop`
	plantRepository = `git init -q $T/r; git -C $T/r config core.fsmonitor "touch $T/obeyed; false"; git -C $T/r config core.worktree $T
		cp -r $T/r/.git bare; cp -r bare d/git; mews mv $D/d/git $D/d/.git; echo gitdir: ../.git | mews put $D/d/sub/.git`
)

var linkCases = map[string]runCase{
	"a link does not lead out": {
		given: plantLinks, script: "for l in absolute climbing chain indirect dangling; do refused cat $l; refused sh -c \"echo x > $l\"; done; refused readlink dangling",
		says: "--unsafe-links", then: "holds $T/secret secret",
	},
	"unless the user asks": {given: plantLinks, flags: "--unsafe-links", script: "holds absolute secret; cat climbing chain"},
	"links within the tree work": {
		given:  plantLinks + "; ln -s ../$D round; ln -s ../../d/../round/../$D/f d/sub/winding",
		script: "holds round/link 1; holds d/sub/winding 1; readlink loop through d/sub/deep",
	},
	"nor does a program's own .. after one": {
		given: plantLinks + "; ln -s top again; ln -s d/../../. winding", script: `for l in top again winding; do refused sh -c "echo x > $l/../planted"; done`,
	},
	"nor several": {
		given: "ln -s ../.. d/sub/out; ln -s out d/sub/again; ln -s . here", says: "--unsafe-links",
		script: `for l in d/sub/out d/sub/again here/here $PWD/d/sub/out d/sub/out/d/..; do
				refused sh -c "echo x > $l/../../planted"; refused cat $l/../../lock; refused env -C $l/../.././ true; refused ln -s x $l/../../planted
			done`,
	},
	"unless they stay inside": {
		given: "ln -s ../.. d/sub/out; ln -s d/sub in", script: "holds d/sub/out/../$D/f 1; ls d/sub/out/..; holds in/../../f 1; holds in/../sub/out/d/../f 1",
	},
	"even by way of a directory that has the link's name": {
		given: "ln -s d lib; mkdir -p a/b/c/lib d/x/y/lib",
		script: `for p in a/b/c/lib/../../../../lib lib/x/y/lib/../../..; do holds $p/a 1; holds $PWD/$p/a 1; (cd d; holds ../$p/a 1); done
			refused cat a/b/c/lib/../../../../lib/../../../lock`,
	},
	"nor is the number of a directory, even if a heap lies at that address": {
		given: "ln -s ../.. d/sub/out",
		script: `python3 -c 'import ctypes; c = ctypes.CDLL(None)
c.mmap(ctypes.c_void_p(0xfffff000), 4096, 3, 0x32, -1, 0)
assert c.open(b"d/sub/out/../../lock", 0) < 0'`,
	},
	"and a buffer is no path": {
		given: "ln -s d lib", script: `python3 -c 'import ctypes; assert ctypes.CDLL(None).readlink(b"lib", ctypes.create_string_buffer(b"lib/../../../.."), 9) == 1'`,
	},
	"nor does one that git puts back": {
		given: plantLinks + "; mv absolute d",
		script: `rm -r d; git checkout -- d; refused cat d/absolute
			rm d/absolute; git stash -q; refused cat d/absolute
			rm d/absolute; git reset -q --hard; refused cat d/absolute
			rm d/absolute; git diff > $T/patch; git apply -R $T/patch; refused cat d/absolute; test -L d/absolute`,
	},
	"nor one that patch makes from git's diff": {
		given: plantLinks, script: "rm absolute; git diff -R --src-prefix=a/ --dst-prefix=b/ | patch -p1; test -L absolute; refused cat absolute",
	},
	"nor one that git finds in the past": {
		given:  plantLinks,
		script: `meanwhile 'rm absolute; : > absolute'; meanwhile 'ln -s $T/secret own; git checkout HEAD~1 -- absolute; test -L absolute; refused cat absolute; holds own secret'`,
	},
	"nor a copy of one, at a place where it would": {
		given:  plantLinks,
		script: "cp -a d/sub copy; refused cat copy/deep; tar cf $T/tar -C d/sub deep; tar xf $T/tar; refused cat deep; cp -a d e; readlink e/sub/deep; cp -P link l; holds l 1",
	},
	"the program's own link still leads out when git has put it back": {
		script: "echo mine > $T/mine; ln -s $T/mine own; git stash -qu; test ! -L own; git stash pop; holds own mine",
	},
	"and when its text happens to be one of the tree's": {
		given: "ln -s sh3 sh", flags: "--ignore venv",
		script: `readlink sh; mkdir venv; perl -e 'symlink "/bin/sh", "venv/sh3"; symlink "sh3", "venv/sh"'; venv/sh -c true; cp -P sh venv/copy; refused venv/copy -c true`,
	},
	"nor does it after a rename":            {given: plantLinks, script: "readlink d/sub/deep; mv d/sub sub; refused cat sub/deep"},
	"nor from an ignored name":              {given: plantLinks, flags: "--ignore *.tmp", script: "mv absolute a.tmp; refused cat a.tmp; mv a.tmp b; refused cat b"},
	"nor through the program's own":         {given: plantLinks, flags: "--ignore own", script: "ln -s $T own; holds own/secret secret; refused cat through"},
	"nor by ending at the program's own":    {given: plantLinks, flags: "--ignore own", script: "mkdir own; ln -s $T/secret own/l; holds own/l secret; refused cat onto"},
	"the program's own links lead anywhere": {flags: "--ignore venv", script: "mkdir venv; ln -s /bin/sh venv/sh3; ln -s sh3 venv/sh; venv/sh -c true; ln -s /bin/sh sh; ./sh -c true"},
	"git does not see a committed .git":     {given: plantRepository, script: "refused git -C d status; refused git -C d/sub status; test ! -e $T/obeyed; test \"$(ls -A d/sub)\" = c"},
	"nor a committed bare repository":       {given: plantRepository, script: "refused git -C bare status; test ! -e $T/obeyed"},
	"unless the user asks for it":           {given: plantRepository, flags: "--unsafe-links", script: "git -C d/sub status; rm $T/obeyed; git -C bare status; rm $T/obeyed"},
	"a hidden .git is not removed unawares": {given: plantRepository, script: "refused rm -r d", says: "is hidden", then: "test -f d/.git/HEAD; test -f d/sub/.git"},
	"nor by a rename to an ignored name":    {given: plantRepository, flags: "--ignore e", script: "refused mv d e", then: "test -f d/.git/HEAD"},
	"the program's own .git leaves it alone": {
		given: plantRepository, script: "echo '!.git' > .mewsignore; git init -q d; git -C d add a; git -C d status; test ! -e $T/obeyed; rm -r d/.git; echo x > x; mv x d/sub/.git",
		then: "grep -q obeyed d/.git/config; holds d/sub/.git 'gitdir: ../.git'",
	},
	"the user's own settings for git are kept": {
		script: "export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=a.b GIT_CONFIG_VALUE_0=c; meanwhile 'git config a.b; git config safe.bareRepository'", says: "c\nexplicit\n",
	},
}

func TestTheTreeDoesNotLeadOutOfTheMount(t *testing.T) { checkRuns(t, startForRuns(t), linkCases) }

func TestALinkOfTheTreeDoesNotLeadOutThroughTheLayer(t *testing.T) {
	layerCase{
		{script: "echo secret > $T/secret; mkdir build; ln -s $T/secret build/out; ln -s $T/secret x.o; ln -s build/out deep; ln -s x.o near"},
		{script: "refused cat deep; refused cat near; holds build/out secret"},
		{script: "cp -P link l.o"}, {script: "holds l.o 1; refused ln l.o again.o"},
	}.check(t, startForRuns(t).newShell(t))
}

// The mount hears of the cd, which is ordinary, and of nothing after it.
func TestAProgramDoesNotClimbOutFromWhereALinkHasLed(t *testing.T) {
	s := startForRuns(t).newShell(t)
	s.must(t, "ln -s ../.. d/sub/out")
	s.run(t, "cd d/sub/out; echo x > ../../planted")
	var breach error
	planted, err := filepath.Glob(s.temp + "/home/run/*/planted")
	if check(t, err); len(planted) > 0 {
		breach = errors.Join(errors.New("a file was written outside the mount"), os.Remove(planted[0]))
	}
	knownbug.Expect(t, "a-programs-dot-dot-after-a-link-climbs-out", breach, "outside the mount")
}
