package workload

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// A skewed is a log-normal distribution, fitted to two percentiles and cut off at a maximum.
type skewed struct{ p50, p99, most float64 }

// Fitted to the histories of four large open-source repositories.
var (
	fileBytes       = skewed{p50: 1500, p99: 140_000, most: 4 << 20}
	filesInDir      = skewed{p50: 2, p99: 60, most: 2000}
	changesPastFive = skewed{p50: 4.5, p99: 95, most: 195}
)

func (s skewed) draw(r *rand.Rand) int {
	const z99 = 2.326 // standard deviations from the median to the 99th percentile
	return int(math.Round(min(s.p50*math.Pow(s.p99/s.p50, r.NormFloat64()/z99), s.most)))
}

var words = []string{
	"api", "auth", "cache", "client", "codec", "config", "core", "event", "handler", "index",
	"model", "parser", "queue", "render", "router", "schema", "server", "store", "stream", "worker",
}

func word(r *rand.Rand) string { return words[r.IntN(len(words))] }

// layOut makes a package of n files under top. Files of one directory are neighbours in the result.
func layOut(r *rand.Rand, top workspace.Path, n int) []trace.File {
	files := make([]trace.File, 0, n)
	for dirs := []workspace.Path{top}; len(files) < n; {
		dir := dirs[len(dirs)-1]
		for range min(max(filesInDir.draw(r), 1), n-len(files)) {
			name := fmt.Sprintf("%s_%d.go", word(r), len(files))
			files = append(files, trace.File{Path: dir.Join(name), Size: int64(fileBytes.draw(r))})
		}
		dirs = append(dirs, dirs[r.IntN(len(dirs))].Join(fmt.Sprintf("%s%d", word(r), len(dirs))))
	}
	return files
}
