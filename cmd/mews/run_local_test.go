package main

import "testing"

// After this, the tree has files that its ignore rules match.
const ignoredButCommitted = `for p in vendor/lib/x a.lock; do echo 1 | mews put $D/$p; done; printf '%s\n' '*.lock' '*.bak' vendor/ build/ > .gitignore`

// rename is the system call alone, without what mv does when that fails.
const rename = `rename() { perl -e 'rename $ARGV[0], $ARGV[1] or die $!' "$@"; }; `

var localCases = map[string]runCase{
	"a committed file that is removed and written again": {
		given: ignoredButCommitted, script: "rm a.lock; echo 2 > a.lock; echo 2 > b.lock", then: "holds a.lock 2; test ! -e b.lock",
	},
	"one that is renamed away and back": {
		given: ignoredButCommitted, script: "mv a.lock a.bak; echo 2 >> a.bak; mv a.bak a.lock", then: "holds a.lock 1 2",
	},
	"one that is edited with a backup": {
		given: ignoredButCommitted, script: "sed -i.bak s/1/2/ a.lock", then: "holds a.lock 2; test ! -e a.lock.bak",
	},
	"one that is removed by a command": {
		given: ignoredButCommitted, script: "mews rm $D/a.lock; ln -s f a.lock", then: "test -L a.lock",
	},
	"a committed directory that is made again": {
		given: ignoredButCommitted, script: "rm -r vendor; mkdir -p vendor/lib; echo 2 | tee vendor/lib/x vendor/lib/y",
		then: "holds vendor/lib/x 2; test ! -e vendor/lib/y",
	},
	"one that is replaced by a local one": {
		given: ignoredButCommitted, script: rename + "mkdir -p build/lib; echo 2 > build/lib/x; rename vendor old.bak; rename build vendor; holds old.bak/lib/x 1",
		then: "holds vendor/lib/x 2; test ! -e old.bak",
	},
	"a directory goes to an ignored name and back, with a file open": {
		given: ignoredButCommitted, script: rename + "exec 3>> d/a; rename d build; echo 2 >&3; rename build d; echo 3 >&3",
		then: "holds d/a 1 2 3; holds d/sub/c 1",
	},
	"a committed file is edited while its directory is elsewhere": {
		given: "echo 1 | mews put $D/d/a.lock; " + ignoredButCommitted, script: "mv d e; rm e/a.lock; echo 2 > e/a.lock; mv e d", then: "holds d/a.lock 2",
	},
	"what is no longer ignored at the end": {
		given: ignoredButCommitted, script: "mkdir build; echo 2 | tee b.lock build/x build/x.bak; ln -s f l.lock; echo '*.bak' > .gitignore",
		then: "holds b.lock 2; holds build/x 2; test -L l.lock; test ! -e build/x.bak",
	},
	"but not while the rules are being rewritten": {
		given: ignoredButCommitted, script: "echo 2 > b.lock; echo '*.lock' | mews put $D/rules; mews cat $D/rules > .gitignore", then: "test ! -e b.lock",
	},
	"a directory in place of a committed file": {
		given: ignoredButCommitted, script: "rm a.lock; mkdir a.lock; : > a.lock/x", then: "test -d a.lock; test ! -e a.lock/x",
	},
	"a pipe stands in the way of the command's commit": {script: "mkfifo p; echo 2 > f; refused mews commit; rm p", says: "is a pipe", then: "holds f 2"},
	"what is no longer ignored when the command commits": {
		given: ignoredButCommitted, script: "echo 2 > b.lock; mews rm $D/.gitignore; mews commit", then: "holds b.lock 2",
	},
	"a command writes into a local directory": {
		given: ignoredButCommitted, script: "mkdir build; : > build/x; echo 2 | mews put $D/build/y; holds build/y 2", then: "test ! -e build/x",
	},
	"a pipe that is left behind":    {script: "rm f; mkfifo f", code: exitError, says: "is a pipe", then: "holds f 1"},
	"one that is removed or hidden": {flags: "--ignore *.tmp", script: "mkfifo p p.tmp; echo 2 | mews put $D/f; rm p", then: "holds f 2"},
}

func TestOnlyWhatIsIgnoredAndNewStaysLocal(t *testing.T) { checkRuns(t, startForRuns(t), localCases) }
