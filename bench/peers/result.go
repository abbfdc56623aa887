package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A result is one system's measured window. The cost of attempts that aborted is borne by those that landed.
type result struct {
	TasksPerS    float64 `json:"tasks_per_s"`
	ServerCPU    float64 `json:"server_cpu_ms_per_task"`
	ClientCPU    float64 `json:"client_cpu_ms_per_task"`
	ReadP50      float64 `json:"read_p50_ms"`
	ReadP99      float64 `json:"read_p99_ms"`
	ReadP999     float64 `json:"read_p999_ms"`
	ReadMax      float64 `json:"read_max_ms"`
	ListP99      float64 `json:"list_p99_ms"`
	CommitP50    float64 `json:"commit_p50_ms"`
	CommitP99    float64 `json:"commit_p99_ms"`
	CommitP999   float64 `json:"commit_p999_ms"`
	CommitMax    float64 `json:"commit_max_ms"`
	Tasks        int64   `json:"tasks"`
	Aborts       int64   `json:"aborts"` // all false: no two tasks conflict
	WrongAnswers int64   `json:"wrong_answers"`
	DiskBytes    int64   `json:"disk_bytes_written"`
	ServerCores  int     `json:"server_cores"`
	BusyCores    float64 `json:"server_cores_busy"`
	Setup        string  `json:"setup"`
}

func newResult(o options, t tally, u usage) result {
	perTask := func(d time.Duration) float64 { return round(d.Seconds() * 1000 / float64(t.tasks)) }
	ms := func(h *hdrhistogram.Histogram, percent float64) float64 {
		return float64(h.ValueAtPercentile(percent)) / 1000
	}
	return result{
		TasksPerS: round(float64(t.tasks) / u.wall.Seconds()), ServerCPU: perTask(u.serverCPU), ClientCPU: perTask(u.clientCPU),
		ReadP50: ms(t.reads, 50), ReadP99: ms(t.reads, 99), ReadP999: ms(t.reads, 99.9), ReadMax: ms(t.reads, 100),
		ListP99:   ms(t.lists, 99),
		CommitP50: ms(t.commits, 50), CommitP99: ms(t.commits, 99), CommitP999: ms(t.commits, 99.9), CommitMax: ms(t.commits, 100),
		Tasks: t.tasks, Aborts: t.aborts, WrongAnswers: t.wrong, DiskBytes: u.diskBytes,
		ServerCores: len(o.cores), BusyCores: round(u.serverCPU.Seconds() / u.wall.Seconds()),
	}
}

func round(x float64) float64 { return math.Round(x*100) / 100 }

func (r result) verdict() error {
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%d wrong answers", r.WrongAnswers)
	}
	return nil
}

// results are by system.
type results map[string]result

func (all results) print(w io.Writer, asJSON bool) error {
	if asJSON {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(all)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\ttasks/s\tserver ms/task\tclient ms/task\tread p99 ms\tcommit p99 ms\tcores busy\tdisk KiB/task\taborts\twrong\t")
	for _, s := range systems {
		if r, ok := all[s.name]; ok {
			fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f of %d\t%d\t%d\t%d\t\n", s.name, r.TasksPerS, r.ServerCPU, r.ClientCPU,
				r.ReadP99, r.CommitP99, r.BusyCores, r.ServerCores, r.DiskBytes/r.Tasks>>10, r.Aborts, r.WrongAnswers)
		}
	}
	return table.Flush()
}
