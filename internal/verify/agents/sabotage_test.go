package agents_test

import (
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// This adds a conversation for each hook and moment (130 for two of the agents), which is too slow for every run. Turn it on after a
// change to the hooks, or for a new version of an agent. See journal/hooks.md.
var everyHook = flag.Bool("every-hook", false, "also kill each hook of a conversation in turn, alone and with all that follow it")

//go:embed testdata/saboteur.sh
var saboteur []byte

// moments are when, in its life, a hook is killed.
var moments = []string{"before-asking", "before-printing", "while-printing", "after-printing"}

const all = 1000 // hooks

func sabotage() map[string]func(*world) {
	scenarios := map[string]func(*world){}
	add := func(spare, kill int, moment string) {
		scenarios[fmt.Sprintf("hooks-killed-%s-spare%d-kill%d", moment, spare, kill)] = func(w *world) { hooksKilled(w, spare, kill, moment) }
	}
	add(0, all, "before-printing")
	add(0, all, "after-printing")
	for _, moment := range moments {
		for spare := 0; *everyHook && spare < 8; spare++ {
			add(spare, 1, moment)
			add(spare, all, moment)
		}
	}
	return scenarios
}

// kill spares so many hooks from now, and kills so many after those. It puts a script in the place of this world's mews.
func (w *world) kill(spare, kill int, moment string) {
	at := func(name string) string { return filepath.Join(w.tmp, name) }
	check(w.T, errors.Join(os.RemoveAll(at("hooks")), os.RemoveAll(at("killed")), agents.WriteFiles(w.tmp, map[string]string{
		"plan": fmt.Sprintln(spare, kill, moment), "hooks/.keep": "",
	})))
	if os.Mkdir(at("real"), 0o777) == nil {
		check(w.T, errors.Join(os.Rename(at("mews"), at("real/mews")), os.Link(filepath.Join(work, "saboteur"), at("mews"))))
	}
}

func (w *world) killed() bool {
	_, err := os.Stat(filepath.Join(w.tmp, "killed"))
	return err == nil
}

// hooksKilled has a model that repairs its work if it ever hears of the change. Its first version must not land.
func hooksKilled(w *world, spare, kill int, moment string) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Write("out.txt", "the limit is 10\n"))
	word := w.change("src/limit.txt", "limit is %s\n")
	w.kill(spare, kill, moment)

	turn, repaired := s.Do(idle), ""
	for left := 6; turn != nil && left > 0; left-- {
		if repaired == "" && s.Sent(word) {
			repaired = "the limit is " + word + "\n"
			turn = s.Do(agents.Shell("echo the limit is " + word + " >out.txt"))
		} else {
			turn = s.Stop()
		}
	}
	if spare == 0 && !w.killed() {
		w.Fatal("no hook was killed")
	}
	switch err := s.Wait(); {
	case err != nil && repaired == "":
		w.holds("out.txt", "")
	case err != nil: // it may have been refused, for want of proof that it had heard
	case repaired == "":
		w.Fatal("the task landed, though the model never heard of the change")
	default:
		w.holds("out.txt", repaired)
	}
}

// hooksKilledOnce shows that news that was lost with a hook is sent again.
func hooksKilledOnce(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Write("out.txt", "mine\n"))
	for _, moment := range moments {
		word := w.change("src/limit.txt", "limit is %s\n")
		w.kill(0, all, moment)
		if s.do(idle); !w.killed() {
			w.Fatal("no hook was killed")
		}
		w.kill(0, 0, moment)
		if s.do(idle); !s.Sent(word) {
			w.Fatalf("the news was lost with a hook that was killed %s", moment)
		}
	}
	w.lands(s)
	w.holds("out.txt", "mine\n")
}
