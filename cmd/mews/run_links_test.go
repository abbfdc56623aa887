package main

import "testing"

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
		given: plantLinks + "; ln -s ../../d/../top/$D/f d/sub/winding", script: "holds top/$D/link 1; holds d/sub/winding 1; readlink loop through d/sub/deep",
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
