package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// A task adds a feature that calls some modules, renames the first one's function with all its calls, or raises its rate.
type task struct {
	id      int
	kind    string
	modules []module // the last is the core's
}

func newTask(id int, random *rand.Rand) task {
	pkg := team(random.IntN(teams))
	t := task{id: id, kind: "feature", modules: []module{{pkg, random.IntN(modulesEach)}, {core, random.IntN(modulesEach)}}}
	switch n := random.IntN(100); {
	case n < 20:
		t.kind = "rename"
	case n < 35:
		t.kind = "rate"
	case n < 38:
		t.kind, t.modules = "rename", []module{t.modules[1], t.modules[0]}
	}
	return t
}

func (t task) team() string {
	return t.modules[slices.IndexFunc(t.modules, func(m module) bool { return m.pkg != core })].pkg
}

// A model does a task, and knows nothing but what is in its context.
type model struct {
	task
	*agents.Session
	random *rand.Rand
	turn   *agents.Turn
	// stale says that a notice has shown a change which its work must follow.
	stale bool
	// The turns of its last conversation that it would also have taken alone.
	needed   int
	repeated bool
}

// do takes a turn, and returns what the tools said.
func (m *model) do(steps ...agents.Step) string {
	if m.turn == nil {
		return ""
	}
	time.Sleep(time.Duration(float64(*think) * (0.5 + m.random.Float64())))
	if !m.repeated {
		m.needed++
	}
	if m.turn = m.Do(steps...); m.turn == nil {
		return ""
	}
	_, notice, _ := strings.Cut(m.turn.News, "mews: ")
	notice, _, _ = strings.Cut(notice, "[mews ")
	result := strings.Replace(strings.Join(m.turn.Results, "\n"), notice, "", 1)
	if *verbose {
		fmt.Printf("--- task %d (%s)\n%.3000s\n", m.id, m.kind, m.turn.News)
	}
	for _, used := range m.modules {
		changed := regexp.MustCompile(`(?m)^\+.*` + used.stem())
		if m.kind == "feature" {
			changed = regexp.MustCompile(`(?m)^\+def ` + used.stem())
		}
		m.stale = m.stale || changed.MatchString(notice) && (m.kind == "feature" || m.kind == "rename" && used == m.modules[0])
	}
	m.stale = m.stale || strings.Contains(notice, "\n- ") || strings.Contains(notice, "fails on the tree")
	return result
}

// converse is one conversation: about as many calls as a real bug fix takes, most of them to look around.
func (m *model) converse(push bool) {
	m.needed, m.repeated = 0, false
	m.do(agents.Shell("ls " + shop + "/" + m.team()))
	for _, used := range m.modules {
		m.do(agents.Read(used.file()))
	}
	m.do(agents.Grep("def quote_"+m.team(), shop))
	m.do(agents.Read(shop + "/check.py"))
	m.do(agents.Read(fmt.Sprintf("%s/%s/features/old%d.py", shop, m.team(), m.modules[0].number)))
	for range 8 + m.id%8 {
		m.do(agents.Shell("python3 -c 'print(1)'"))
	}
	m.change()
	m.do(agents.Shell("git status --short"))
	m.do(agents.Shell("git diff"))
	if push {
		m.push()
	}
	for first := true; m.turn != nil && (first || !m.turn.Fresh); first = false {
		for m.repeated = true; m.stale && m.turn != nil; {
			m.change()
		}
		m.repeated = !first
		m.do()
	}
}

// push rebases, and where git finds a conflict, makes the change again on the new main line.
func (m *model) push() {
	const push = `git add -A --sparse && git commit -qm task; for i in $(seq 100); do
		git fetch -q origin main --refmap= && git rebase -q FETCH_HEAD || { git rebase --abort; git reset -q --hard FETCH_HEAD; echo CONFLICT; break; }
		git push -q "$(git remote get-url origin)" HEAD:main 2>/dev/null && break; done`
	for strings.Contains(m.do(agents.Shell("sh -c '"+push+"'")), "CONFLICT") {
		m.repeated = true
		m.change()
	}
}

// change makes the tree what the task wants, from whatever it is now, and runs the tests.
func (m *model) change() {
	m.stale = false
	first := m.modules[0]
	switch m.kind {
	case "feature":
		found := m.do(agents.Grep("def ("+first.stem()+"|"+m.modules[1].stem()+")", shop))
		var names []string
		for _, used := range m.modules {
			names = append(names, regexp.MustCompile(used.stem()+`\d+`).FindString(found))
		}
		m.do(agents.Shell(fmt.Sprintf("cat > %s/%s/features/new%d.py <<EOF\n%sEOF", shop, m.team(), m.id, feature(m.modules, names))))
	case "rate":
		var rate int
		_, _ = fmt.Sscanf(regexp.MustCompile(`RATE = \d+`).FindString(m.do(agents.Read(first.file()))), "RATE = %d", &rate)
		m.do(agents.Edit(first.file(), fmt.Sprintf("RATE = %d\n", rate), fmt.Sprintf("RATE = %d\n", 1000+m.id)))
	case "rename":
		files := regexp.MustCompile(shop+`/\S+\.py`).FindAllString(m.do(agents.Shell("grep -rl "+first.stem()+" "+shop)), -1)
		m.do(agents.Shell(fmt.Sprintf("sed -i 's/%s[0-9]*/%[1]s%d/' %s", first.stem(), 1000+m.id, strings.Join(files, " "))))
	}
	m.do(agents.Shell(testCommand(m.team())))
}
