package trace

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// leastTaskTime bounds what is written of an endless trace that never thinks.
const leastTaskTime = 100 * time.Millisecond

// Write saves t in dir, which must not hold a trace already. It gives each agent
// enough tasks to think for the given time, or all that it has.
func Write(dir string, t Trace, think time.Duration) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	if err := writeLines(filepath.Join(dir, treeFile), func(out *json.Encoder) error {
		return writeFiles(out, t)
	}); err != nil {
		return err
	}
	return writeLines(filepath.Join(dir, tasksFile), func(out *json.Encoder) (err error) {
		for agent := 0; agent < t.Agents() && err == nil; agent++ {
			err = writeTasks(out, t, agent, think)
		}
		return err
	})
}

func writeFiles(out *json.Encoder, t Trace) error {
	for file, err := range t.Files() {
		if err == nil {
			err = out.Encode(file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func writeTasks(out *json.Encoder, t Trace, agent int, left time.Duration) error {
	for task, err := range t.Tasks(agent) {
		if err == nil {
			err = out.Encode(formatTask(agent, task))
		}
		if left -= max(task.Think(), leastTaskTime); err != nil || left <= 0 {
			return err
		}
	}
	return nil
}

func writeLines(name string, fill func(*json.Encoder) error) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	return errors.Join(fill(json.NewEncoder(w)), w.Flush(), f.Close())
}
