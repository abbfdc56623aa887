package main

import (
	"strings"
	"testing"
)

// In these, "landed PATH" asks the tree, and not a mount that may have the path in its layer.
const landed = `landed() { MEWS_TXN= mews stat "$D/$1" > /dev/null 2>&1; }; `

var ruleCases = map[string]layerCase{
	"what git moves lands, even under a rule that git does not see": {
		{script: "echo old/ > .mewsignore"},
		{flags: "--ignore *.bak", script: "git mv d old; git mv f f.bak; : > old/junk; git commit -qm Archive"},
		{script: landed + "landed old/a; landed f.bak; refused landed d; refused landed old/junk"},
	},
	"what is ignored after it was made stays local": {
		{script: "echo key > .env; echo 1 >> new.log; mkdir -p n/o; ln -s f n/l; ln f n/o/f; echo 2 > h; printf '%s\\n' .env '*.log' n/ >> .gitignore"},
		{script: landed + "refused landed .env; refused landed new.log; refused landed n; landed h; holds .env key; holds new.log 1; holds n/o/f 1"},
	},
	"and takes nothing with it that another has made there meanwhile": {
		{flags: "--follow", script: "mkdir -p out; echo 1 > out/mine; echo out >> .gitignore; theirs 'mkdir out; echo 2 > out/theirs'"},
		{flags: "--follow", script: "echo mine >> log; echo log >> .gitignore; theirs 'echo theirs > log'"},
		{flags: "--follow", script: "mkdir -p bare; echo bare >> .gitignore; theirs 'mkdir bare'"},
		{script: landed + "landed out/theirs; refused landed out/mine; landed log; grep -x theirs log; landed bare"},
	},
	"and so before a verification, or a commit by the command": {
		{flags: "--verify true", script: "echo key > .env; echo .env >> .gitignore"}, {script: "echo key > .key; echo .key >> .gitignore; mews commit"},
		{script: landed + "refused landed .env; refused landed .key"},
	},
	"and after a verification has changed it, and been taken back": {
		{script: `echo 'if mkdir $T/once; then echo more >> .env; rm -r n; cat g; echo 2 | MEWS_TXN= mews put $D/g; else echo .env >> .gitignore; echo n/ >> .gitignore; fi' > check`},
		{flags: "--verify=sh<check", script: "mkdir n; echo key | tee .env n/key; : > h"},
		{script: landed + "landed h; refused landed .env; refused landed n; holds .env key; holds n/key key"},
	},
	"so does what comes under a rule with its directory": {
		{script: "echo /e/key >> .gitignore"}, {script: "echo key > d/key; mv d e"}, {script: landed + "refused landed e/key; landed e/a"},
	},
	"but not what git has been told to track": {
		{script: "mkdir n; : > n/added; : > n/left; : > committed; : > dropped; git add n/added committed dropped; git commit -qm Add; git rm -q --cached dropped; " +
			"printf '%s\\n' n/ committed dropped >> .gitignore"},
		{script: landed + "landed n/added; landed committed; refused landed n/left; refused landed dropped"},
	},
	"nor what was in the tree, or what a command has staged": {
		{script: "echo 1 | mews put $D/put.o; sed -i s/1/2/ put.o; mv f h; rm g; echo 2 > g; printf '%s\\n' h g >> .gitignore"},
		{script: landed + "landed h; landed g; landed put.o; rm put.o; echo 3 > tmp; mv tmp put.o; echo '#' >> .gitignore"},
		{script: landed + "landed put.o; holds put.o 3"},
	},
	"an ignore file that ignores itself stays local, and still holds": {
		{script: "mkdir -p tmp/sub; echo 1 > tmp/sub/early; echo '*' > tmp/.gitignore; echo 2 > tmp/late; mv tmp cache"},
		{script: landed + "refused landed cache/.gitignore; refused landed cache/sub; holds cache/sub/early 1; holds cache/late 2; echo 3 > cache/next"},
		{script: landed + "refused landed cache/next; rm -r cache/sub cache/late; echo 4 > cache/next; echo '#' > cache/.gitignore"},
		{script: landed + "landed cache/next; landed cache/.gitignore"},
	},
	"one that is no longer shown holds no longer": {
		{script: "echo /d/.gitignore >> .gitignore; echo new > d/.gitignore"}, {script: "theirs 'echo build/ > .gitignore'"},
		{script: ": > d/new"}, {script: landed + "landed d/new"},
	},

	"a retry keeps what is no longer ignored, where another has made its directory": {
		{script: `mkdir build; echo mine > build/mine; : > .gitignore; echo theirs | MEWS_TXN= mews put $D/build/theirs
			mews retry --show; holds build/theirs theirs; mews cat --mine $D/build/mine | grep -x mine || exit 9`, code: exitConflict},
	},
	"and sets it aside, where another has made the file": {
		{script: `echo mine > x.o; : > .gitignore; echo theirs | MEWS_TXN= mews put $D/x.o
			mews retry --show; holds x.o theirs; mews cat --mine $D/x.o | grep -x mine || exit 9`, code: exitConflict},
	},
	"a rule that is gone only during a retry publishes nothing": {
		{script: "echo key > x.o; mv .gitignore $T/rules; mews retry --show; mv $T/rules .gitignore; echo 2 > f"}, {script: landed + "refused landed x.o; holds x.o key"},
	},
	"a local directory that the tree gains keeps its files": {
		{script: `mkdir -p build/sub; echo mine | tee build/mine build/sub/mine; test ! -e build/sub/theirs; echo theirs | MEWS_TXN= mews put $D/build/sub/theirs
			mews retry --show; holds build/sub/theirs theirs; holds build/mine mine; : > .gitignore`},
		{script: landed + "landed build/mine; landed build/sub/mine"},
	},

	"a clone lasts whole": {
		{script: "git init -q $T/lib; git -C $T/lib -c user.name=a -c user.email=a@b commit -qm lib --allow-empty; git clone -q $T/lib build/lib"},
		{script: "echo 2 > f; git -C build/lib reset -q --hard; holds f 2; test $(git -C build/lib log --format=%s) = lib"},
	},
	"or not at all": {
		{script: "git init -q d; : > d/sub/x.o; : > x.o"}, {script: "test ! -e d/.git; test ! -e d/sub/x.o; test -e x.o"},
	},
}

func TestWhatAnEarlierMountMadeStaysLocalOnceItIsIgnored(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ next, then string }{
		"by a new rule":            {"printf '%s\\n' .env n/ h >> .gitignore", "refused landed .env; refused landed n; holds .env key; holds n/key key"},
		"by a move under a rule":   {"echo /e/key >> .gitignore; mv n e", "landed .env; landed e; refused landed e/key; holds e/key key"},
		"unless a command puts it": {"echo 2 | mews put $D/.env; echo .env >> .gitignore", "landed .env; landed n/key"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{
				script: "echo $MEWS_TXN > $T/txn; mkdir n; echo key | tee .env n/key; mv g h; echo 1 | mews put $D/put.o; cat f; theirs 'echo 2 > f'", code: exitConflict,
			}}.check(t, s)
			if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews retry --txn $(cat txn)); mews cat $D/f; mkfifo ready
				mews mount m > ready & read _ < ready; trap 'kill $! || true; wait' EXIT; (cd m/$D; `+c.next+`); mews commit; wait`); got.code != exitDone {
				t.Fatal(got)
			}
			s.must(t, landed+"landed h; landed put.o; "+c.then)
		})
	}
}

func TestWhatLandsIsWhatTheRulesSayAtTheCommit(t *testing.T) {
	cluster := startForRuns(t)
	for name, runs := range ruleCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs.check(t, cluster.newShell(t))
		})
	}
	for script, refuses := range map[string]bool{
		"echo 1 > gen.o; : > .gitignore":                     true,
		"echo key > .env; echo .env >> .gitignore":           true,
		"echo 1 > gen.o; mews rm $D/.gitignore":              true,
		"echo /e/key >> .gitignore; : > d/key; mv d e":       true,
		": > d/key; mv d e":                                  false,
		"echo 1 > gen.o; : > h":                              false,
		"echo .env >> .gitignore; echo key > .env; : > h":    false,
		"mkdir build; : > build/.gitignore; rm build/.giti*": false,
	} {
		t.Run("mews is killed after "+script, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: "echo $MEWS_TXN > $T/txn; " + script + "; mews diff; cd /; kill -9 $PPID", code: -1}}.check(t, s)
			got := s.start(t, "sh", "-c", `mews commit --txn $(cat txn)`)
			if s.must(t, "true"); (got.code != exitDone) != refuses || refuses && !strings.Contains(got.stderr, "ignore rules") {
				t.Errorf("a refusal is wanted: %t, and got %s", refuses, got)
			}
		})
	}
}

func TestTheOwnersBitSaysWhetherAFileIsExecutable(t *testing.T) {
	t.Parallel()
	checkRuns(t, startForRuns(t), map[string]runCase{
		"taken away": {script: "chmod +x f; chmod u-x f", then: "test ! -x f"},
		"given":      {script: "chmod g+x f; chmod u+x f", then: "test -x f"},
		"written":    {script: "echo 2 > h; chmod 654 h; echo 3 >> h", then: "test ! -x h"},
	})
}
