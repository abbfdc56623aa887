package main

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Each file begins with a line that names it and its version, which a rival raises at random. The task then gives up what was set
// aside, and removes any copy of the old version that it had made. No git command may put one back in the file's place.
// Under another name one may come back, as from a stash, only if the task had it beside the file itself, and so as a copy and not a
// rename. Even then, the command may not take away the last copy of the new version.
func TestGitBringsBackNoOldVersion(t *testing.T) {
	const perRound = 60
	const helpers = `set +e; for f in a b c; do echo "$f 0" > $T/$f; done
		old() { for f; do [ -f $f ] && read name n < $f && ! grep -qx "$name $n" $T/$name && echo $f; done; }
		raise() { read _ n < $T/$1; echo "$1 $((n + 1))" > $T/$1; meanwhile "cp $T/$1 $1"; mews retry --show; for f in a b c x y; do mews drop $D/$f; done; rm -f $(old x y); }
		held() { for f in a b c x y; do [ -n "$(old $f)" ] || head -n 1 $f; done; }
		ousted() { for f in $(old x y); do echo "$stale" | grep -qx $f || { read name n < $f; ! grep -qx "$name $n" $T/copied || { grep -qxf $T/$name $T/held && ! held | grep -qxf $T/$name; } && echo $f; }; done; }
		try() { held > $T/held; stale=$(old x y); git "$@"; held | sort | uniq -d >> $T/copied; bad=$(old a b c; ousted); [ -z "$bad" ] || { echo "git $* brought back $bad" >&3; exit 9; }; }
		exec 3>&2 > /dev/null 2>&1
	`
	steps := []string{
		"raise THEIRS", "raise THEIRS", "sed -i '$a mine' ANY", "mv ANY MINE", "rm ANY", "try mv ANY MINE", "try rm -f ANY", "try add -A", "try add ANY",
		"try commit -m mine", "try commit -am mine", "try stash", "try stash -u", "try stash -k", "try stash pop", "try stash pop --index", "try stash apply 1", "try checkout stash -- .",
		"try checkout -- .", "try checkout HEAD -- .", "try checkout HEAD~ -- .", "try reset --hard", "try reset --hard HEAD~", "try reset HEAD~", "try restore -s HEAD~2 .",
	}
	words := map[string][]string{"THEIRS": {"a", "b", "c"}, "MINE": {"x", "y"}, "ANY": {"a", "b", "c", "x", "y"}}
	cluster := startForGit(t)
	for round := range (*gitInvocations + perRound - 1) / perRound {
		seed := *gitSeed + uint64(round)
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random, script, shell := rand.New(rand.NewPCG(seed, 1)), "", cluster.newShell(t)
			for range perRound {
				script += expandRandomly(random, words, steps[random.IntN(len(steps))]) + "\n"
			}
			shell.must(t, `rm -r *; for f in a b c; do echo "$f 0" > $f; done`)
			if got := shell.run(t, helpers+script+"exit 7", "--follow"); got.code != 7 {
				t.Fatalf("%s\n%s", script, got)
			}
		})
	}
}
