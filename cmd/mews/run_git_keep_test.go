package main

import (
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// keepHelpers adds "kept TEXT", which wants that line in the archive, "news", after which a following task has caught up,
// and "imports DIR", which commits there a repository whose one commit is called Imported.
const keepHelpers = `
kept() { tar -xOf $MEWS_HOME/unlanded/*.tar | grep -qx -e "$1" || { echo "$1 is not in the archive"; exit 9; } >&2; }
news() { mews grep -l nothing-has-this || true; }
imports() { (cd $T; git init -q source; cd source; mkdir -p sub; echo 1 > a; echo 2 > sub/b; git add .
	git -c user.name=a -c user.email=a@example.com commit -qm Imported; MEWS_TXN= mews import . $D/$1); }
`

func checkGitRuns(t *testing.T, cases map[string]runCase) {
	t.Parallel()
	helped := map[string]runCase{}
	for name, c := range cases {
		for _, script := range []*string{&c.given, &c.script, &c.then} {
			if *script != "" {
				*script = gitHelpers + keepHelpers + *script
			}
		}
		helped[name] = c
	}
	checkRuns(t, startForGit(t), helped)
}

func TestARetryLeavesOtherFilesInTheTasksCommits(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"new and renamed ones": {
			script: `git mv f h; git mv board plank; echo new > n; git add -A; git commit -qm mine; echo more >> n; theirs 'echo theirs > f'
				git mv f h; git commit -qm again; prints ' M n' git status -s; prints '' git clean -fd`,
			then: "holds h theirs; holds plank one two; holds n new more",
		},
		"one that is just like the changed file": {
			script: `git mv f h; git mv g i; git commit -qm mine; theirs 'echo theirs > f'; git mv f h; echo more >> i; prints '' git clean -fd`,
			then:   "holds h theirs; holds i 1 more",
		},
		"the rest of a directory": {
			script: `git mv d e; git commit -qm mine; theirs 'echo theirs > d/a'; git mv d e; git commit -qm again; prints '' git status -s; prints '' git clean -fd`,
			then:   "holds e/a theirs; holds e/b 1; holds e/sub/c 1",
		},
		"but a copy of the old version does not come back": {
			script: `cp board h; git add h; git rm -q board; git commit -qm mine; theirs 'echo theirs > board'; git status
				mv board h; git checkout -- h; git checkout HEAD -- h; prints '' git clean -fd; kept two`,
			then: "holds h theirs",
		},
		"nor from a stash that holds half of the rename": {
			script: `mv board h; git commit -qam gone; git stash -qu; git stash pop -q; git stash -qu; theirs 'echo theirs > board'; mv board h; git commit -qam again; mv h i
				fails 'another commit has changed' git stash pop`,
			then: "holds i theirs; test ! -e h",
		},
		"nor from the stash that rescues it": {
			script: `git mv board h; git commit -qam moved; git mv h i; theirs 'echo theirs > board'; git status 2>&1 | grep 'now in stash'
				fails 'another commit has changed' git stash pop; git stash show -p | grep -x +two; mv board i`,
			then: "holds i theirs; test ! -e h",
		},
		"a file that only resembles it keeps its commits": {
			given: "seq 100 130 > old",
			script: `cp old n; git add n; git rm -q old; git commit -qm mine; theirs 'echo theirs >> old'; git rm -q old; git commit -qm again
				echo trial >> n; prints ' M n' git status -s; git checkout -- n; refused grep trial n; echo theirs >> n; fails 'could undo' git checkout -- n`,
			then: "grep -x theirs n",
		},
		"nor one that is renamed again": {
			script: `git mv f h; git stash -q; git stash pop -q; git commit -qam mine; theirs 'echo theirs > f'; git mv h i; mv f i; git rm -q f; git checkout -- i`,
			then:   "holds i theirs",
		},
		"nor a renamed file that was rewritten": {
			script: `git mv f h; echo mine > h; git commit -qam mine; theirs 'echo theirs > f'; mv f h; echo again >> h; git checkout -- h; kept mine`,
			then:   "holds h theirs again",
		},
	})
}

// Nothing tells this new file from a copy of the removed one. So where an edit may have brought the other's change into it,
// git shows that edit, and neither takes it back nor pretends to have.
func TestGitCheckoutTakesBackAnEditToAFileThatResemblesAnother(t *testing.T) {
	cases := map[string]runCase{}
	add := func(name, theirs, script, then string) {
		cases[name] = runCase{
			given: "(seq 100 130; echo old) > old",
			script: `(seq 100 130; echo new) > n; git add n; git rm -q old; git commit -qm mine; theirs '` + theirs + `'
				git rm -q --ignore-unmatch old; git commit -qm again --allow-empty; ` + script,
			then: then,
		}
	}
	const same, isShown, takenBack = "echo trial >> old", "echo trial >> n; git diff | grep -x +trial; ", "git checkout -- n; prints '' git status -s"
	add("the other added only a blank line", "echo >> old", isShown+takenBack, "refused grep trial n")
	add("the other changed only the mode", "chmod +x old", isShown+takenBack, "refused grep trial n")
	add("the other removed it too", "rm old", "mews drop $D/old; sed -i /100/d n; "+takenBack, "grep -x 100 n")
	add("the other added the same line", same, isShown+`for how in 'checkout -- n' 'restore .' 'reset --hard' stash; do fails 'could undo' git $how; done
		git show HEAD:n > n; echo more >> n; `+takenBack, "refused grep trial n")
	add("the same blank line", "echo >> old", "echo >> n; fails 'could undo' git checkout -- n", "grep -x '' n")
	add("the same mode", "chmod +x old", "chmod +x n; fails 'could undo' git checkout -- n", "test -x n")
	add("once it is committed", same, isShown+"git commit -qam more; echo more >> n; "+takenBack+"; fails 'could undo' git reset --hard HEAD~", "grep -x trial n")
	add("renamed after the edit", same, isShown+"git mv n m; fails 'could undo' git checkout -- m", "grep -x trial m")
	add("renamed before it", same, "git mv n m; echo trial >> m; fails 'could undo' git checkout -- m", "grep -x trial m")
	checkGitRuns(t, cases)
}

func TestTheTasksCommitsKeepWhatMeetsNoConflict(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"an append": {
			flags: "--follow", script: `echo mine >> log; git commit -qam mine; meanwhile 'echo theirs >> log'; news; prints '' git status -s; git reset -q --hard`,
			then: "holds log 1 theirs mine",
		},
		"and no more than was committed": {
			flags: "--follow", script: `echo mine >> log; git commit -qam mine; echo trial >> log; meanwhile 'echo theirs >> log'; news; git checkout .`,
			then: "holds log 1 theirs mine",
		},
		"a swap": {
			flags: "--follow",
			script: `mews swap $D/board one mine; git commit -qam mine; mews swap $D/board mine trial; meanwhile 'mews swap $D/board two theirs'; news
				git reset -q --hard`,
			then: "holds board mine theirs",
		},
		"what cannot be carried over is in the archive": {
			script: `echo fix > f; git commit -qam fix; echo 1 > f; theirs 'echo theirs > f'; git status; kept fix; echo other > f`, says: "earlier-1/f",
		},
		"unless it has been made again": {
			script: `sed -i s/two/mine/ board; git commit -qam mine; theirs 'sed -i s/one/theirs/ board'; git status; sed -i s/two/mine/ board; git commit -qam again
				prints '' ls $MEWS_HOME/unlanded`,
		},
	})
}

func TestGitDoesNotUndoAnothersRevert(t *testing.T) {
	checkGitRuns(t, map[string]runCase{
		"of an edit or a new file": {
			given: "echo 2 > g", flags: "--follow",
			script: `meanwhile 'echo broken > f; : > leaked'; meanwhile 'echo 1 > f; rm leaked'; news
				for p in f leaked .; do fails 'would undo' git checkout HEAD~ -- $p; done; fails 'would undo' git restore -s HEAD~ f
				git checkout HEAD~3 -- g`,
			then: "holds f 1; test ! -e leaked; holds g 1",
		},
	})
}

func TestGitPutsNoNewFileInThePlaceOfAnothers(t *testing.T) {
	cases := map[string]runCase{}
	for mine, theirs := range map[string]struct{ script, file string }{"d/new": {"rm -r d; echo theirs > d", "d"}, "n": {"mkdir n; echo theirs > n/x", "n/x"}} {
		rival, file := "; theirs '"+theirs.script+"'; mews drop $D/"+mine+" || true; ", theirs.file
		for name, script := range map[string]string{
			"a commit": "git commit -qm mine" + rival + "echo trial >> " + file + "; git reset -q --hard; git checkout HEAD -- .; prints '' git status -s",
			"a stash":  "git stash -q" + rival + "fails 'another commit has changed' git checkout stash -- " + mine + "; fails 'another commit has changed' git stash pop",
			"a dropped commit": "git commit -qm mine; id=$(git rev-parse HEAD); git reset -q --hard HEAD~" + rival +
				"fails 'has changed' git reset --hard $id; fails 'has changed' git checkout $id -- " + mine,
		} {
			cases[name+" with "+mine] = runCase{script: "echo mine > " + mine + "; git add -A; " + script + "; kept mine; echo 2 > f", then: "holds " + file + " theirs"}
		}
	}
	cases["but the task's own swaps come back"] = runCase{
		script: `rm -r d f; rmdir empty; mkdir f; for p in d f/n empty; do echo mine > $p; done; git add -A; git stash -q; git stash pop -q; git commit -qam swapped
			id=$(git rev-parse HEAD); git reset -q --hard HEAD~; git reset -q --hard $id; echo more > f/m; git add -A; git stash -q; git stash pop -q; prints 'A  f/m' git status -s`,
		then: "holds d mine; holds f/n mine; holds empty mine",
	}
	checkGitRuns(t, cases)
}

func TestGitMovesAndRemovesALinkThatLeadsOut(t *testing.T) {
	cases := map[string]runCase{}
	for script, link := range map[string]string{
		"git mv d e":                              "e/out",
		"git rm -qr d; git reset -q --hard":       "d/out",
		"mv d e; git stash -qu; git stash pop -q": "e/out",
	} {
		cases[script] = runCase{given: "ln -s /etc/passwd d/out", script: script + "; refused cat " + link + "; echo 2 > f", then: "test -L " + link}
	}
	checkGitRuns(t, cases)
}

func TestAnImportedHistoryComesBackWithItsDirectory(t *testing.T) {
	cases := map[string]runCase{}
	for script, dir := range map[string]string{
		"echo '*.bak' > .gitignore; mv lib x.bak; mv x.bak lib":                "lib",
		"git mv lib lib2; git reset -q --hard":                                 "lib",
		"git mv lib lib2; git stash -q; git stash pop -q":                      "lib2",
		"rm -r lib; git checkout -- lib; rm -r lib; git checkout -- lib":       "lib",
		"git mv lib d; git commit -qm moved; rm -r d; git checkout .":          "d/lib",
		"echo '.mews*' > .gitignore; git rm -qr lib; git restore -SW lib":      "lib",
		"rm -r lib; mkdir -p lib/sub; : > lib/a; : > lib/sub/b; git restore .": "lib",
		"git mv lib lib2; mkdir lib; : > lib/n; git reset -q --hard":           "lib",
		"mv lib lib2; git stash -qu; git stash pop -q; git add -A; git stash":  "lib",
	} {
		cases[script] = runCase{
			given: "imports lib", script: script + "; echo 2 > g; prints ./" + dir + " find . -name 'lib*'",
			then: "git log --format=%s | grep -x Imported; mews stat $D/" + dir + "/.mews-history-7c1f9a4e52d8b360; holds " + dir + "/sub/b 2",
		}
	}
	checkGitRuns(t, cases)
}

func TestAnImportedHistoryIsHiddenInAnIgnoredDirectory(t *testing.T) {
	const moved = "echo '*.bak' > .gitignore; mv lib lib.bak; "
	checkGitRuns(t, map[string]runCase{
		"no listing shows it":            {given: "imports lib", script: moved + "prints '' find lib.bak -name '.mews*'; rm -r lib.bak"},
		"and it goes with the directory": {given: "imports lib", script: moved + "mkdir lib; mv lib.bak/* lib; rmdir lib.bak", then: "holds lib/sub/b 2; test ! -e lib.bak"},
	})
}

func TestATrackedFileLandsWhateverTheIgnoreRulesSay(t *testing.T) {
	const locked = `meanwhile 'echo 1 > d/x.lock; mkdir d/out; echo 1 > d/out/x'; meanwhile "printf '*.lock\nout\n' > .gitignore"`
	checkGitRuns(t, map[string]runCase{
		"from a stash": {
			given: locked, script: "git mv d e; git stash -q; git stash pop -q; git add -A; git commit -qm moved; prints '' git status -s; : > e/out/y; : > e/y.lock",
			then: "mews stat $D/e/x.lock; mews stat $D/e/out/x; refused mews stat $D/e/out/y; refused mews stat $D/e/y.lock",
		},
		"even if its move is then unstaged": {
			given: locked, script: "git mv d e; git stash -q; git stash pop -q; git reset -q", then: "mews stat $D/e/x.lock; mews stat $D/e/out/x",
		},
		"from one of the task's commits": {
			given: locked, script: "git mv d e; git commit -qm moved; rm -r e; mkdir -p e/out; : > e/out/y; git reset -q --hard; prints '' git status -s",
			then: "mews stat $D/e/x.lock; mews stat $D/e/out/x; refused mews stat $D/e/out/y",
		},
		"from an older commit": {given: locked + "; meanwhile 'rm d/x.lock'", script: "git checkout HEAD~ -- d/x.lock", then: "mews stat $D/d/x.lock"},
		"or added while its rule was lifted": {
			given:  locked,
			script: "mkdir out; echo 1 | tee n.lock m.lock out/x > out/y; : > .gitignore; git add n.lock out/x; git checkout -q .gitignore; git commit -qm added; prints '' git status -s",
			then:   "holds n.lock 1; holds out/x 1; refused mews stat $D/m.lock; refused mews stat $D/out/y",
		},
		"or made again by another program": {
			script: "mkdir out; echo 1 | tee n.lock > out/x; git add -A; printf '*.lock\nout\n' > .gitignore; rm -r n.lock out; mkdir out; echo 2 | tee n.lock out/x > out/y",
			then:   "mews cat $D/n.lock | grep -x 2; mews cat $D/out/x | grep -x 2; refused mews stat $D/out/y",
		},
	})
}

func TestGitMovesADirectoryThatWasMadeWhileIgnored(t *testing.T) {
	const given, made = "echo out > .gitignore", "mkdir out; echo 1 > out/x; : > .gitignore; git add out/x; "
	const moved = "holds new/x 1; refused mews stat $D/out"
	checkGitRuns(t, map[string]runCase{
		"with its rule lifted": {given: given, script: made + "git mv out new", then: moved},
		"or put back":          {given: given, script: made + "git checkout -q .gitignore; git mv out new", then: moved},
		"and a file into it":   {given: given, script: made + "git mv f out", then: "holds out/x 1; mews stat $D/out/f; refused mews stat $D/f"},
	})
}

func TestAnIgnoredFileStaysLocalAtANameThatATrackedOneOnceHad(t *testing.T) {
	t.Parallel()
	got := startForGit(t).newShell(t).start(t, "sh", "-ec", `echo 1 | mews put $D/a
		mews run -C $D -- sh -ec 'mv a m.key; git add -A; git rm -qf m.key; echo m.key > .gitignore; echo secret > m.key'; mews cat $D/m.key | grep secret`)
	knownbug.Expect(t, "an-ignored-file-lands-at-a-name-that-a-tracked-one-once-had", breachIf(got, "it has landed"), "has landed")
}

func TestAMovedFileThatOnlyMewsIgnoresLandsFromAStash(t *testing.T) {
	t.Parallel()
	got := startForGit(t).newShell(t).start(t, "sh", "-ec", `echo 1 | mews put $D/d/k.gen; echo '*.gen' | mews put $D/.mewsignore
		mews run -C $D -- sh -ec 'mv d z; git stash -qu; git stash pop -q; test -e z/k.gen'; ! mews stat $D/z/k.gen`)
	knownbug.Expect(t, "a-stash-drops-a-moved-file-that-only-mews-ignores", breachIf(got, "it has not landed"), "not landed")
}

func TestGitReliesOnTheAbsenceOfAFileThatWasAppendedTo(t *testing.T) {
	appends := func(to, git string) string {
		return "echo mine >> " + to + "; " + git + "; meanwhile 'echo theirs >> " + to + "'"
	}
	cases := map[string]runCase{
		"but not if it is elsewhere": {script: appends("n", "git restore d"), then: "holds n theirs mine"},
		"nor to add and commit it":   {script: appends("n", "git add -A; git commit -qm mine"), then: "holds n theirs mine"},
		"nor on a file of the tree":  {given: "echo 1 > log", script: appends("log", "git restore d"), then: "holds log 1 theirs mine"},
		"nor to unstage it":          {script: appends("n", "git reset -q"), then: "holds n theirs mine"},
	}
	for _, git := range []string{"git restore d", "git checkout -q -- d", "git reset -q --hard", "echo 2 > f; git stash -q"} {
		cases[git] = runCase{script: appends("d/n", git), code: exitConflict, says: "d/n"}
	}
	checkGitRuns(t, cases)
}

func TestAnIgnoredFileThatGitNoLongerTracksStaysLocal(t *testing.T) {
	cases := map[string]runCase{}
	for _, script := range []string{
		"git checkout HEAD~ -- .env; git reset -q", "git checkout HEAD~ -- .env; git reset -q --hard", "git restore -s HEAD~ .env",
		"git checkout HEAD~ -- .env; git stash -q; git stash pop -q; git rm -q --cached .env",
	} {
		cases[script] = runCase{
			given:  "meanwhile 'echo sample > .env'; meanwhile 'rm .env; echo .env > .gitignore'",
			script: script + "; echo secret > .env; prints '' git status -s; echo 2 > f", then: "holds f 2; refused mews stat $D/.env",
		}
	}
	cases["nor at a name that a stash has had"] = runCase{
		script: "mv f .env; git stash -qu; echo .env > .gitignore; echo secret > .env", then: "refused mews stat $D/.env",
	}
	cases["nor is it published by a path that goes through it"] = runCase{
		given:  "echo .env > .gitignore",
		script: `echo secret > .env; printf '%s\n' '--- /dev/null' '+++ b/.env/x' '@@ -0,0 +1 @@' +x | git apply --cached; echo 2 > f`,
		then:   "holds f 2; refused mews stat $D/.env",
	}
	checkGitRuns(t, cases)
}

func TestWorkThatGitHasHeldCanBeHadBack(t *testing.T) {
	const dropped = "echo mine > f; echo new > n; git add -A; git commit -qm Mine; id=$(git rev-parse --short HEAD); git reset -q --hard HEAD~; "
	checkGitRuns(t, map[string]runCase{
		"a commit, by its ID": {
			script: dropped + `prints mine git show $id:f; git show $id | grep -x +new; git diff $id | grep -x -e -new; git checkout $id -- n; holds n new
				git reset -q --hard $id; prints Mine git log -1 --format=%s; prints '' ls $MEWS_HOME/unlanded`,
			then: "holds f mine; holds n new",
		},
		"but not over another's change": {
			script: dropped + `theirs 'echo theirs > f'; fails 'has changed' git reset --hard $id; fails 'has changed' git checkout $id -- f; holds f theirs; kept mine; mews drop $D/f`,
		},
		"even if the index has it still": {script: "echo mine > f; git commit -qam Mine; echo other > f; git reset --soft HEAD~; kept mine"},
		"or from the archive":            {script: dropped + "kept mine; kept new", says: "dropped"},
		"a stash":                        {script: "echo mine > f; git stash -q; id=$(git rev-parse stash); git stash drop; kept mine; git stash apply $id", then: "holds f mine"},
		"one that was applied before it was dropped": {
			script: "echo mine > f; git stash -q; git stash apply -q; git stash drop; prints '' ls $MEWS_HOME/unlanded; git reset -q --hard; kept mine", says: "dropped",
		},
		"a commit that an older version has displaced": {
			given: "echo 2 > f", script: "echo fix > f; git commit -qam Fix; git checkout HEAD~2 -- f; kept fix", says: `not in the work tree: ["f"]`,
		},
		"a mode that only git has": {script: "echo 1 > n; git add --chmod=+x n; git commit -qm Mine", says: `not in the work tree: ["n"]`},
		"and ordinary work leaves nothing behind": {
			script: `echo a >> f; git commit -qam one; echo b >> f; git commit -qa --amend -m two; git reset -q HEAD~; git commit -qam three; git checkout HEAD~ -- f
				git checkout HEAD -- f; echo c > f; chmod +x f; git stash -q; git stash pop -q; echo d > f; git add f; prints '' ls $MEWS_HOME/unlanded`,
		},
	})
}
