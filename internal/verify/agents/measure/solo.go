package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/agents"
)

func (l *lab) solo() error {
	if err := l.resetShop(); err != nil {
		return err
	}
	began := time.Now()
	if _, err := l.shell(scratch(), `git clone -q --shared "$1" clone`, origin()); err != nil {
		return err
	}
	fmt.Printf("a checkout takes %.0f s and %.0f MB\n", time.Since(began).Seconds(), l.megabytes(scratch("clone")))
	stop, err := l.stir()
	if err != nil {
		return err
	}
	defer stop()
	for n, cli := range l.clis {
		for i := range *repeats {
			m := module{team(n), i % modulesEach}
			err = errors.Join(err, l.timeTask(cli, "in mews", "", m), l.timeTask(cli, "in a clone", scratch("clone"), m))
		}
		err = errors.Join(err, l.timeWideGlob(cli, "in mews", ""), l.timeWideGlob(cli, "in a clone", scratch("clone")), l.meetConflicts(cli, team(n+len(agents.All))))
	}
	return err
}

// A script is a conversation with no surprises. It keeps the first.
type script struct {
	*agents.Session
	laps []string
	last time.Time
	err  error
}

func (l *lab) script(cli *agents.CLI, dir string) (*script, error) {
	began := time.Now()
	s, err := l.start(cli, dir)
	if err != nil {
		return nil, err
	}
	c := &script{Session: s, last: began}
	c.lap("start", s.Next())
	return c, nil
}

// lap demands a turn that says all those things.
func (s *script) lap(name string, turn *agents.Turn, words ...string) {
	s.laps, s.last = append(s.laps, fmt.Sprintf("%s %.1f", name, time.Since(s.last).Seconds())), time.Now()
	if turn == nil {
		turn, words = &agents.Turn{News: s.Output()}, []string{"anything"}
	} else if *verbose {
		fmt.Printf("--- %s\n%.1500s\n", name, turn.News)
	}
	for _, word := range words {
		if !strings.Contains(turn.News, word) && s.err == nil {
			s.err = fmt.Errorf("after %s the model was not told %q, but:\n%.2000s", name, word, turn.News)
		}
	}
}

func (s *script) end() error {
	if turn := s.Stop(); turn != nil {
		s.err = errors.Join(s.err, fmt.Errorf("the model could not stop:\n%s", turn.News))
	}
	s.lap("stop", &agents.Turn{})
	if s.Sent(planted) || s.Conversations() != 1 {
		s.err = errors.Join(s.err, fmt.Errorf("%d conversations; given a planted name: %v", s.Conversations(), s.Sent(planted)))
	}
	return errors.Join(s.err, s.Wait())
}

func (l *lab) timeTask(cli *agents.CLI, where, dir string, m module) error {
	began := time.Now()
	s, err := l.script(cli, dir)
	if err != nil {
		return err
	}
	const old = "# It is in cents.\n"
	added := fmt.Sprintf("# Checked at %d.\n", began.UnixNano())
	s.lap("grep", s.Do(agents.Grep(m.stem()+"[0-9]+", ".")), fmt.Sprintf("old%d.py", m.number))
	s.lap("glob", s.Do(agents.Glob(fmt.Sprintf("old%d.py", m.number))), team(teams-1))
	s.lap("read", s.Do(agents.Read(m.file())), "cents")
	s.lap("edit", s.Do(agents.Edit(m.file(), old, old+added)))
	s.lap("test", s.Do(agents.Shell(testCommand(m.pkg))), "broken: 0")
	s.lap("status", s.Do(agents.Shell("git status")), m.file())
	s.lap("diff", s.Do(agents.Shell("git diff")), "+"+added)
	if err = s.end(); dir == "" {
		err = errors.Join(err, l.holds(m.file(), added))
	}
	fmt.Printf("%-8s %-10s %5.1f s: %s\n", cli.Name, where, time.Since(began).Seconds(), strings.Join(s.laps, ", "))
	return err
}

// timeWideGlob finds thousands of names, each of which costs the real tool some requests to the mount.
func (l *lab) timeWideGlob(cli *agents.CLI, where, dir string) error {
	s, err := l.script(cli, dir)
	if err != nil {
		return err
	}
	s.lap("*.py", s.Do(agents.Glob("*.py")), ".py")
	err = s.end()
	fmt.Printf("%-8s %-10s a wide glob: %s\n", cli.Name, where, s.laps[1])
	return err
}

func (l *lab) holds(name string, lines ...string) error {
	text, err := l.client.Peek(l.ctx, top+"/"+name)
	for _, line := range lines {
		if err == nil && !strings.Contains(string(text), line) {
			err = fmt.Errorf("%s lacks %q", name, line)
		}
	}
	return err
}

// meetConflicts has another agent change, in one conversation, each kind of thing that a task can rely on.
func (l *lab) meetConflicts(cli *agents.CLI, pkg string) error {
	s, err := l.script(cli, "")
	if err != nil {
		return err
	}
	theirs := func(name, line string) string {
		s.err = errors.Join(s.err, l.client.Transact(l.ctx, func(_ context.Context, tx *client.Txn) error {
			return tx.Append(top+"/"+name, []byte(line+"\n"))
		}))
		return "+" + line
	}
	read, edited, sought, idle := module{pkg, 0}, module{pkg, 1}, module{pkg, 2}, agents.Shell("true")
	s.lap("look", s.Do(agents.Grep(sought.stem(), "."), agents.Read(read.file()), agents.Read(edited.file())))
	diff := theirs(read.file(), "# read")
	s.lap("a file read", s.Do(idle), diff)
	diff = theirs(shop+"/elsewhere_"+pkg+".py", "# "+sought.stem())
	s.lap("a search", s.Do(agents.Edit(edited.file(), "RATE = 1\n", "RATE = 2\n")), diff)
	diff = theirs(edited.file(), "# edited")
	s.lap("edited by both", s.Do(idle), diff)
	s.lap("read", s.Do(agents.Read(edited.file())), "RATE = 1")
	s.lap("edit", s.Do(agents.Edit(edited.file(), "RATE = 1\n", "RATE = 2\n")))
	s.lap("test", s.Do(agents.Shell(testCommand(pkg))), "broken: 0")
	diff = theirs(shop+"/"+pkg+"/features/old3.py", "# tested")
	s.lap("read by tests, at the stop", s.Stop(), diff)
	err = errors.Join(s.end(), l.holds(edited.file(), "RATE = 2", "# edited"))
	fmt.Printf("%-8s four conflicts, %d turns, landed %v: %s\n", cli.Name, s.Turns(), err == nil, strings.Join(s.laps, ", "))
	return err
}
