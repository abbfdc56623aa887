package txn

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// crawlPaths is how many paths a command must have read for it to be a crawl.
const crawlPaths = 500

// Crawls returns the commands that have read very many paths, and marks the reads of [Draft.Request] that only they made.
func (d *Draft) Crawls(reads []*api.Observation) (crawls []*api.Crawl) {
	if len(d.reads.commands) < crawlPaths {
		return nil
	}
	type extent struct {
		dir           workspace.Path
		paths, number uint32
	}
	extents := map[string]*extent{}
	for s, commands := range d.reads.commands {
		for _, command := range commands {
			if extents[command] == nil {
				extents[command] = &extent{dir: s.Path}
			}
			extents[command].paths++
			extents[command].dir = extents[command].dir.Common(s.Path)
		}
	}
	for _, command := range slices.Sorted(maps.Keys(extents)) {
		if e := extents[command]; e.paths >= crawlPaths {
			crawls = append(crawls, &api.Crawl{Program: programOf(command), Dir: api.Escape(e.dir), Paths: e.paths})
			e.number = uint32(len(crawls))
		}
	}
	for _, o := range reads {
		commands := d.reads.commands[Subject{Path: decodePath(o.Path), How: o.How}]
		if len(commands) > 0 && !slices.ContainsFunc(commands, func(c string) bool { return extents[c].number == 0 }) {
			o.Crawl = extents[commands[0]].number
		}
	}
	return crawls
}

var (
	// preamble is what is known to come before a command's program: changes of directory, and plain assignments.
	preamble    = regexp.MustCompile(`^(?:(?:cd +[\w./-]+ *(?:&&|;)|\w+=[\w./:,-]* |env |time )\s*)*`)
	programWord = regexp.MustCompile(`^(?:/(?:\S+/)?s?bin/)?([\w.+-]{1,32})(?:\s|$)`)
)

// programOf is all that others are told of a command. Its other words may be secrets, or paths that
// they may not see, and so may the name of a script in the tree. So what is not plainly a program gets no name.
func programOf(command string) string {
	m := programWord.FindStringSubmatch(strings.TrimPrefix(command, preamble.FindString(command)))
	if m == nil || m[1] == "cd" || m[1] == "export" {
		return "sh"
	}
	return m[1]
}
