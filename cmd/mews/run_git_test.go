package main

import (
	"os/exec"
	"testing"
)

func startForGit(t *testing.T) *runCluster {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	return startForRuns(t)
}

// gitHelpers gives a script "prints TEXT COMMAND...", and "fails TEXT COMMAND...", which wants the text in the command's complaint.
// "theirs SCRIPT" commits another's change, and retries in place with the diffs shown, as a repair does.
const gitHelpers = `
prints() { want=$(printf "$1"); shift; got=$("$@"); [ "$got" = "$want" ] || { echo "$* printed: $got"; exit 9; } >&2; }
fails() { want=$1; shift; refused "$@" 2> $T/complaint; grep -q -e "$want" $T/complaint || { cat $T/complaint; exit 9; } >&2; }
theirs() { meanwhile "$1"; mews retry --show > /dev/null || true; }
real=$(PATH=${PATH#*:}; command -v git)
`

// Each of these writes g, so that it has something to commit.
var gitReadCases = map[string]runCase{
	"status relies on nothing": {
		script: "echo 2 > g; echo 2 >> log; echo 2 > d/sub/new; prints ' M g\n M log\n?? d/sub/new' git status -s; git status d f; git status --porcelain=v2 -b" +
			"; meanwhile 'for f in f log board d/a d/sub/c d/other other; do echo 3 >> $f; done; echo x > .gitattributes'",
		then: "holds log 1 3 2",
	},
	"nor do add and commit on what is appended to":      {script: "echo 2 >> log; git add -A; git commit -m mine; meanwhile 'echo 3 >> log; echo 3 > d/new'", then: "holds log 1 3 2"},
	"diff relies on what it shows of HEAD":              {script: "echo 2 >> log; git diff; meanwhile 'echo 3 >> log'", code: exitConflict},
	"so do the commands that show hunks to choose from": {script: "echo 2 >> log; echo n | git add -p; meanwhile 'echo 3 >> log'", code: exitConflict},
	"and commit -v":                               {script: "echo 2 >> log; git commit -av --dry-run; meanwhile 'echo 3 >> log'", code: exitConflict},
	"but not on what it leaves out":               {script: "echo 2 >> log; echo 2 > g; git diff g; meanwhile 'echo 3 >> log; echo 3 > f'"},
	"ls-files relies on the names":                {script: "echo 2 > g; git ls-files d; meanwhile ': > d/sub/new'", code: exitConflict},
	"and on no more":                              {script: "echo 2 > g; git ls-files d '*.go'; meanwhile 'echo 3 > d/a; : > new'"},
	"a path that git finds missing is relied on":  {script: "echo 2 > g; refused git add h; meanwhile ': > h'", code: exitConflict},
	"rm does not rely on the directory's listing": {script: "git rm d/a; meanwhile ': > d/new'"},
	"grep relies on its result":                   {script: "echo 2 > g; git grep two; meanwhile 'echo two > d/new'", code: exitConflict},
	"and not on the files":                        {script: "echo 2 > g; prints board:two git grep two; meanwhile 'echo three >> board; echo 3 > d/a; : > new'"},
	"unless it prints other lines":                {script: "echo 2 > g; git grep -C1 two; meanwhile 'echo three >> board'", code: exitConflict},
	"or those that do not match":                  {script: "echo 2 > g; git grep -v two -- d; meanwhile 'echo 3 > d/a'", code: exitConflict},
}

var gitMovingCases = map[string]runCase{
	"HEAD follows the snapshot, under the index and the task's commits": {
		flags: "--follow",
		script: `echo 2 > f; git commit -qam mine; echo 2 > g; git add g; meanwhile 'echo new > news'; holds news new
			prints 'M  g' git status -s; git reset -q --hard; holds news new; holds f 2; git reset --hard origin/main; holds news new; holds f 1`,
	},
	"the index brings back nothing older than another's change": {
		script: `echo mine > f; git add f; theirs 'echo theirs > f'; prints '' git status -s
			git checkout -- .; git restore f; git stash; holds f theirs; echo mine >> f`,
		then: "holds f theirs mine",
	},
	"nor do the task's commits": {
		script: `echo mine > f; git commit -qam one; echo mine > g; git commit -qam two; theirs 'echo theirs > f'
			git reset --hard HEAD~; git checkout HEAD~ -- f; git reset --hard; holds f theirs; holds g 1; echo mine >> f`,
		then: "holds f theirs mine",
	},
	"nor under a new name": {
		script: `git mv f h; theirs 'echo theirs > f'; mv f h; git checkout -- .; holds h theirs; rm -f f
			mv g i; git add i; theirs 'echo theirs > g'; mv g i; git checkout -- .; holds i theirs`,
		then: "holds h theirs",
	},
	"nor a commit that has ceased to be HEAD": {
		flags:  "--follow",
		script: `old=$(git rev-parse HEAD); meanwhile 'echo 2 > f'; holds f 2; fails 'own commits' git reset --hard $old; fails 'would undo' git checkout $old -- f; fails 'would undo' git restore -s HEAD~ f; holds f 2`,
	},
	"but files come from a commit that is older than the task": {
		given: "echo 2 > f; chmod +x f; echo 2 > d/a; rm g; : > d/new",
		script: `git checkout HEAD~ -- f g; prints 'M  f\nA  g' git status -s; test ! -x f
			cd d; git restore --source=HEAD^ .; prints ' M a\n D new' git status -s .; fails 'did not match' git checkout HEAD~ -- none`,
		then: "holds f 1; holds g 1; holds d/a 1; test ! -e d/new",
	},
	"a stash is not merged into another's change": {
		given: "seq 20 > f",
		script: `sed -i s/^2$/mine/ f; git stash; theirs 'sed -i s/^19$/theirs/ f'
			for how in 'stash pop' 'stash apply 0' 'checkout stash -- f' 'restore --source=stash@{0} f'; do fails 'another commit has changed' git $how; done
			refused grep mine f; git stash show -p | grep -x +mine; git stash drop; sed -i s/^2$/mine/ f`,
		then: "grep mine f; grep theirs f",
	},
	"but outlasts a change to anything else": {
		script: "echo mine > f; git stash; holds g 1; theirs 'echo theirs > g'; git stash pop", then: "holds f mine; holds g theirs",
	},
	"git does not write over what it has not seen": {
		flags:  "--follow",
		script: `echo mine >> log; printf '#!/bin/sh\nunset GIT_DIR; [ -e $T/once ] || { : > $T/once; sh -c "$PRELUDE"'"'"'meanwhile "echo theirs >> log"'"'"'; }; exec %s "$@"' $real > $T/git; chmod +x $T/git; PATH=${PATH%%:*}:$T:$PATH git reset --hard`,
		then:   "holds log 1 theirs",
	},
	"git clears no conflict": {
		script: `holds f 1; echo mine > g; git add g; meanwhile 'echo theirs > f; echo theirs > g'; mews retry || true
			git status; git diff HEAD f g; git show :f :g; git grep theirs; git checkout -- f g; git reset --hard; git add -A; fails 'not seen' git rm f
			mews check | grep -c "^$D/[fg]:" | grep -x 2`,
		code: exitConflict,
	},
	"work that is left in a stash is named": {script: "echo mine > f; git stash", says: `stash@{0}: ["f"]`},
	"and kept, even if mews is killed": {
		script: "echo mine > f; git stash; prints mine tar -xOf $MEWS_HOME/unlanded/*.tar stash-0/f; git stash pop; prints '' ls $MEWS_HOME/unlanded",
	},
	"but not for ever": {
		script: "u=$MEWS_HOME/unlanded; mkdir -p $u; touch -d '31 days ago' $u/old; touch -d '29 days ago' $u/new; echo mine > f; git stash; git stash pop; prints new ls $u",
	},
	"so is work that is only in the index": {
		script: "echo mine > f; git add f; echo 1 > f", says: `not in the work tree: ["f"]`, then: "tar -xOf $MEWS_HOME/unlanded/*.tar index/f | grep -x mine",
	},
	"which moves to a stash if another changes the file": {
		script: `echo mine > f; git add f; git restore -s HEAD f; theirs 'echo theirs > f'; git status -s 2>&1 | grep 'now in stash'
			git stash show -p | grep -x +mine; git stash drop; echo mine >> f`,
	},
}

var gitPlaceCases = map[string]runCase{
	"a commit's message is the transaction's": {
		flags: "-m theirs", script: "echo 2 > f; git commit -qam first; echo 2 > g; git commit -qam wrong; git commit -q --amend -m second",
		then: "mews log $D/f --json | grep -F 'first\\n\\nsecond'",
	},
	"what has landed cannot be amended": {script: "fails 'already landed' git commit --amend -m other"},
	"anything else says what to do": {
		script: `fails 'lands by itself' git push; fails 'no branches' git checkout -b fix; fails 'no branches' git branch fix; fails 'These work' git notes
			fails 'no remote' git remote add origin x; echo '*.o' > .gitignore; : > a.o; fails 'stay on this machine' git add -f a.o; fails 'stay on this machine' git mv f f.o`,
	},
	"add -f takes no directory whose ignored files it would miss": {
		script: `echo '*.o' > .gitignore; : > d/a.o; echo 2 > f; echo 2 > g
			for what in d . -A 'd/*.?' ':!f'; do fails 'would miss the ignored files at d/a.o' git add -f "$what"; done
			fails 'would miss' git add --forc d; git add -f f; git add -fu; prints 'f\ng' git diff --cached --name-only
			echo '!a.o' >> .gitignore; git add -f d; prints 'd/a.o\nf\ng' git diff --cached --name-only`,
		then: "test -e d/a.o",
	},
	"add -f takes all that has no ignored file": {
		script: `echo '*.o' > .gitignore; mkdir -p 'app/[id]'; : > 'app/[id]/page'; git add -f .; git add --all --force; git add -f --
			: > app/a.o; echo 2 | tee 'app/[id]/page' > d/new; git add -f 'app/[id]/page' d; prints '' git diff --name-only
			prints "$PWD" git rev-parse --tags --show-toplevel; prints main git rev-parse --symbolic --branches --tags`,
	},
	"a path is not taken for HEAD": {
		script: `prints 1 sh -c 'git rev-parse --verify -q d; echo $?'; fails ambiguous git rev-parse d/a; fails ambiguous git describe --always d
			git rev-parse --verify -q main; git log --oneline d; echo 2 > f`,
	},
	"a large file is never replaced by its stand-in": {
		given: "truncate -s 17M big", script: "echo 2 >> big; prints ' M big' git status -s; fails 'over 16 MiB' git stash; fails 'over 16 MiB' git checkout big; git mv big d",
		then: "test $(wc -c < d/big) = 17825794",
	},
	"nor is one that git has not been given staged": {script: "fails 'one by one' git add --chmod=+x d; git add --chmod=+x d/a; prints 'MM d/a' git status -s"},
	"clean spares what is ignored, and other repositories": {
		flags:  "--ignore *.o",
		script: `mkdir -p n/o; touch n/a n/o/b.o; git init -q r; : > r/h; prints 'Removing n/a' git clean -fd n r; test -e n/o/b.o -a -e r/h -a ! -e n/a`,
	},
	"a file whose rule has gone is seen, and stays local if the rule comes back": {
		given: `printf '*.o\nout\n' > .gitignore`,
		script: `mkdir out; echo 2 | tee d/a.o out/b; : > .gitignore; prints ' M .gitignore\n?? d/a.o\n?? out/' git status -s
			git add d; git diff --cached | grep -x +2; prints 'A  d/a.o' git status -s d; git commit -qm mine; git diff origin/main~ | grep -x +2
			echo '*.x' > d/.gitignore; echo 2 > d/c.x; rm d/.gitignore; git stash -u -- d; test ! -e d/c.x; git stash pop; holds d/c.x 2; echo out > .gitignore; prints '' git status -s out`,
		then: "holds d/a.o 2; refused mews stat $D/out",
	},
	"an ignored file does not land because its rule was stashed for a while": {
		given: "echo '*.a' > .gitignore", script: "echo '*.o' >> .gitignore; : > a.o; git stash; prints '?? a.o' git status -s; git stash pop", then: "refused mews stat $D/a.o",
	},
	"a bare repository is not answered for": {
		flags: "--ignore local", script: "for r in d/r local/r; do git init -q --bare $r; for c in log status push; do fails 'bare repository' git -C $r/refs $c; done; done",
	},
	"mv takes along what git does not see":      {flags: "--ignore *.o", script: ": > d/a.o; git mv d e; test -e e/a.o; echo 2 >> e/a; prints 'RM d/a -> e/a' git status -s d/a e/a"},
	".git is found, but not listed":             {script: "test -d .git; holds .git/HEAD 'ref: refs/heads/main'; ls -A | refused grep git; test ! -e d/.git"},
	"the real git stops there, and says why":    {script: "git init -q $MEWS_HOME; fails mews-mount $real status; cd d; fails mews-mount $real log"},
	"a login shell has it too":                  {script: `echo 2 > f; echo "PATH=${PATH#*:}" > $T/.bash_profile; prints ' M f' env HOME=$T bash -lc 'git status -s'`},
	"and still reads the user's own BASH_ENV":   {script: `echo 'echo mine' > $T/env; export BASH_ENV=$T/env; meanwhile 'bash -c : | grep mine'`},
	"other repositories get the real git":       {script: "for r in $T/r d; do git init -q -b other $r; prints other git -C $r branch --show-current; done; git --version; refused git diff --no-index f board; rm -r d/.git"},
	"a program can replace the marker with one": {script: "rm -r .git; git init -q -b other; prints other git branch --show-current"},
	"nothing in the tree is run": {
		given: `mkdir hooks; printf '#!/bin/sh\n: > $T/obeyed' | tee hooks/pre-commit git; chmod +x hooks/* git; echo '* filter=x diff=x' > .gitattributes`,
		script: `export HOME=$T; for key in filter.x.clean diff.x.textconv; do git config --global $key $PWD/git; done; git config --global core.hooksPath hooks
			echo 2 > f; echo >> hooks/pre-commit; git diff | grep -x +2; PATH=${PATH%%:*}:.:$PATH git -c core.hooksPath=hooks commit -am two; test ! -e $T/obeyed`,
	},
	"a sandbox that forbids writing holds for git, which needs no network": {
		script: `unshare -rmn true || exit 0; echo 2 > f
			boxed() { unshare -rmn sh -ec 'mount --bind $MEWS_ROOT $MEWS_ROOT; mount -o remount,bind,ro $MEWS_ROOT; cd $PWD; exec git "$@"' sh "$@"; }
			prints ' M f' boxed status -s; fails 'read-only' boxed checkout f; fails 'Read-only' boxed diff --output=h; fails 'read-only' boxed stash
			holds f 2; git stash drop`,
	},
	"nor what another caller has configured": {
		script: "git config core.fsmonitor 'touch $T/obeyed'; prints 'touch $T/obeyed' git config core.fsmonitor; git status; test ! -e $T/obeyed",
	},
	"a committed .git is not the miniature's": {
		script: `printf '[core]\nfsmonitor = touch $T/obeyed\n' | mews put $D/.git/config; prints '' git status -s; test ! -e $T/obeyed; mews rm -r $D/.git`,
	},
	"go build can stamp a program": {
		script: `printf 'module m\n' > go.mod; printf 'package main\nfunc main() {}\n' > m.go; go build -buildvcs=true -o $T/m .; go version -m $T/m | grep vcs.modified=true`,
	},
}

func TestGit(t *testing.T) {
	cluster := startForGit(t)
	for _, cases := range []map[string]runCase{gitReadCases, gitMovingCases, gitPlaceCases} {
		helped := map[string]runCase{}
		for name, c := range cases {
			c.script = gitHelpers + c.script
			helped[name] = c
		}
		checkRuns(t, cluster, helped)
	}
}
