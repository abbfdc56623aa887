package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"
)

// rivalHelpers are for the tests below.
const rivalHelpers = `set +e; for f in a b c; do echo "$f 0" > $T/$f; done
		old() { for f; do [ -f $f ] && read name n < $f && ! grep -qx "$name $n" $T/$name && echo $f; done; }
		raise() { read _ n < $T/$1; echo "$1 $((n + 1))" > $T/$1; meanwhile "cp $T/$1 $1"; mews retry --show; for f in a b c x y; do mews drop $D/$f; done; rm -f $(old x y); }
		held() { for f in a b c x y; do [ -n "$(old $f)" ] || head -n 1 $f; done; }
		ousted() { for f in $(old x y); do echo "$stale" | grep -qx $f || { read name n < $f; ! grep -qx "$name $n" $T/copied || { grep -qxf $T/$name $T/held && ! held | grep -qxf $T/$name; } && echo $f; }; done; }
		try() { held > $T/held; stale=$(old x y); git "$@"; held | sort | uniq -d >> $T/copied; bad=$(old a b c; ousted); [ -z "$bad" ] || { echo "git $* brought back $bad" >&3; exit 9; }; }
		exec 3>&2 > /dev/null 2>&1
	`

// Each file begins with a line that names it and its version, which a rival raises at random. The task then gives up what was set
// aside, and removes any copy of the old version that it had made. No git command may put one back in the file's place.
// Under another name one may come back, as from a stash, only if the task had it beside the file itself, and so as a copy and not a
// rename. Even then, the command may not take away the last copy of the new version.
func TestGitBringsBackNoOldVersion(t *testing.T) {
	steps := []string{
		"raise THEIRS", "raise THEIRS", "sed -i '$a mine' ANY", "mv ANY MINE", "rm ANY", "try mv ANY MINE", "try rm -f ANY", "try add -A", "try add ANY",
		"try commit -m mine", "try commit -am mine", "try stash", "try stash -u", "try stash -k", "try stash pop", "try stash pop --index", "try stash apply 1", "try checkout stash -- .",
		"try checkout -- .", "try checkout HEAD -- .", "try checkout HEAD~ -- .", "try reset --hard", "try reset --hard HEAD~", "try reset HEAD~", "try restore -s HEAD~2 .",
	}
	playAmongRivals(t, 60, rivalHelpers, steps)
}

// ledgerHelpers check each command of the next two tests.
const ledgerHelpers = rivalHelpers + `: > $T/ledger; : > $T/copied; count=0
		mine() { grep -ao 'mine-[0-9]*$' | sort -u; }
		added() { grep -a '^+'; }
		edit() { count=$((count + 1)); [ -f $1 ] && sed -i "\$a mine-$count" $1; }
		note() { count=$((count + 1)); echo mine-$count >> log; }
		fresh() { count=$((count + 1)); echo mine-$count > n$1; }
		stashed() { git stash list --format=%gd | while read -r s; do git stash show -p --include-untracked $s; git show --format= $s^2; done | added; }
		reach() { git log -p --format= origin/main..HEAD | added; stashed; }
		fail() { echo "$*" >&3; exit 9; }
		audit() { git update-index -q --refresh; reach > $T/reach; mews diff > $T/diff; mine < $T/reach >> $T/ledger
			lost=$({ cat $T/reach; added < $T/diff; git diff --cached -- . ':!log' | added; tar -xOf $MEWS_HOME/unlanded/*.tar; } | mine | grep -vxFf - $T/ledger)
			[ -z "$lost" ] || fail "after $*, these are nowhere: $lost"; ! grep -a '^-theirs' $T/diff || fail "$* undid an append"; }
		run() { try "$@"; audit git "$@"; }
		pop() { git stash show -p --include-untracked | added | mine > $T/popped; git stash show -p stash^2 | mine >> $T/popped; try stash pop "$@"
			mews diff | added | mine | grep -xFf $T/popped > $T/back; grep -vxFf $T/back $T/ledger > $T/rest; mv $T/rest $T/ledger; audit git stash pop; }
		catchup() { mews grep -l nothing-has-this; mews check || { mews retry --show; for f in a b c x y log; do mews drop $D/$f; done; }; }
		append() { meanwhile 'echo theirs >> log'; catchup; }
		revert() { meanwhile "echo $1 wrong > $1"; meanwhile "cp $T/$1 $1"; catchup; }
		watch() { git ls-files > $T/tracked; "$@"; ! git ls-files -o --exclude-standard | grep -xFf $T/tracked || fail "$* made a tracked file untracked"; }
	`

// Each line that the task writes is unique. Once it has been committed or stashed, it must always be in the work tree, in git's reach
// or in the archive, unless its stash has been popped and it is ordinary work again. No rival may make a tracked file untracked,
// and no git command may take away a line that a rival has appended, or bring back what a rival has taken back.
func TestGitLosesNothingAmongRivals(t *testing.T) {
	playAmongRivals(t, 60, ledgerHelpers, []string{
		"raise THEIRS", "watch raise THEIRS", "append", "watch append", "revert THEIRS", "revert THEIRS; run checkout HEAD~ -- .",
		"edit ANY", "edit ANY", "note", "note", "fresh NEW", "mv ANY MINE", "rm ANY", "run mv ANY MINE", "run mv THEIRS MINE; run add -A; run commit -m mine", "run rm -f ANY",
		"run add -A", "run add -A; run commit -m mine", "run commit -am mine", "run commit --amend -am mine", "run clean -fd",
		"run stash", "run stash -u", "run stash -k", "pop", "pop --index", "run stash drop", "run checkout stash -- .",
		"run checkout -- .", "run checkout HEAD~ -- .", "run reset --hard", "run reset --hard HEAD~", "run reset HEAD~", "run reset --soft HEAD~", "run restore -s HEAD~2 .",
	})
}

// The same holds for a task that commits all that it does, so that most of the rivals' changes meet its commits.
func TestGitLosesNoCommitAmongRivals(t *testing.T) {
	const commit = "; run add -A; run commit -m mine"
	playAmongRivals(t, 30, ledgerHelpers, []string{
		"fresh NEW" + commit, "edit ANY" + commit, "note" + commit, "note" + commit, "fresh NEW; run mv THEIRS MINE" + commit, "fresh NEW; rm THEIRS" + commit,
		"watch raise THEIRS", "watch raise THEIRS", "watch raise THEIRS", "watch append", "watch append; run reset --hard", "watch revert THEIRS; run checkout origin/main~ -- .",
		"run checkout origin/main -- THEIRS", "run clean -fd", "run reset --hard", "run reset --hard HEAD~",
	})
}

var playedGit = regexp.MustCompile(`(?m)(^|; )(try|run|pop)\b`)

func playAmongRivals(t *testing.T, perRound int, helpers string, steps []string) {
	words := map[string][]string{"THEIRS": {"a", "b", "c"}, "MINE": {"x", "y"}, "ANY": {"a", "b", "c", "x", "y"}, "NEW": {"1", "2"}}
	cluster := startForGit(t)
	for round := range (*gitInvocations + perRound - 1) / perRound {
		seed := *gitSeed + uint64(round)
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random, script, shell := rand.New(rand.NewPCG(seed, 1)), "", cluster.newShell(t)
			for range perRound {
				script += expandRandomly(random, words, steps[random.IntN(len(steps))]) + "\n"
			}
			t.Logf("%d git commands, besides those that check them", len(playedGit.FindAllString(script, -1)))
			shell.must(t, `rm -r *; for f in a b c; do echo "$f 0" > $f; done`)
			if got := shell.run(t, helpers+script+"exit 7", "--follow"); got.code != 7 {
				t.Fatalf("%s\n%s", script, got)
			}
		})
	}
}
