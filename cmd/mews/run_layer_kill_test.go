package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var layerKills = flag.Int("layer-kills", 8, "how many runs TestALayerIsWholeWheneverItsMountIsKilled starts")

// Each run rewrites, relinks and replaces a set of files, all with its own number. It is killed at some moment
// from its first write to after its end, when the layer is being saved and swept. The next must find one run's whole set.
func TestALayerIsWholeWheneverItsMountIsKilled(t *testing.T) {
	const install = `mkdir -p build/kept; rm -rf build/new; mkdir build/new
		for i in $(seq 100); do echo $N > build/kept/$i; echo $N > build/new/$i; done; rm -rf build/linked; cp -al build/new build/linked`
	const whole = `test $(ls build/*/* | wc -l) = 300; cat build/*/* | uniq -c; test build/new/1 -ef build/linked/1`
	s := startForRuns(t).newShell(t)
	s.must(t, "echo build/ > .gitignore; N=0; "+install)
	last, outcomes := "0", map[bool]int{}
	for n := 1; n <= *layerKills; n++ {
		script := []string{"echo > $T/now; " + install, install + "; echo > $T/now"}[min(n%4, 1)]
		got := s.start(t, "sh", "-c", `rm -f now; mkfifo now; mews run -C $D -- sh -ec "$0" & read _ < now; sleep $1; grep -qsx "PPid:.$$" /proc/$!/status && kill -9 $!; wait`,
			fmt.Sprintf("N=%d; %s", n, script), fmt.Sprintf("%.4f", rand.Float64()*rand.Float64()*0.1))
		s.start(t, "sh", "-c", `for lock in $MEWS_HOME/run/*/lock; do flock $lock true; done`)
		found := s.run(t, whole)
		count, number, _ := strings.Cut(strings.TrimSpace(strings.Split(found.stdout, "{")[0]), " ")
		if found.code != exitDone || count != "300" || number != last && number != fmt.Sprint(n) {
			t.Fatalf("after run %d (%s), and with %s before, the layer has: %s", n, got, last, found)
		}
		outcomes[number != last]++
		last = number
	}
	t.Logf("%d runs were saved, and %d were not", outcomes[true], outcomes[false])
}
