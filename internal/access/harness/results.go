package harness

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/repair"
)

// cutMark is what the harnesses put in a result from which they have left something out, or whose command has not ended.
// A file that holds such words costs the model a page of diffs, and no more.
var cutMark = regexp.MustCompile(strings.Join([]string{
	`<persisted-output>|Output too large|Warning: truncated output|\d+ (characters|chars|lines|tokens|bytes) (truncated|omitted)`,
	`content has been truncated|[Oo]utput truncated|\[truncated\]|line truncated to|[Rr]esults (are )?(truncated|limited to)|Omitted long`,
	`Use offset=\d+ to continue|\(Showing \d+ of \d+ entries`,
	`moved to (the )?background|running in background|Process running with session|terminated command after|was automatically cancelled`,
}, "|"))

// results follows the calls of one turn, from the output of each to what the harness has put before the model.
// A call that failed has an entry that is nil.
type results map[string]*string

// succeeded notes the output of a call, unless the call is known to have failed.
func (r results) succeeded(id, output string) {
	if _, known := r[id]; !known && !cutMark.MatchString(output) {
		r[id] = new(repair.Visible(output))
	}
}

func (r results) failed(id string) { r[id] = nil }

// reached takes the records of the turn's results, and tells the task of each call whose output is whole in one.
func (r results) reached(task *repair.Task, records []string) {
	var texts []string
	for _, record := range records {
		for _, text := range stringsIn(record) {
			texts = append(texts, repair.Visible(text))
		}
	}
	for id, output := range r {
		if output != nil && slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, *output) }) {
			task.Shown(id)
		}
	}
	clear(r)
}
