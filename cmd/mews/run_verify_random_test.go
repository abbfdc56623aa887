package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

var (
	verifiedTasks = flag.Int("verified-tasks", 12, "how many random tasks to verify in each language")
	verifiedSeed  = flag.Uint64("verified-seed", 1, "what those tasks are drawn from")
)

// A language has a project of two units, a and b, which passes its command only if both are there and return 0.
type language struct {
	tool, setup, extension string
	unit                   string // a format of the unit's name and what it returns
	command                string
}

var languages = map[string]language{
	"make, by pattern": cWith(`$(patsubst %%.c,%%.o,$(wildcard *.c))`),
	"make, by name":    cWith(`main.o a.o b.o`),
	"Go": {
		"go", `echo 'module m' > go.mod; echo 'package main; func main() { if a()+b() != 0 { panic(1) } }' > main.go`,
		"go", `package main; func %s() int { return %s }`, "go build -buildvcs=false -o app.o . && ./app.o",
	},
	"Python": {"python3", ":", "py", `%s = %s`, python + `-c 'from a import a; from b import b; assert a + b == 0'`},
}

func cWith(objects string) language {
	return language{
		"cc", `printf 'app.o: ` + objects + `\n\tcc -o $@ $^\n' > Makefile; echo 'int a(void), b(void); int main(void) { return a() + b(); }' > main.c`,
		"c", `int %s(void) { return %s; }`, "make -s && ./app.o",
	}
}

// In an edit, $f is a unit's file, and v/$u$n is a version of it that was committed at the start. Each keeps the file's size.
var (
	rewrites = []string{
		"rm -f $f; cat v/$u$n > $f", "cat v/$u$n > new; mv new $f", "cp v/$u$n $T/old; touch -d 2001-01-01 $T/old; rm -f $f; cp -p $T/old $f",
		"ln -sf v/$u$n $f", "rm -f $f; mews put $D/$f < v/$u$n", "test -L $f || cat v/$u$n > $f",
	}
	removals = []string{"rm -f $f", "mews rm $D/$f || true", "mv $f aside || true"}
)

func (l language) edit(dice *rand.Rand) string {
	edits := rewrites
	if dice.IntN(4) == 0 {
		edits = removals
	}
	return fmt.Sprintf("u=%c n=%d; f=$u.%s; %s", 'a'+dice.IntN(2), dice.IntN(3)/2, l.extension, edits[dice.IntN(len(edits))])
}

// task draws a script and its verifying command. Other agents' edits come in it, and after a run of that command.
func (l language) task(dice *rand.Rand, number int) (script, verify string) {
	var steps []string
	for range 1 + dice.IntN(3) {
		steps = append(steps, []string{l.edit(dice), l.edit(dice), l.command + " || true", "theirs " + quote(l.edit(dice))}[dice.IntN(4)])
	}
	if steps = append(steps, fmt.Sprint("echo ", number, " > task")); dice.IntN(8) == 0 {
		steps = append(steps, "exit 3")
	}
	if verify = l.command; dice.IntN(4) == 0 {
		verify += fmt.Sprintf(" && { ! mkdir $T/once%d || sh -c %s; }", number, quote(prelude+layerPrelude+"theirs "+quote(l.edit(dice))))
	}
	return strings.Join(steps, "\n"), verify
}

func TestWhatPassedVerifyPassesOnACleanExport(t *testing.T) {
	cluster := startForRuns(t)
	for name, l := range languages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.NeedTools(t, l.tool)
			s, dice := cluster.newShell(t), rand.New(rand.NewPCG(*verifiedSeed, uint64(len(name))))
			layerCase{{script: l.setup + "; mkdir v; for u in a b; do for n in 0 1; do printf '" + l.unit + "\\n' $u $n > v/$u$n; done; done"}}.check(t, s)
			var story strings.Builder
			landed, refused := 0, 0
			mend := fmt.Sprintf("rm -f a.%[1]s b.%[1]s; cp v/a0 a.%[1]s; cp v/b0 b.%[1]s; %s || true", l.extension, l.command)
			for i := range *verifiedTasks {
				if i%2 == 0 { // or the tree would seldom be sound, and nor would the products that could hide it
					s.must(t, mend)
				}
				script, verify := l.task(dice, i)
				got := s.run(t, layerPrelude+script, "--verify", verify)
				if fmt.Fprintf(&story, "%s\n--verify %s\nexit code %d\n\n", script, verify, got.code); got.Outcome != "committed" {
					refused += strings.Count(got.stderr, `{"error":"nothing was committed, because`)
					continue
				}
				landed++
				if clean := s.start(t, "sh", "-ec", "rm -rf clean; mews export clean $D; cd clean; "+l.command); clean.code != exitDone {
					t.Fatalf("on a clean export: %s\nThe tasks so far:\n%s", clean, &story)
				}
			}
			if t.Logf("%d landed, and %d failed the verification", landed, refused); landed == 0 || refused == 0 {
				t.Errorf("that proves too little:\n%s", &story)
			}
		})
	}
}

// In these projects no time can show that a product is stale: its rule has no prerequisite, or it is made only if it is missing.
var timelessLanguages = map[string]language{
	"make, with a rule for each unit": {
		"cc", `printf 'app.o: main.o a.o b.o\n\tcc -o $@ $^\n-include a.mk b.mk\n' > Makefile; echo 'int a(void), b(void); int main(void) { return a() + b(); }' > main.c`,
		"mk", `%s.o: ; echo "int $*(void) { return %s; }" | cc -xc -c - -o $@`, "make -s && ./app.o",
	},
	"Go, generated": {
		"go", "echo 'made_*' >> .gitignore; " + languages["Go"].setup, "in", languages["Go"].unit,
		"{ test -e made_a.go || cp a.in made_a.go; } && { test -e made_b.go || cp b.in made_b.go; } && " + languages["Go"].command,
	},
	"Python, generated": {
		"python3", `echo 'made_*' >> .gitignore; echo 'for u in a b; do test -e made_$u.py || { test -e $u.in && cat $u.in | cat > made_$u.py; } || exit; done' > generate`,
		"in", `%s = %s`, "sh generate && " + python + `-c 'from made_a import a; from made_b import b; assert a + b == 0'`,
	},
}

var moreEdits = []string{
	"mv aside $f || true", "mews mv $D/$f $D/aside || true", "mv $f kept.o || true", "mv kept.o $f || true", "git checkout -q -- $f || true",
	"if test -e a.$e -a -e b.$e; then mv a.$e aside; mv b.$e a.$e; mv aside b.$e; fi",
}

// roughTask is a task with renames, and with each kind of retry. Other agents edit only before the first,
// since a task that has lost may reserve what it needs, and this one waits for them.
func (l language) roughTask(dice *rand.Rand, number int) (script string, flags []string) {
	edit := func() string {
		if dice.IntN(3) > 0 {
			return l.edit(dice)
		}
		return fmt.Sprintf("e=%s; f=%c.$e; %s", l.extension, 'a'+dice.IntN(2), moreEdits[dice.IntN(len(moreEdits))])
	}
	script, verify := l.task(dice, number)
	retried := fmt.Sprintf("theirs() { :; }; mkdir -p $T/once%d", number)
	steps := []string{fmt.Sprintf("mkdir $T/first%d || { %s; }", number, retried)}
	for range 1 + dice.IntN(3) {
		theirs, build := "theirs "+quote(edit()), "{ "+l.command+"; } || true"
		steps = append(steps, []string{edit(), build, theirs, build + "; " + theirs, build + "; " + theirs + "; mews retry --show; " + retried}[dice.IntN(5)])
	}
	if dice.IntN(2) == 0 {
		script = fmt.Sprint("echo ", number, " > task")
	}
	flags = []string{"--verify", verify, "--retries", fmt.Sprint(dice.IntN(2))}
	if dice.IntN(3) == 0 {
		flags = append(flags, "--follow")
	}
	return strings.Join(append(steps, script), "\n"), flags
}

// Here each task that mends the tree must land too, whatever the tasks before it have left in the layer.
func TestWhatPassedVerifyAfterRoughTasksPassesOnACleanExport(t *testing.T) {
	cluster, all := startForRuns(t), maps.Clone(languages)
	maps.Copy(all, timelessLanguages)
	for name, l := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.NeedTools(t, l.tool)
			s, dice := cluster.newShell(t), rand.New(rand.NewPCG(*verifiedSeed, uint64(len(name))))
			layerCase{{script: l.setup + "; mkdir v; for u in a b; do for n in 0 1; do printf '" + l.unit + "\\n' $u $n > v/$u$n; done; done"}}.check(t, s)
			var story strings.Builder
			ends := map[string]int{}
			for i := range *verifiedTasks / 2 {
				mend := fmt.Sprintf("rm -f a.%[1]s b.%[1]s; cp v/a0 a.%[1]s; cp v/b0 b.%[1]s; echo %d > mended", l.extension, i)
				if got := s.run(t, mend, "--verify", l.command); got.Outcome != "committed" {
					t.Fatalf("a sound tree has not landed: %s\nThe tasks so far:\n%s", got, &story)
				}
				script, flags := l.roughTask(dice, i)
				got := s.run(t, layerPrelude+script, flags...)
				fmt.Fprintf(&story, "%s\n%q\nexit code %d\n\n", script, flags, got.code)
				if ends[fmt.Sprint("exit code ", got.code)]++; got.Outcome != "committed" {
					continue
				} else if clean := s.start(t, "sh", "-ec", "rm -rf clean; mews export clean $D; cd clean; "+l.command); clean.code != exitDone {
					t.Fatalf("on a clean export: %s\nThe tasks so far:\n%s", clean, &story)
				}
			}
			t.Log(ends)
		})
	}
}
