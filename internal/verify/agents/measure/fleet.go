package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/workspace"
)

// A result is how one task went.
type result struct {
	landed          bool
	turns, repeated int
	setUp, took     time.Duration // until the model has the prompt, and in all
}

func (l *lab) fleet() (err error) {
	for way := range strings.SplitSeq(*ways, ",") {
		err = errors.Join(err, l.runFleet(way))
	}
	return err
}

func (l *lab) runFleet(way string) error {
	if err := errors.Join(os.RemoveAll(scratch()), l.resetShop()); err != nil {
		return err
	}
	start, err := l.client.Begin(l.ctx)
	if err != nil {
		return err
	}
	if way == "git" { // which could not take the other commits
		_, err = l.shell(scratch(), `git clone -q --shared --sparse "$1" clone; cd clone; git config gc.auto 0; git sparse-checkout set --sparse-index `+shop, origin())
	} else if stop, err := l.stir(); err != nil {
		return err
	} else {
		defer stop()
	}
	if err != nil {
		return err
	}
	began, results := time.Now(), l.runTasks(way)
	took := time.Since(began)
	disk := l.megabytes(scratch("{tree*,clone/.git/worktrees,mews}")) / float64(*tasks)
	versions, broken, err := l.breakages(way, start.Snapshot())
	var landed, turns, repeated int
	for _, r := range results {
		if turns, repeated = turns+r.turns, repeated+r.repeated; r.landed {
			landed++
		}
	}
	median := func(of func(result) time.Duration) float64 {
		slices.SortFunc(results, func(a, b result) int { return cmp.Compare(of(a), of(b)) })
		return of(results[len(results)/2]).Seconds()
	}
	fmt.Printf("%-8s landed %d of %d in %.0f s; %d turns, %d repeated; median task %.0f s, to the first turn %.1f s; %.2f MB a task; %d of %d commits broke the main line\n",
		way, landed, *tasks, took.Seconds(), turns, repeated, median(func(r result) time.Duration { return r.took }),
		median(func(r result) time.Duration { return r.setUp }), disk, broken, versions)
	return err
}

func (l *lab) runTasks(way string) []result {
	results, todo, random := make([]result, *tasks), make(chan task, *tasks), rand.New(rand.NewPCG(*seed, 0))
	for id := range *tasks {
		todo <- newTask(id, random)
	}
	close(todo)
	var wg sync.WaitGroup
	for i := range *size {
		wg.Go(func() {
			time.Sleep(*think * time.Duration(10*i) / time.Duration(*size)) // a fleet does not start all at once
			for t := range todo {
				var err error
				if results[t.id], err = l.runTask(way, t); err != nil {
					fmt.Printf("%s: task %d (%s) did not land: %v\n", way, t.id, t.kind, err)
				}
			}
		})
	}
	wg.Wait()
	return results
}

func (l *lab) runTask(way string, t task) (result, error) {
	began, cli := time.Now(), l.clis[t.id%len(l.clis)]
	var dir string
	flags := map[string][]string{"verify": {"--verify", testCommand(t.team())}, "restart": {"--no-repair", "--retries", "30"}}[way]
	if way == "git" {
		dir = scratch(fmt.Sprint("tree", t.id))
		const add = `exec 9> ../lock; flock 9; git fetch -q origin main --refmap=; git worktree add -q --detach "$1" FETCH_HEAD`
		if _, err := l.shell(scratch("clone"), add, dir); err != nil {
			return result{}, err
		}
	}
	s, err := l.start(cli, dir, flags...)
	if err != nil {
		return result{}, err
	}
	m := &model{task: t, Session: s, random: rand.New(rand.NewPCG(*seed, uint64(t.id))), turn: s.Next()}
	setUp := time.Since(began)
	for m.turn != nil {
		m.converse(way == "git")
	}
	if err = s.Wait(); err != nil {
		out := s.Output()
		err, m.needed = fmt.Errorf("%s: %w: %s", cli.Name, err, out[max(len(out)-600, 0):]), 0
	}
	return result{landed: err == nil, turns: s.Turns(), repeated: s.Turns() - m.needed, setUp: setUp, took: time.Since(began)}, err
}

// breakages runs all the shop's tests at each commit of the main line, and counts those at which a feature fails that did not before.
func (l *lab) breakages(way string, since workspace.Timestamp) (versions, broken int, _ error) {
	checkouts, err := l.mewsVersions(since)
	if way == "git" {
		checkouts, err = l.gitVersions()
	}
	var all []string
	for n := range teams {
		all = append(all, team(n))
	}
	var before []string
	for _, checkOut := range checkouts {
		dir := scratch("version")
		if err := cmp.Or(os.RemoveAll(dir), os.Mkdir(dir, 0o777), checkOut(dir)); err != nil {
			return 0, 0, err
		}
		out, _ := l.shell(dir, testCommand(strings.Join(all, " "))+" | cut -d' ' -f1-3")
		if !strings.Contains(out, "broken:") {
			return 0, 0, errors.New(out)
		}
		failing := slices.DeleteFunc(strings.Split(out, "\n"), func(line string) bool { return !strings.HasPrefix(line, "FAIL") })
		if slices.ContainsFunc(failing, func(line string) bool { return !slices.Contains(before, line) }) {
			broken++
		}
		before = failing
	}
	return len(checkouts), broken, err
}

func (l *lab) gitVersions() (checkouts []func(dir string) error, _ error) {
	hashes, err := l.shell(origin(), "git rev-list --reverse shop..main")
	for hash := range strings.FieldsSeq(hashes) {
		checkouts = append(checkouts, func(dir string) error {
			_, err := l.shell(dir, `git --git-dir="$1" archive --prefix=`+shop+`/ $2:`+shop+` | tar -x`, origin(), hash)
			return err
		})
	}
	return checkouts, err
}

func (l *lab) mewsVersions(since workspace.Timestamp) (checkouts []func(dir string) error, _ error) {
	for commit, err := range l.client.History(l.ctx, top+"/"+shop) {
		if err != nil {
			return nil, err
		} else if commit.At <= since {
			break
		}
		checkouts = append(checkouts, func(dir string) error {
			files := map[string]string{}
			err := l.client.At(l.ctx, commit.At).Scan(top+"/"+shop, true, func(name string, e *api.Entry, c *api.Content) error {
				if e.Kind == api.Kind_FILE {
					files[strings.TrimPrefix(name, top+"/")] = string(c.GetData())
				}
				return nil
			})
			return cmp.Or(err, agents.WriteFiles(dir, files))
		})
	}
	slices.Reverse(checkouts)
	return checkouts, nil
}
