package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// In this project, each d/NAME.c is copied to d/NAME.o, and all.o is made of those. It is broken if all.o lacks "good".
const (
	project   = `echo good > d/x.c; echo other > d/y.c; printf '%%.o: %%.c\n\tcp $< $@\n.DEFAULT_GOAL = all.o\n' > Makefile; `
	byPattern = project + `printf 'all.o: $(patsubst %%.c,%%.o,$(wildcard d/*.c))\n\tcat $^ > $@\n' >> Makefile; `
	byName    = project + `printf 'all.o: d/x.o d/y.o\n\tcat $^ > $@\n' >> Makefile; `
	// spoilsOnce has another agent change f during the first verification.
	spoilsOnce = "{ ! mkdir $T/once || echo bad | MEWS_TXN= mews put $D/f; }"
	makeCheck  = "make && grep -q good all.o"
	// python leaves its compiled files beside the sources, whatever this machine's settings.
	python = "env -u PYTHONDONTWRITEBYTECODE -u PYTHONPYCACHEPREFIX python3 -S "
)

// A verifyCase is a task that breaks the tree, in a way that the products of the runs before it would hide.
type verifyCase struct {
	before          layerCase
	script, command string
}

var builtByPattern, builtByName = layerCase{{script: byPattern + "make"}}, layerCase{{script: byName + "make"}}

var brokenTrees = map[string]verifyCase{
	"a source is made, built and removed": {layerCase{{script: byPattern + "rm d/x.c"}}, "echo good > d/z.c; make; rm d/z.c", makeCheck},
	"a command removes one":               {builtByPattern, "cat d/y.c; mews rm $D/d/x.c", makeCheck},
	"another agent does":                  {builtByPattern, "cat d/y.c; theirs 'rm d/x.c'; mews advance", makeCheck},
	"its object is named":                 {builtByName, "rm d/x.c", makeCheck},
	"and was built by this task":          {layerCase{{script: byName}}, "make; rm d/x.c", makeCheck},
	"and an earlier task removed it":      {append(builtByName, runCase{script: "theirs 'rm d/x.c'"}), ":", makeCheck},
	"and another removes it meanwhile": {
		builtByName, ":", `! mkdir $T/once || MEWS_TXN= mews rm $D/d/x.c; mews advance; ` + makeCheck,
	},
	"and its object came through a pipe": {
		layerCase{{script: byName + `sed -i 's/cp $< $@/cat $< | tr a b > $@.tmp.o; mv $@.tmp.o $@/' Makefile; make`}}, "rm d/x.c", makeCheck,
	},
	"a source is replaced, with an old time": {builtByName, "echo bad > $T/x.c; touch -d 2001-01-01 $T/x.c; cp -p $T/x.c d/x.c", makeCheck},
	"or by a rename":                         {layerCase{{script: byName + "echo bad > bad; make"}}, "mv bad d/x.c", makeCheck},
	"a link leads to another": {
		layerCase{{script: byName + "mv d/x.c good; echo bad > bad; ln -s ../good d/x.c; make"}}, "ln -sf ../bad d/x.c", makeCheck,
	},
	"a rule changes, and nothing depends on the Makefile": {builtByName, `sed -i 's/cp $< $@/tr g b < $< > $@/' Makefile`, makeCheck},
	"a rule has gone": {
		layerCase{{script: `printf 'all.o: table.o\n\tcp $< $@\ntable.o: f\n\tcp $< $@\n' > Makefile; make`}}, "sed -i '3,$d' Makefile", "make",
	},
	"a source of another name has gone": {
		layerCase{{script: `printf 'all.o: table.o\n\tcp $< $@\ntable.o: $(wildcard d/a)\n\tcp d/a $@\n' > Makefile; make`}}, "rm d/a", "make",
	},
	"the command builds nothing":         {builtByName, "echo bad > d/x.c", "grep -q good all.o"},
	"nor after another's edit":           {builtByName, "theirs 'echo bad > d/x.c'", "grep -q good all.o"},
	"nor after one in the middle":        {builtByName, ":", `grep -q good all.o && { ! mkdir $T/once || echo bad | MEWS_TXN= mews put $D/d/x.c; }`},
	"nor after the snapshot moves on":    {builtByName, ":", `! mkdir $T/once || echo bad | MEWS_TXN= mews put $D/d/x.c; mews advance; grep -q good all.o`},
	"nor after a link has moved":         {layerCase{{script: "cp link x.o"}}, "ln -sf g link", "test -e x.o"},
	"a product is made from a stale one": {builtByName, "echo bad > d/x.c; cp all.o copy.o; mv copy.o moved.o", "grep -q good moved.o"},
	"or is only added to":                {builtByName, "echo bad > d/x.c; echo more >> all.o", "grep -q good all.o"},
	"it came through a pipeline":         {layerCase{{script: "cat f | tr 1 2 | sort > x.o"}}, "rm f", "test -e x.o"},
	"or a process substitution":          {nil, "bash -c 'sort <(cat f) > x.o; rm f'", "test -e x.o"},
	"or a hard link":                     {layerCase{{script: "ln f x.o"}}, "echo 2 > f", "test -e x.o"},
	"whose other name has been replaced": {nil, "ln f x.o; sed -i s/1/2/ f", "test -e x.o"},
	"or was rewritten before":            {layerCase{{script: "ln f x.o; echo 2 > f"}}, "echo 3 > f", "test -e x.o"},
	"or has gone":                        {nil, "ln f x.o; rm f", "test -e x.o"},
	"even if the task made it":           {nil, "cp f new; ln new x.o; ln g y.o; rm new", "test -e x.o"},
	"or was a copy of what has changed":  {layerCase{{script: "cp f t; ln t x.o; rm t"}}, "echo 2 > f", "test -e x.o"},
	"or a redirection":                   {layerCase{{script: "tr 1 2 < f > x.o"}}, "rm f", "test -e x.o"},
	"or a variable":                      {layerCase{{script: "v=$(cat f); echo $v > x.o"}}, "rm f", "test -e x.o"},
	"or a script's temporary file":       {layerCase{{script: "echo 'cat f > $T/x; cp $T/x x.o' > gen; sh gen"}}, "rm f", "test -e x.o"},
	"its script has changed":             {layerCase{{script: "echo 'echo good > x.o' > gen; sh gen"}}, "echo : > gen", "test -e x.o"},
	"it lists a directory":               {layerCase{{script: "ls d > x.o"}}, ": > d/new", "ls d | cmp - x.o || test -e x.o"},
	"a pattern has another match":        {layerCase{{script: byPattern + "make"}}, "echo bad > d/z.c", "test -e all.o && ! grep -q bad all.o"},
	"it is a link, or a directory": {
		layerCase{{script: "echo 'mkdir build; ln -s f x.o' > gen; sh gen"}}, "rm gen", "test -d build -o -e x.o",
	},
	"a file that was only tested for has gone": {layerCase{{script: "test -e g; cp f x.o"}}, "rm g", "cat x.o"},
	"or is empty":                           {layerCase{{script: "test -s g; cp f x.o"}}, ": > g", "cat x.o"},
	"or no longer is":                       {layerCase{{script: ": > g"}, {script: "test ! -s g; cp f x.o"}}, "echo 1 > g", "cat x.o"},
	"or was made by the same task":          {layerCase{{script: ": > z; test -e z; cp f x.o"}}, "rm z", "cat x.o"},
	"or came with its directory":            {layerCase{{script: "test -e d/a; mv d e; test -e e/a; cp f x.o"}}, "rm e/a", "cat x.o"},
	"or is a directory":                     {layerCase{{script: "test -d empty; cp f x.o"}}, "rmdir empty", "cat x.o"},
	"its generator is no longer executable": {layerCase{{script: "echo 'echo 1' > gen; chmod +x gen"}, {script: "./gen > x.o"}}, "chmod -x gen", "cat x.o"},
	"a program builds, and then adds what the build missed": {
		nil, `perl -e 'system "cat f z > x.o"; open F, ">z"'`, "cat x.o",
	},
	"or a script does": {nil, "echo 'cat f z > x.o; : > z' > $T/gen; sh $T/gen", "cat x.o"},
	"a product is only tested for, and another changes its source": {layerCase{{script: "cp f x.o"}}, ":", "test -e x.o && " + spoilsOnce},
	"which the kernel has cached":                                  {layerCase{{script: "cp f x.o"}}, "stat x.o", "test -e x.o && " + spoilsOnce},
	"or is only listed":                                            {layerCase{{script: "mkdir build; cp f build/x"}}, ":", "ls build | grep x && " + spoilsOnce},
	"a copy of a file was installed by the task":                   {nil, "mkdir build; cp f build/f; echo 2 > f", "grep -q 1 build/f"},
	"a product is dated in the future":                             {layerCase{{script: byName + "make; touch -d tomorrow d/x.o all.o"}}, "echo bad > d/x.c", makeCheck},
	"a product outside the mount is of an edit that was abandoned": {
		layerCase{{script: `echo bad > x; printf '$(T)/out: x\n\tcp x $@\n' > Makefile`}, {script: "echo good > x; make; exit 3", code: 3}},
		":", "make && grep -q good $T/out",
	},
	"a module changes within a second, and keeps its size": {
		layerCase{{script: "echo 'X = 1' > m.py"}}, "echo 'X = 2' > m.py; " + python + "-c 'import m'; echo 'X = 3' > m.py", python + "-c 'import m; assert m.X < 3'",
	},
	"and is compiled outside the mount": {
		nil, `until test $(date +%N) -lt 200000000; do :; done; echo 'X = 2' > m.py; ` + python + "-X pycache_prefix=$T/pyc -c 'import m'; echo 'X = 3' > m.py",
		python + "-X pycache_prefix=$T/pyc -c 'import m; assert m.X < 3'",
	},
	"another agent changes it during the verification": {
		layerCase{{script: "echo 'X = 1' > m.py; " + python + "-c 'import m'"}, {script: "theirs \"echo 'X = 2' > m.py\""}}, ":",
		python + `-c 'import m; assert m.X < 3' && { ! mkdir $T/once || echo 'X = 3' | MEWS_TXN= mews put $D/m.py; }`,
	},
}

// Each of these makes a product without opening or listing all that it rests on, which a change then shows.
var unopenedSources = map[string]struct{ build, change string }{
	"find":                   {"find d -name '*.c' | xargs cat", "echo bad > d/sub/z.c"},
	"rg --files":             {"rg --files d | xargs cat", "echo bad > d/z.c"},
	"grep, in a new file":    {"grep -rh good d", "echo good > d/z.c"},
	"grep, in one it missed": {"grep -rh good d", "echo good > d/y.c"},
	"git ls-files":           {"git ls-files d", ": > d/sub/z.c"},
	"git show":               {"git show HEAD:d/x.c", "echo bad > d/x.c"},
	"git grep":               {"git grep good -- d", "echo good > d/y.c"},
	"mews cat":               {"mews cat $D/d/x.c", "echo bad > d/x.c"},
	"mews ls":                {"mews ls $D/d", ": > d/z.c"},
	"mews grep":              {"mews grep good d", "echo good > d/y.c"},
	"a first subdirectory":   {`sh -c 'ls src; cat src/*.c src/*/*.c; :' 2> /dev/null | cat`, "mkdir -p src/a; : > src/a/z.c"},
	"a copy of everything":   {"tar c d/sub", ": > d/sub/z.json"},
	"a name that was missed": {"cat d/x.c d/z.c | cat", ": > d/z.c"},
	"after the last write":   {"perl -e '$| = 1; open F, q(d/x.c); print <F>; print <F> if open F, q(d/z.c)'", ": > d/z.c"},
	"nothing was written":    {"sed -n /bad/p d/y.c", "echo bad > d/y.c"},
	"even by another":        {"test -e d/z.c || :; cat d/x.c d/z.c | cat", ": > d/z.c"},
}

func TestAProductRestsOnWhatWasSearchedForOrMissed(t *testing.T) {
	nodetest.NeedTools(t, "rg")
	cluster := startForRuns(t)
	for name, c := range unopenedSources {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: project + "mkdir src; echo 1 | tee src/x.c src/README"}, {script: c.build + " > all.o"}}.check(t, s)
			s.must(t, "echo 2 > f; : > NOTES", "--verify", "cat all.o")
			if got := s.run(t, c.change, "--verify", "cat all.o"); got.code != exitError || !strings.Contains(got.stderr, "may be stale (all.o)") {
				t.Errorf("want the verification to fail, got %s", got)
			}
			s.must(t, c.change+"; rm all.o; "+c.build+" > all.o", "--verify", "cat all.o")
			s.must(t, "echo 3 > f", "--verify", "cat all.o")
		})
	}
}

func TestVerifyNeverPassesOnAStaleProduct(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range brokenTrees {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			c.before.check(t, s)
			if got := s.run(t, layerPrelude+c.script+"; : > landed", "--verify", c.command); got.code != exitError || !strings.Contains(got.stderr, "nothing was committed, because") {
				t.Errorf("want the verification to fail, got %s", got)
			}
		})
	}
}

// Each of these is a task that must land, and a check of what it leaves to the next.
var soundTrees = map[string]struct {
	verifyCase
	then string
}{
	"a source is removed with its uses": {verifyCase{builtByName, "rm d/y.c; sed -i 's| d/y.o||' Makefile", makeCheck}, "holds all.o good"},
	"a source is renamed, and its program is built by the task": {
		verifyCase{nil, "cat f; mv f f.c; cp f.c f.o", "test -e f.o"}, "",
	},
	"a copy of a removed file is only hidden for the verification": {verifyCase{nil, "cp f f.o; rm f", "test ! -e f.o"}, "holds f.o 1"},
	"what is installed stays, whatever is removed": {
		verifyCase{
			layerCase{{script: `echo node_modules >> .gitignore; cat d/a; mkdir -p node_modules/p build/lib; cp d/a node_modules/p/a.js
				echo 1 > $T/a.c; cp $T/a.c build/lib`}},
			"rm -r d", "test -e node_modules/p/a.js -a -e build/lib/a.c",
		}, "",
	},
	"a committed file is made again only if its source is newer": {
		verifyCase{
			layerCase{{script: `echo 1 | tee new.in old.in; printf 'all: new old\n%%: %%.in\n\techo made > $@\n' > Makefile`}, {script: "echo kept | tee new old"}},
			"echo 2 > new.in", "make",
		}, "holds new made; holds old kept",
	},
	"what was set up stays while its own sources do": {
		verifyCase{
			layerCase{{script: `printf 'table.o: f\n\tcp f $@\n' > Makefile; cat g; echo key > key.o; echo 'echo 1 > conftest; mkdir conf1; ls . conf1; cat conftest f > set.o; rm -r conf*' > gen; sh gen; make`}},
			"cat g d/a | wc; echo 2 > g; rm d/a; : > notes.txt; theirs 'echo 2 > log'; cp f again.o", "cat table.o key.o set.o again.o",
		}, "",
	},
	"a name that a script misses and then makes is no source, nor one that was made before the product": {
		verifyCase{
			layerCase{{script: `echo 'test -e made || cp f set.o; echo 1 > made' > gen; sh gen`}},
			"test -e new || cat other || :; : > new; ln f hard; mv g moved; : | mews put $D/other; cp f late.o", "cat set.o late.o",
		}, "",
	},
	"nor is a name that had gone, moved or been filled before the product": {
		verifyCase{
			layerCase{{script: `ls -lR > /dev/null; rm g d/b; mv d e; mews rm -r $D/e/sub; : > new; test -e new; echo 1 > new; chmod +x new; cp f set.o > out; echo 1 >> out`}},
			"echo 2 > new; echo 2 > e/a", "cat set.o",
		}, "",
	},
	"settings and packages stay even if those do not": {
		verifyCase{
			layerCase{{script: `printf '%s\n' .env vendor env >> .gitignore; mkdir -p vendor env/bin build/p-1.dist-info; tee .env vendor/p env/bin/p env/pyvenv.cfg build/p < f`}},
			"rm f", "cat .env vendor/p env/bin/p build/p",
		}, "",
	},
	"what is withheld comes back, also into a directory that is made again": {
		verifyCase{
			layerCase{{script: `echo 'mkdir -p build/sub; cp g build/sub/g; cp f build/f' > gen; sh gen`}},
			"echo 2 > g; ls build/sub", "test ! -e build && mkdir -p build/sub && echo new > build/sub/g",
		}, "holds build/f 1; holds build/sub/g new",
	},
	"and in the place of a database that was only opened": {
		verifyCase{
			layerCase{{script: `printf 'SQLite format 3\0' > $T/db; echo 'mkdir -p build/sub; cat $T/db f | tee a.o b.o gone.o build/sub/x build/y' > gen; sh gen; cp a.o $T/db`}},
			"echo 2 > f; cat b.o build/y", "mkdir -p build/sub && : <> a.o <> b.o <> gone.o <> build/sub/x <> build/y && rm gone.o",
		}, "for name in a.o b.o gone.o build/sub/x build/y; do cmp $name $T/db; done",
	},
	"but not of one that was made again, in whatever way": {
		verifyCase{
			layerCase{{script: "tee a.o b.o c.o d.o < f"}}, "echo 2 > f", "rm -f a.o b.o c.o d.o; cat f >> a.o; cat f 1<> b.o; : >> c.o; : <> d.o",
		}, "holds a.o 2; holds b.o 2; test ! -s c.o; test ! -s d.o",
	},
	"a hard link stays while its file does": {verifyCase{layerCase{{script: "ln f x.o; ln g y.o; echo 2 > g"}}, "echo 2 > d/a", "cat x.o y.o"}, ""},
	"or if it took the place of a temporary file": {
		verifyCase{
			layerCase{{script: `cp f t; ln t x.o; rm t; echo 'cp f a; cp f b; ln a a.o; ln b b.o; rm a b' > gen; sh gen`}},
			"echo 2 > g; echo 1 > u; ln u y.o; rm u", "cat x.o y.o a.o b.o",
		}, "",
	},
	"a build directory stays configured": {
		verifyCase{
			layerCase{{script: `echo 'mkdir build; : > build/depend.make; printf "include depend.make\napp:\n\tcp ../f app; echo app: ../f > depend.make\n" > build/Makefile' > configure`}},
			"sh configure; make -C build; echo 2 > f", "make -C build && grep -q 2 build/app",
		}, "",
	},
	"the command's own times are shown as it sets them": {
		verifyCase{nil, ": > h", `touch -d @1000000000 f; touch -d @4000000000 x.o; test $(stat -c %Y f x.o | paste -sd+) = 1000000000+4000000000`}, "",
	},
}

func TestVerifyPassesOnASoundTree(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range soundTrees {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			c.before.check(t, s)
			s.must(t, layerPrelude+c.script, "--verify", c.command)
			s.must(t, c.then)
		})
	}
}

const stamped = `echo 1 > gen; printf 'stamp.o: f\n\tcp f gen; touch $@\n' > Makefile; echo 2 > f`

// generated has the runs follow a build of a project in which gen/all is committed, and is made from a and b.
func generated(runs ...runCase) layerCase {
	const files = `mkdir -p m/gen; cd m; echo 1 | tee a b gen/old; cat a b > gen/all; printf 'all.o: gen/all\n\tcp $< $@\ngen/all: a b\n\tcat a b > $@\n' > Makefile`
	return append(layerCase{{script: files}, {flags: "--clean", script: "cd m; make; ls gen"}}, runs...)
}

const regenerates = "theirs 'echo 3 > m/b; cat m/a m/b > m/gen/all'; "

const buildsOutside = `printf '$(T)/out: f\n\tcp f $@\n' > Makefile`

const once = "test -e done.o || { echo 2 > f; : > done.o; }"

var unlandedCases = map[string]layerCase{
	"a stamp does not outlast work that was discarded": {{script: stamped}, {script: "make; exit 3", code: 3}, {script: "make; holds gen 2"}, {script: "make -q"}},
	"nor work that met a conflict": {
		{script: stamped}, {flags: "--retries 1", script: "make; grep -q 2 g || theirs 'echo 2 > g'"}, {script: "holds gen 2; make -q"},
	},
	"nor work that a retry has set aside": {
		{script: stamped}, {script: "make; theirs 'echo 3 > gen'; mews retry --show; mews drop $D/gen"}, {script: "make; holds gen 2"},
	},
	"nor work that was taken back": {
		{script: stamped + `; echo 'make; exit 1' > check`}, {flags: "--verify=sh<check", script: ": > h", code: exitError}, {script: "make; holds gen 2"},
	},
	"nor does one that goes by no time": {{script: once + "; exit 3", code: 3}, {script: once}, {script: "holds f 2; test -e done.o"}},
	"whatever it holds, and whenever it was made": {
		{script: "mkdir build lock.o; touch build/done; mkdir kept.o; echo 1 > kept.o/x; echo 2 > f; date > date.o; cksum g > sum.o; exit 3", code: 3},
		{script: "for s in build/done lock.o date.o sum.o; do test ! -e $s; done; holds kept.o/x 1"},
	},
	"nor what the generator keeps for itself": {
		{script: "echo 'mkdir -p build/state; echo did > build/state/f; echo 2 > f' > gen; : > x.o"}, {script: "sh gen; exit 3", code: 3},
		{script: "test ! -e build/state/f; test -e x.o"},
	},
	"an install goes whole if it has changed the tree": {
		{script: "echo 'echo 1 > build/a; echo 2 > f' > fetch"}, {script: "mkdir build; sh fetch; exit 3", code: 3}, {script: "test ! -e build"},
	},
	"or has what may be a stamp": {
		{script: "mkdir -p build/p build/q/.git; echo 1 > build/a; touch build/p/b; echo 2 > f; exit 3", code: 3}, {script: "test ! -e build"},
	},
	"but not the clones, packages and settings of an earlier task": {
		{script: "mkdir -p build/c/.git build/node_modules; tee build/c/w build/node_modules/p build/.env build/old < f"},
		{script: "sed -i s/1/3/ build/.env; cp f build/half; cat f 2> build/err; echo 2 > f; exit 3", code: 3},
		{script: "holds build/.env 3; cat build/c/w build/node_modules/p build/old; test ! -e build/err; test ! -e build/half"},
	},
	"even if they were moved there": {
		{script: "mkdir -p c.o/.git; cp f c.o/w"}, {script: "mkdir build; mv c.o build; : > build/done; echo 2 > f; exit 3", code: 3},
		{script: "holds build/c.o/w 1; test ! -e build/done"},
	},
	"a build directory's own files are no packages": {
		{script: "mkdir -p build/.deps; tee build/.gitignore build/.deps/a build/depend.make build/a build/b < f"},
		{script: "cp f build/b; echo 2 > f; : > build/done; exit 3", code: 3},
		{script: "test ! -e build"},
	},
	"but a Python environment loses only that": {
		{script: "mkdir -p build/lib; echo 1 | tee build/pyvenv.cfg build/lib/p; touch build/done; echo 2 > f; exit 3", code: 3},
		{script: "test ! -e build/done; holds build/lib/p 1"},
	},
	"a verification that is run again has none of an install": {
		{script: "echo 'test -d build || { mkdir build; echo 1 > build/a; touch build/b; echo 2 > f; }; cat g build/b && { ! mkdir $T/once || echo 2 | MEWS_TXN= mews put $D/g; }' > check"},
		{flags: "--verify=eval${IFS}$(cat<check)", script: ": > h"}, {script: "holds f 2"},
	},
	"but packages do, and the stamps of work that landed": {
		{script: "echo node_modules >> .gitignore; " + once},
		{script: "echo 'mkdir node_modules; : > node_modules/done; echo 2 > g' > gen; sh gen; exit 3", code: 3}, {script: "test -e node_modules/done -a -e done.o"},
	},
	"a verification that is run again does its work again": {
		{script: "echo '" + once + "; cat g; ! mkdir $T/once || echo 2 | MEWS_TXN= mews put $D/g' > check"},
		{flags: "--verify=sh<check", script: ": > h"}, {script: "holds f 2"},
	},
	"a committed product whose new version was discarded is still out of date": {
		{script: `: > x.o; echo 1 > gen; printf 'gen: f\n\tcp f gen\n' > Makefile`}, {script: "theirs 'echo 2 > f'"},
		{script: "make; exit 3", code: 3}, {script: "make; holds gen 2"},
	},
	"a command that has timed out leaves the layer as it was": {
		{script: ": > a.o"}, {script: ": > b.o; timeout 0.01 sleep 60", code: 124}, {script: "test -e a.o; test ! -e b.o"},
	},
	"a source that lands with an old time is newer than its product": {
		{script: copies + "make"}, {script: "echo 2 > $T/f; touch -d 2001-01-01 $T/f; cp -p $T/f f"}, {script: "make; holds f.o 2"},
		{script: "echo 3 > h; touch f.o; mv h f"}, {script: "make; holds f.o 3"},
	},
	"what another has generated is older than this task's edit": generated(runCase{script: regenerates}, runCase{script: "cd m; echo 2 > a; make; holds gen/all 2 3"}),
	"even if the snapshot moves on to it":                       generated(runCase{flags: "--follow", script: "echo 2 > m/a; " + regenerates + "mews advance; cd m; make; holds gen/all 2 3"}),
	"or its directory has lost a name":                          generated(runCase{script: "theirs 'rm m/gen/old'"}, runCase{script: "cd m; echo 2 > a; make; holds gen/all 2 1"}),
	"or has been renamed": generated(
		runCase{script: "echo 2 > m/a; mv m n; cd n; make; holds gen/all 2 1"}, runCase{script: "echo 3 | mews put $D/n/a; mv n m; cd m; make; holds gen/all 3 1"},
	),
	"what has come together keeps the order of its commits": generated(
		runCase{script: regenerates + "theirs 'echo 2 > m/a'"}, runCase{script: "cd m; make; holds gen/all 2 3"},
	),
	"a target that is a directory is older than this task's edit": {{script: `printf 'd: f\n\tcp f d/new\n' > Makefile`}, {script: "echo 2 > f; make; holds d/new 2"}},
	"a product outside the mount is older than a file whose edit was discarded": {
		{script: buildsOutside}, {script: "echo 2 > f; make; exit 3", code: 3}, {script: "make; holds $T/out 1"},
	},
	"or was cut short": {{script: buildsOutside}, {script: "echo 2 > f; make; kill -9 $$", code: 137}, {script: "make; holds $T/out 1"}},
	"even if the layer is emptied": {
		{script: buildsOutside}, {script: "echo 2 > f; make; exit 3", code: 3}, {flags: "--clean", script: "make; holds $T/out 1"},
	},
	"and than another's commit from before the build": {{script: buildsOutside}, {script: "theirs 'echo 2 > f'; make"}, {script: "make; holds $T/out 2"}},
	"a directory that has been listed keeps its time": {
		{script: "ls d > x.o"}, {script: "stat -c %y d > $T/time"}, {script: "stat -c %y d | cmp - $T/time"},
	},
	"a directory that this layer has never listed may have new names": {
		{script: `printf 'index: d\n\tls d > index\n' > Makefile; theirs 'ls d > index'`}, {script: "theirs ': > d/new'"}, {script: "make; grep new index"},
	},
}

func TestProductsAreNoFresherThanTheTree(t *testing.T) {
	cluster := startForRuns(t)
	for name, runs := range unlandedCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs.check(t, cluster.newShell(t))
		})
	}
	t.Run("work that lands from a mount leaves its products fresh", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: stamped}}.check(t, s)
		for _, step := range []string{"make; mews abort", "make; holds gen 2; mews commit", "make -q; mews abort"} {
			if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); rm -f ready; mkfifo ready
				mews mount m > ready & read _ < ready; trap 'grep -qsx "PPid:.$$" /proc/$!/status && kill $! || true; wait' EXIT; (cd m/$D; `+step+`); wait`); got.code != exitDone {
				t.Fatalf("%s: %s", step, got)
			}
		}
	})
}

func TestAStampGoesHoweverTheTreeWasChanged(t *testing.T) {
	cluster := startForRuns(t)
	for _, change := range []string{"echo 2 | mews put $D/f", "mews rm $D/f", "chmod +x f", "truncate -s0 f", "ln f h"} {
		t.Run(strings.ReplaceAll(change, "/", " "), func(t *testing.T) {
			t.Parallel()
			layerCase{
				{script: "echo '" + change + "; mkdir build; echo ok > build/done' > $T/gen; cp g before.o; sh $T/gen; mkdir after.o; cp g after.o; exit 3", code: 3},
				{script: "test ! -e build/done; cat before.o after.o/g"},
			}.check(t, cluster.newShell(t))
		})
	}
}

func TestAScriptThatIsTheTaskMakesProductsThatGoStale(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ script, change string }{
		"of what its commands read":        {"grep -q 1 f && echo > x.o", "echo 2 > f"},
		"of a source that it then removes": {"echo 1 > z; cp z x.o; (rm z)", ": > h"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: "echo '" + c.script + "' > gen"}}.check(t, s)
			if got := s.start(t, "mews", "run", "-C", s.dir, "--", "sh", "gen"); got.code != exitDone {
				t.Fatal(got)
			}
			if got := s.run(t, c.change, "--verify", "cat x.o"); got.code != exitError || !strings.Contains(got.stderr, "may be stale (x.o)") {
				t.Errorf("want the verification to fail, got %s", got)
			}
		})
	}
}

func TestAStampThatLandedWorkRemovedStaysGone(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: once + "; mkdir -p build/c/.git; tee kept.o build/.env build/done < f"}}.check(t, s)
	job := "mkfifo $T/begun; " + strings.Replace(pausing, ">h", ">half.o", 1) + "$PPID > /dev/null 2>&1 & cat $T/begun"
	s.must(t, "echo 1 > f; rm done.o build/done", "--verify", job)
	s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
	s.must(t, "test ! -e done.o -a ! -e build/done -a ! -e half.o && test -e kept.o -a -e build/.env -a -e build/c/.git")
}

func TestAStampThatLandedWorkChangedDoesNotComeBack(t *testing.T) {
	cluster := startForRuns(t)
	afterUnsaved := func(t *testing.T, change, check string) ran {
		s := cluster.newShell(t)
		layerCase{{script: `mkdir -p build/vendor build/env/lib build/env/bin build/c/.git
			tee done.o build/vendor/done build/vendor/p build/env/pyvenv.cfg build/env/lib/p build/.env build/c/done build/log < f`}}.check(t, s)
		job := "mkfifo $T/begun; " + strings.Replace(pausing, ">h", ">half.o", 1) + "$PPID > /dev/null 2>&1 & cat $T/begun"
		s.must(t, "cat done.o build/vendor/p build/env/lib/p; echo 2 > f; "+change, "--verify", job)
		s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
		return s.run(t, check)
	}
	for name, c := range map[string]struct{ change, check string }{
		"it was removed from among packages": {"rm build/vendor/done", "test ! -e build/vendor; cat done.o build/env/lib/p build/.env build/c/done"},
		"or from a Python environment":       {"rm build/env/lib/p", "test ! -e build/env; cat build/vendor/p"},
		"it was a clone or a setting":        {"rm -r build/c build/.env", "test ! -e build/c -a ! -e build/.env; cat build/vendor/p"},
		"but one that was edited stays":      {"echo 2 | tee -a build/.env build/c/done build/log done.o", "cat build/.env build/c/done build/log done.o"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := afterUnsaved(t, c.change, c.check); got.code != exitDone {
				t.Error(got)
			}
		})
	}
	for name, c := range map[string]struct{ stamp, change string }{
		"it was rewritten": {"done.o", "echo 2 > "}, "it was in a clone": {"build/c/done", "rm "}, "it was beside a new file": {"build/log", ": > build/new; rm "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var breach error
			if afterUnsaved(t, c.change+c.stamp, "grep -q 1 "+c.stamp).code == exitDone {
				breach = errors.New("the old stamp is back")
			}
			knownbug.Expect(t, "a-removed-stamp-comes-back-after-a-landed-run", breach, "is back")
		})
	}
}

func TestLandedWorkWhoseIgnoredFilesAreNotKeptLosesNoEarlierData(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ change, check string }{
		"it removes one file":          {"rm build/old", "test ! -e build/old; cat build/db build/wal/1"},
		"it moves one":                 {"mv build/old old.o", "cat build/old build/db"},
		"or a directory":               {"mv build/wal wal.o", "cat build/wal/1"},
		"it clears a directory":        {"rm -r build/wal; : > build/new", "cat build/wal/1 build/wal/empty"},
		"or makes one again":           {"rm -r build; mkdir build; : > build/new", "cat build/db build/done build/wal/empty"},
		"it compresses one":            {"cp build/old build/new; rm build/old; cp db.o db.o.o; rm db.o", "cat build/old db.o"},
		"a database takes in its log":  {"cat build/wal/1 >> build/db; rm build/wal/1 build/done", "cat build/wal/1 build/db; test ! -e build/done"},
		"or does so beside the source": {"cat db.o-wal.o >> db.o; rm db.o-wal.o done.o", "cat db.o db.o-wal.o; test ! -e done.o"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: "mkdir -p build/wal; tee build/db build/wal/1 build/old db.o db.o-wal.o done.o < f; : > build/done; : > build/wal/empty"}}.check(t, s)
			job := "mkfifo $T/begun; " + strings.Replace(pausing, ">h", ">half.o", 1) + "$PPID > /dev/null 2>&1 & cat $T/begun"
			s.must(t, "echo 2 > f; "+c.change, "--verify", job)
			s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
			s.must(t, "test ! -e half.o; "+c.check)
		})
	}
}

func TestConfigureDoesNotCauseItsOwnNextRun(t *testing.T) {
	cluster := startForRuns(t)
	configured := layerCase{
		{script: `echo 'tee conftest.c a.out < f; rm conftest* a.out; cp f made.o' > configure.ac; printf 'made.o: configure.ac\n\tsh configure.ac\n' > Makefile`},
		{script: "make"},
	}
	t.Run("nothing has changed", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		configured.check(t, s)
		layerCase{{script: "make -q; : > conftest.py; ls; rm conftest.py"}, {script: "refused make -q"}}.check(t, s)
	})
	t.Run("two tasks have failed", func(t *testing.T) {
		t.Parallel()
		s, failed := cluster.newShell(t), runCase{script: "echo 2 > g; make; exit 3", code: 3}
		configured.check(t, s)
		layerCase{failed, {script: "test -e made.o; " + failed.script, code: 3}}.check(t, s)
		var breach error
		if s.run(t, "test -e made.o").code != exitDone {
			breach = errors.New("what configure made has gone")
		}
		knownbug.Expect(t, "autotools-reconfigures-in-every-task", breach, "has gone")
	})
}

func TestVerifyTakesNoShellOptionForAScript(t *testing.T) {
	cluster := startForRuns(t)
	for _, options := range []string{"-euo pipefail", "+o posix -O extglob", "+x"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{}.check(t, s)
			args := append([]string{"run", "-C", s.dir, "--verify", "cat x.o", "--", "bash"}, strings.Fields(options)...)
			if got := s.start(t, "mews", append(args, "-c", "grep -q 1 f; cp g x.o; echo 2 > f")...); got.code != exitDone {
				t.Error(got)
			}
		})
	}
}

func TestVerifyShowsAProductWhoseSourcesAreUnchanged(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range map[string]verifyCase{
		"its log was removed":                     {nil, "echo 'cp f x.o' > $T/gen; sh $T/gen > out; rm out; : > h", "cat x.o"},
		"a name that was only listed has changed": {layerCase{{script: "ls -lR > /dev/null; cp f x.o"}}, "mv g h", "cat x.o"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			c.before.check(t, s)
			var breach error
			if got := s.run(t, c.script, "--verify", c.command); got.code != exitDone {
				breach = errors.New(got.stderr)
			}
			knownbug.Expect(t, "verify-hides-a-product-for-a-name-that-it-never-used", breach, "may be stale (x.o)")
		})
	}
}

func TestVerifyDestroysNoFileThatItHides(t *testing.T) {
	const (
		fill = "mkdir -p build/sub; tee log.o db.o build/sub/x build/db build/db-wal left.o < f; "
		// The log and the databases are added to, and the other is made only because it seems to be missing.
		command = "mkdir -p build/sub; cat f >> log.o; cat f 1<> db.o; cat f 1<> build/db; test -e build/sub/x || cp f build/sub/x"
		check   = `for name in log.o db.o build/db build/sub/x; do holds $name 2; done; holds left.o 1
			cd $MEWS_ROOT/../replaced/*/files/$D; for name in log.o db.o build/db build/db-wal build/sub/x; do holds $name 1; done; test ! -e left.o`
	)
	cluster := startForRuns(t)
	for name, c := range map[string]verifyCase{
		"an earlier task's":      {layerCase{{script: fill}}, "echo 2 > f", command},
		"that has been read":     {layerCase{{script: fill}}, "echo 2 > f; cat *.o build/db* build/sub/x", command},
		"this task's":            {nil, fill + "echo 2 > f", command},
		"by one that has failed": {layerCase{{script: fill}}, "echo 2 > f", command + "; false"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			c.before.check(t, s)
			if got := s.run(t, c.script, "--verify", c.command); !strings.Contains(got.stderr, "What it replaced is under") || !strings.Contains(got.stderr, "remove the -wal") {
				t.Errorf("it does not say where the old files are: %v", got)
			} else if got.code == exitDone {
				s.must(t, check)
			} else {
				s.must(t, "holds $MEWS_ROOT/../replaced/*/files/$D/log.o 1")
			}
		})
	}
}

func TestVerifyPartsNoLogFromItsDatabase(t *testing.T) {
	const (
		database = `mkdir -p build; printf 'SQLite format 3\0' | cat - $from > build/db; `
		log      = `mkdir -p build; printf '\67\177\6\202' | cat - $from > build/db-wal; `
		stale    = "from=f; "
		copied   = "test ! -e build/db-wal; cd $MEWS_ROOT/../replaced/*/files/$D; test -s build/db -a -s build/db-wal"
	)
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ first, second, command, check string }{
		"only the log is stale": {database, stale + log, "test ! -e build/db -a ! -e build/db-wal", "test -s build/db -a -s build/db-wal"},
		"and it is written to":  {database, stale + log, "cat f 1<> build/db", copied},
		"it is taken in":        {database, log, "test -s build/db-wal && rm build/db-wal", "test -s build/db; test ! -e build/db-wal"},
		"only the database is":  {log, stale + database, "test ! -e build/db-wal", "test -s build/db -a -s build/db-wal"},
		"it is made again":      {stale + database, stale + log, "mkdir -p build; cp f build/db", copied},
		"with a log of its own": {stale + database, stale + log, "mkdir -p build; cp f build/db; cat f 1<> build/db-wal; rm build/db-wal", copied},
	} {
		for when, look := range map[string]string{"unread": "", "read": "; cat build/db*"} {
			t.Run(name+", "+when, func(t *testing.T) {
				t.Parallel()
				s := cluster.newShell(t)
				layerCase{{script: c.first + ":"}, {script: c.second + ":"}}.check(t, s)
				s.must(t, "echo 2 > f"+look, "--verify", c.command)
				s.must(t, c.check)
			})
		}
	}
}

func TestVerifyHidesTheStaleLogOfADatabaseInTheTree(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: `echo '*-wal' >> .gitignore; echo rows > db`}, {script: `printf '\67\177\6\202' | cat - db > db-wal`}}.check(t, s)
	s.must(t, "echo 2 > f", "--verify", "test -s db-wal")
	s.must(t, "echo other rows > db")
	s.must(t, "echo 3 > f", "--verify", "test -s db -a ! -e db-wal")
}

func TestReplacedProductsDoNotExceedTheirRoom(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "cat f >> log.o; cp f big.o; seq 100000 >> big.o"}}.check(t, s)
	s.must(t, "echo 2 > f", "--verify", "cat f >> log.o; cp f big.o", "--layer-space", "64KiB")
	s.must(t, "cd $MEWS_ROOT/../replaced/*/files/$D; holds log.o 1; test ! -e big.o")
}

func TestACopyOfAReplacedProductKeepsItsHoles(t *testing.T) {
	const fill = "cp f $o; truncate -s 4M $o; cat f >> $o; truncate -s 8M $o"
	s := startForRuns(t).newShell(t)
	layerCase{{script: "for o in sparse.o $T/want; do " + fill + "; done"}}.check(t, s)
	s.must(t, "echo 2 > f", "--verify", "cp f sparse.o", "--layer-space", "1MiB")
	s.must(t, "cd $MEWS_ROOT/../replaced/*; cmp files/$D/sparse.o $T/want; test $(cat size) -lt 1000000")
}

func TestReplacedFilesMakeRoomOldestFirst(t *testing.T) {
	layerCase{
		{script: "cat f >> log.o"},
		{flags: "--verify=cat<f>>log.o", script: "echo 2 > f"},
		{flags: "--verify=cat<f>>log.o", script: "echo 3 > f"},
		{flags: "--layer-space 8KiB", script: ":"},
		{flags: "--layer-space 8KiB", script: "cd $MEWS_ROOT/../replaced; cat */files/$D/log.o > $T/kept; holds $T/kept 1 2; touch -d yesterday *"},
		{script: "holds log.o 3; cd $MEWS_ROOT/../replaced; cat */files/$D/log.o > $T/kept; holds $T/kept 2"},
	}.check(t, startForRuns(t).newShell(t))
}

func TestAStampLastsAsLongAsItsWork(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "echo $MEWS_TXN > $T/txn; cat g; " + once + "; theirs 'echo 2 > g'", code: exitConflict}}.check(t, s)
	if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews retry --txn $(cat txn)); mkfifo ready
		mews mount m > ready & read _ < ready; trap 'kill $! || true; wait' EXIT; test -e m/$D/done.o; mews abort; wait`); got.code != exitDone {
		t.Fatal(got)
	}
	s.must(t, "test ! -e done.o")
}

func TestVerifyHasTheStaleFilesThatItIsToldTo(t *testing.T) {
	const check = "--verify=cat<build/f<d/f.o"
	layerCase{
		{script: "mkdir build; cp f build; cp f d/f.o"},
		{flags: check, script: "echo 2 > f", code: exitError, says: "may be stale (build/f, d/f.o)"},
		{flags: check + " --verify-with build/ --verify-with d/*.o", script: "echo 2 > f", says: "committed"},
	}.check(t, startForRuns(t).newShell(t))
}

func TestAProductOfACommandThatReadsByItselfIsNotTakenForFresh(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{}.check(t, s)
	if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); mkfifo ready
		mews mount --layer l m > ready & read _ < ready
		mews cat $D/f > m/$D/x.o; cp m/$D/g m/$D/sound.o; mews abort; wait`); got.code != exitDone {
		t.Fatal(got)
	}
	s.must(t, "mews cat --txn $MEWS_TXN $D/f | sort > y.o", "--layer", "l")
	s.must(t, "echo 2 > f", "--layer", "l", "--verify", "test ! -e x.o && test ! -e y.o && cat sound.o")
}

// In each of these, the mount is asked for the same as by a task that sets up something which it needs.
func TestWhatLeavesNoTraceIsNotTakenForFresh(t *testing.T) {
	cluster := startForRuns(t)
	t.Run("a product that is made outside the mount", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: "cp f $T/x; cp $T/x x.o"}}.check(t, s)
		var breach error
		if s.run(t, "rm f", "--verify", "cat x.o").code == exitDone {
			breach = errors.New("a tree that does not pass has landed")
		}
		knownbug.Expect(t, "verify-passes-on-stale-products", breach, "has landed")
	})
	t.Run("a package that is no longer wanted", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: "echo node_modules >> .gitignore; mkdir node_modules; cp f node_modules/p"}}.check(t, s)
		var breach error
		if s.run(t, "rm f", "--verify", "cat node_modules/p").code == exitDone {
			breach = errors.New("a tree that does not pass has landed")
		}
		knownbug.Expect(t, "verify-passes-on-stale-products", breach, "has landed")
	})
	t.Run("a first source of its kind", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: "echo 'cat d/*.c d/*.h > x.o; :' > gen; echo 1 > d/x.c; sh gen"}}.check(t, s)
		var breach error
		if s.run(t, "echo bad > d/x.h", "--verify", "cat x.o && ! grep bad x.o").code == exitDone {
			breach = errors.New("a tree that does not pass has landed")
		}
		knownbug.Expect(t, "verify-passes-on-stale-products", breach, "has landed")
	})
	t.Run("a file that was only measured", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: "echo 'stat -c %s f > x.o' > gen; sh gen"}}.check(t, s)
		var breach error
		if s.run(t, "echo longer > f", "--verify", "grep -x 2 x.o").code == exitDone {
			breach = errors.New("a tree that does not pass has landed")
		}
		knownbug.Expect(t, "verify-keeps-a-product-whose-source-was-only-looked-at", breach, "has landed")
	})
	t.Run("an install that is in no ignored directory", func(t *testing.T) {
		t.Parallel()
		s, once := cluster.newShell(t), "test -e a.o || { echo 1 > a.o; touch b.o; }"
		layerCase{{script: once + "; echo 2 > f; exit 3", code: 3}}.check(t, s)
		var breach error
		if s.run(t, once+"; test -e b.o").code != exitDone {
			breach = errors.New("half of it is left")
		}
		knownbug.Expect(t, "dropping-stamps-leaves-half-an-install", breach, "half of it")
	})
	t.Run("an install of which some is stale", func(t *testing.T) {
		t.Parallel()
		s, once := cluster.newShell(t), "test -d build || { mkdir build; cp f build; }"
		layerCase{{script: once}}.check(t, s)
		var breach error
		if s.run(t, "echo bad > f", "--verify", once+"; ! grep -r bad build").code == exitDone {
			breach = errors.New("a tree that does not pass has landed")
		}
		knownbug.Expect(t, "dropping-stamps-leaves-half-an-install", breach, "has landed")
	})
	t.Run("a stamp that is written like a download", func(t *testing.T) {
		t.Parallel()
		s, once := cluster.newShell(t), "test -e build/lib || { echo 2 > f; mkdir build; echo text > build/lib; }"
		layerCase{{script: once + "; exit 3", code: 3}, {script: once}}.check(t, s)
		var breach error
		if s.run(t, "holds f 2").code != exitDone {
			breach = errors.New("the work was not done again")
		}
		knownbug.Expect(t, "a-stamp-outlives-work-that-did-not-land", breach, "not done again")
	})
}

func TestVerifyDoesNotCountOnPackagesOfAnotherLockFile(t *testing.T) {
	const uses, stale = "--verify=cat<node_modules/p", "package-lock.json has changed since they were installed"
	installed := runCase{script: `echo node_modules >> .gitignore; echo 1 > package-lock.json
		echo 'mkdir -p node_modules; cmp -s package-lock.json node_modules/p || cp package-lock.json node_modules/p' > install
		echo 'echo 2 > node_modules/p; echo 2 > $1' > add; sh install`}
	bumped := runCase{script: "theirs 'echo 2 > package-lock.json'"}
	cluster := startForRuns(t)
	for name, runs := range map[string]layerCase{
		"another has changed it": {
			bumped, {flags: uses, script: ": > h", code: exitError, says: stale}, {flags: uses, script: "sh install; : > h"}, {flags: uses, script: ": > i"},
		},
		"or does so meanwhile":             {{flags: uses, script: ": > h; " + bumped.script, code: exitError, says: stale}},
		"or the task has, with no install": {{flags: uses, script: "echo 2 > package-lock.json", code: exitError, says: stale}},
		"an install that did not land":     {{script: "sh add package-lock.json; exit 3", code: 3}, {flags: uses, script: ": > h", code: exitError, says: stale}},
		"but the installer may write it":   {{flags: uses, script: "sh add package-lock.json"}, {flags: uses, script: ": > h"}},
		"or rename it into place":          {{flags: uses, script: "cp add $T; echo 'mv new package-lock.json' >> $T/add; sh $T/add new"}},
		"which the task may take back":     {{flags: uses, script: "cat install add > $T/add; sh $T/add package-lock.json; git checkout package-lock.json; : > h"}},
		"but not with an upgrade": {
			{script: "cat install add > $T/add; echo 'echo 2 > package.json' >> $T/add; sh $T/add package-lock.json; exit 3", code: 3},
			{flags: uses, script: ": > h", code: exitError, says: stale},
		},
		"nor with one by hand": {
			{script: "cat install add > $T/add; echo 'cat package.json' >> $T/add; echo 1 > package.json"},
			{script: "echo 2 > package.json; sh $T/add package-lock.json; exit 3", code: 3},
			{flags: uses, script: ": > h", code: exitError, says: stale},
		},
		"unless the manifest lands": {
			{script: "cat install add > $T/add; echo 'cat package.json' >> $T/add; echo 'sh $T/add package-lock.json' > check"},
			{flags: "--verify=sh<check", script: "echo 2 > package.json"}, {flags: uses, script: ": > h"},
		},
		"an install may find nothing to do": {
			{script: "echo 1 > node_modules/.yarn-integrity; echo 'cat package-lock.json node_modules/.yarn-integrity node_modules/p' > check"},
			bumped, {flags: "--verify=sh<check", script: ": > h"}, {flags: uses, script: ": > i"},
		},
		"or be the verification":           {bumped, {script: "echo 'sh install' > check"}, {flags: "--verify=sh<check", script: ": > h"}},
		"and they may be unused, or named": {bumped, {flags: "--verify=true", script: ": > h"}, {flags: uses + " --verify-with node_modules", script: ": > i"}},
		"or it may have gone":              {{flags: uses, script: "rm package-lock.json"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			append(layerCase{installed}, runs...).check(t, cluster.newShell(t))
		})
	}
}
