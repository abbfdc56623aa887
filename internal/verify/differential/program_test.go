package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// The programs work in the directory "w" of their round's tree, so that a link to "../a" stays inside wherever it is moved.
const workDir = "w"

// The names are few, so that programs meet. Some match an ignore rule, and some lead through links.
var (
	files       = []string{"a", "b", "log", "log", "flag", "flag", "new", "x.lock", "y.lock", "a.bak", "link", "d/a", "d/x.lock", "d/up", "d/sub/b", "e/a", "dlink/a", "build/keep", "build/out"}
	directories = []string{"d", "d", "e", "d/sub", "build", "dlink"}
	linkTargets = []string{"a", "log", "x.lock", "new", "d", "d/a", "../a", "../flag", "build/out"}
	ruleFiles   = []string{".gitignore", ".gitignore", "d/.gitignore"}
	rules       = []string{"*.lock", "*.lock", "*.bak", "build/", "build/*", "!x.lock", "!out", "/new", "e", "sub/", "log"}
)

// A program is a shell script, and the way to run it.
type program struct {
	name  string
	steps []string
	stdin string
	fails bool // it ends with ownFailure
	// bendsRules says that it may change which rules a path falls under, by editing them, or by moving, copying or removing a directory.
	bendsRules bool

	mounted     bool // by "mews mount" and "mews commit", and not by "mews run"
	inherits    bool // the ignored files of the program before it
	follow      bool
	retries     int
	timeout     string // for each request
	chdir       bool   // with -C
	stdinIsFile bool   // and not a pipe

	// inOneShell gives its steps no subshell, for which a commit would wait. They must print nothing.
	inOneShell    bool
	asksForCommit bool // by being piped into it
}

const ownFailure = 3

// In a step, each placeholder is replaced by a random choice: see [dice.fill]. $T is a directory outside the tree.
// What a step prints is kept in $v for the next.
var (
	lookSteps = []string{
		`cat <file>`, `cat <file>`, `cksum <file>`, `wc -c < <file>`, `tail -n 1 <file>`, `readlink <file>`,
		`test -e <file> && echo there`, `test -s <file> && echo full`, `test -x <file> && echo executable`,
		`find <file> -maxdepth 0 ! -type d -printf '%y %s %m\n'`,
		`ls -A <dir>/`, `ls -A`, `echo *.lock <dir>/*`, `find <dir> -printf '%p %y\n' | sort`, `grep -rl on <dir> | sort`,
		`joined cat <top>`, `read -r line; echo "$line"`, `sleep 0.1`,
	}
	writeSteps = []string{
		`echo <word> > <file>`, `echo <word> > flag`, `echo <text> > <file>`, `printf '%.40s\n' "$v" > <file>`,
		`echo <text> >> <file>`, `echo <text> >> log`, `cat <file> >> <file>`, `echo <text> | tee -a <file> <file>`, `: >> <file>`,
		`{ echo <text>; wc -c < <file>; echo <text>; } >> <file>`,
		`{ echo <text>; syscalls stdout tell 2>&3; } 3>&1 >> log`, `exec 3>> <file>; echo <text> >&3; sed -n 1p /proc/self/fdinfo/3`,
		`exec 3>> <file>; echo <text> >&3; mv -T <same> <file>; echo <text> >&3`, `exec 3>> <file>; rm <same>; echo <text> >&3; cat /dev/fd/3`,
		`exec 3< <file>; echo <text> >> <same>; cat <&3`, `echo same >> <file> & echo same >> <same>; wait`,
		`cat > <file>`, `tee <file>`, `head -c 100000 /dev/zero | tr '\0' x >> <file>`,
		`test -e <file> || echo <text> > <same>`, `set -C; echo <text> > <file>`,
		`cp <file> <file>`, `cp -P --remove-destination <file> <file>`, `cat <file> > $T/copy && cat $T/copy > <same>`,
		`mv -T <file> <file>`, `mv -T <file> <file>; echo <text> > <file>`, `echo <text> > <file> && mv -T <same> <file>`,
		`rm <file>`, `rm -f <file>; echo <text> > <same>`,
		`sed -i s/o/0/ <file>`, `sed -i.bak "1i<text>" <file>`, `sort -o <file> <same>`,
		`echo <text> > $T/new; install -m <mode> $T/new <file>`, `install -D -m <mode> <file> <file>`,
		`tar cf $T/tar <file> && tar xf $T/tar --no-same-owner`,
		`{ cat <file>; echo <text>; } > $T/new; diff -u -L a/<same> -L b/<same> <same> $T/new | git apply`,
		`fallocate -l 30 <file>`, `truncate -s <size> <file>`, `echo <text> | dd of=<file> bs=1 seek=<size> conv=notrunc`, `test -f <file> && chmod <mode> <same>`,
		`echo <text> | joined append <top>`, `echo <word> | joined put <top>`, `joined rm <top>`,
		`{ echo <text>; echo <text> | joined append flag; echo <text>; } >> flag`,
		`ln -sfT <target> <file>`, `ln -sT <target> <file>`,
		`mkdir <dir>`, `mkdir -p <dir> && echo <text> > <same>/a`, `rmdir <dir>`, `find <dir> -name '*.lock' -delete`,
	}
	ruleSteps = []string{
		`echo '<rule>' >> <rules>`, `echo '<rule>' > <rules>`, `rm <rules>`, `sed -i 1d <rules>`,
		`mv -T <dir> <dir>`, `mv -T <dir> <dir>`, `rm -r <dir>`,
		`top=$PWD; cd -P <dir> && mv -T $top/<same> $top/<dir>; echo <text> > y.lock; echo <text> >> a; ls -A`,
		`tar cf $T/tar --sort=name <dir> && rm -r <same> && tar xf $T/tar --no-same-owner`,
		`rm -rf $T/dir; cp -RP <dir> $T/dir && rm -rf <dir> && cp -RP $T/dir <same>`,
	}

	openModes = []string{"r", "w", "rw", "rw", "wa", "wa", "wac", "rwa", "wct", "rwc", "rwcx"}
	fileCalls = []string{
		"write=<text>", "write=<text>", "write=<text> tell", "fstat", "fstat", "tell", "end", "read", "read", "pwrite=<word>",
		"truncate=<size>", "fsync", "chmod=<mode>", "map poke=<word>", "map peek", "poke=<word>", "peek", "msync", "close",
		"rename=<file>,<file>", "unlink=<file>", "open=<file>,<open>", "swap",
	}
	dirCalls = []string{"list", "mkdir=sub list", "create=new list", "create=y.lock list", "remove=a list", "remove=x.lock"}
)

// joinedTool is a command of mews that joins the program's transaction, or on a plain directory, the like of it.
// It is for regular files that no rule ignores. If mews refuses, the program has been told so, and gives up.
const joinedTool = `#!/bin/sh
test -f $2 -a ! -L $2 || exit
if [ "$MEWS_TXN" ]; then "$MEWS" $1 $DIR/$2 || kill $PROGRAM; exit; fi
case $1 in cat) cat $2;; put) cat > $2;; append) cat >> $2;; rm) rm $2;; esac
`

// dice draws one program, or one commit by someone else.
type dice struct {
	*rand.Rand
	name  string
	near  []string // the files that this program favours, so that its steps bear on each other
	last  string   // the latest name drawn
	texts int
}

func newDice(seed uint64, round, number int) *dice {
	d := &dice{Rand: rand.New(rand.NewPCG(seed, uint64(round)<<20|uint64(number))), name: fmt.Sprintf("p%d.%d", round, number)}
	d.near = []string{d.pick(files...), d.pick(files...)}
	return d
}

func (d *dice) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d *dice) oneIn(n int) bool { return d.IntN(n) == 0 }

var placeholder = regexp.MustCompile(`<[a-z]+>`)

func (d *dice) fill(template string) string {
	return placeholder.ReplaceAllStringFunc(template, func(what string) string {
		switch what {
		case "<file>":
			d.last = d.pick(d.pick(files...), d.pick(d.near...))
		case "<dir>":
			d.last = d.pick(directories...)
		case "<rules>":
			d.last = d.pick(ruleFiles...)
		case "<same>":
		case "<text>": // is unique, and depends on what the program last saw
			d.texts++
			return fmt.Sprintf(`%s-%d-${#v}`, d.name, d.texts)
		default:
			return d.pick(map[string][]string{
				"<word>": {"on", "off"}, "<mode>": {"644", "755"}, "<size>": {"0", "2", "30", "5000"},
				"<top>": {"a", "b", "flag"}, "<target>": linkTargets, "<rule>": rules, "<open>": openModes,
			}[what]...)
		}
		return d.last
	})
}

func (d *dice) program() *program {
	p := &program{
		name: d.name, stdin: d.name + " first line\n" + d.name + " second line\n", fails: d.oneIn(20),
		mounted: d.oneIn(5), follow: d.oneIn(2), retries: []int{0, 2, 4}[d.IntN(3)], chdir: d.oneIn(2), stdinIsFile: d.oneIn(3),
	}
	// Under faults, requests are given up early, so that programs meet errors and carry on.
	if p.timeout = d.pick("20ms", "200ms", "1s", "1s"); !*faults {
		p.timeout = "30s"
	}
	for range 1 + d.IntN(1+d.IntN(8)) {
		step := d.step()
		p.bendsRules = p.bendsRules || slices.Contains(ruleSteps, step)
		p.steps = append(p.steps, d.fill(step))
	}
	return p
}

func (d *dice) step() string {
	switch n := d.IntN(100); {
	case n < 25:
		return d.pick(lookSteps...)
	case n < 68:
		return d.pick(writeSteps...)
	case n < 76:
		return d.pick(ruleSteps...)
	case n < 90:
		return "syscalls open=<file>,<open>" + d.calls(fileCalls, 7) + " 2>&1"
	case n < 96: // The shell opens the file, and the tool inherits it as its output.
		return "syscalls stdout" + d.calls(fileCalls[:7], 3) + " 2>&1 >> " + d.pick("log", "<file>")
	default:
		return "syscalls open=" + d.pick("<dir>", ".") + ",r" + d.calls(dirCalls, 3) + " 2>&1"
	}
}

func (d *dice) calls(choices []string, most int) (calls string) {
	for range 1 + d.IntN(most) {
		calls += " " + d.pick(choices...)
	}
	return calls
}

// These lines enclose what one attempt at a program prints.
const startMark, endMark = "=== start\n", "=== end "

// script drops what tools write to stderr, which may name temporary files, and prints their exit codes instead.
// Its last line says how far the cluster was known to have got by then.
func (p *program) script() string {
	var b strings.Builder
	fmt.Fprintf(&b, "export PROGRAM=$$; umask 022; exec 2>/dev/null; rm -f $T/copy $T/new $T/tar; printf %q\n", startMark)
	for _, step := range p.steps {
		if p.inOneShell && !strings.HasPrefix(step, "exec ") { // whose failure would end the shell
			fmt.Fprintf(&b, "%s; echo $?\n", step)
		} else {
			fmt.Fprintf(&b, "v=$(%s); printf '%%s: %%s\\n' $? \"$v\"\n", step)
		}
	}
	fmt.Fprintf(&b, "read -r now < $NOW; echo \"%s$now\"\n", endMark)
	if p.fails {
		fmt.Fprintf(&b, "exit %d\n", ownFailure)
	}
	return b.String()
}
