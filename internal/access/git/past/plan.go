package past

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/imported"
)

// A plan is an invocation whose revisions have been resolved.
type plan struct {
	*invocation
	query     query
	args      []string // the options, and the revisions as a miniature knows them
	revisions []string // only those
	paths     []string // the pathspecs
	objects   []string // those of the revisions that name files
	parents   []string // revisions that a diff is to be made with, and without which git would take the miniature's work tree
	warnings  []string

	commits  int      // how many operands name commits, and not files
	positive bool     // some commit is to be shown, or walked back from
	bounded  bool     // some commit is excluded, with its ancestors
	shown    []string // the files whose content at HEAD git will print
}

// resolve asks which operands are revisions, and what they name.
func (in *invocation) resolve(ask asker) (*plan, error) {
	p := &plan{invocation: in, paths: slices.Clone(in.paths)}
	words := slices.Clone(in.words)
	if last := lastOperand(words); in.isBlame() && !in.hasDash && last >= 0 {
		p.paths = []string{words[last].operand}
		words = slices.Delete(words, last, last+1)
	}
	mayBePaths := !in.hasDash && len(p.paths) == 0 && in.takesPaths()
	names := []name{{Word: indexName}, {Word: workName}}
	for _, w := range words {
		if w.option == nil {
			names = append(names, in.namesIn(w.operand, mayBePaths)...)
		}
	}
	var r resolution
	if err := ask(request{Names: names}, &r); err != nil {
		return nil, err
	}
	p.query.Snapshot, p.warnings = r.Snapshot, r.Warnings
	index, work := r.Points[0], r.Points[1]
	points, isPath := r.Points[2:], r.IsPath[2:]
	excluding := false
	for _, w := range words {
		if w.option != nil {
			p.args, excluding = append(p.args, w.option...), excluding != (w.option[0] == "--not")
			continue
		}
		n := len(in.namesIn(w.operand, false))
		if err := p.addOperand(w.operand, points[:n], isPath[0], mayBePaths, excluding); err != nil {
			return nil, err
		}
		points, isPath = points[n:], isPath[n:]
	}
	p.addDefaults(r, index, work)
	for i, spec := range p.paths {
		p.paths[i] = in.relative(spec)
	}
	p.choose()
	return p, nil
}

func lastOperand(words []word) int {
	for i, w := range slices.Backward(words) {
		if w.option == nil {
			return i
		}
	}
	return -1
}

func (in *invocation) namesIn(operand string, mayBePath bool) (names []name) {
	pieces, _ := in.split(operand)
	for _, piece := range pieces {
		if piece.isRevision {
			names = append(names, name{Word: piece.text})
		}
	}
	for i := range names {
		if mayBePath {
			names[i].Path = in.fromTop(operand)
		}
	}
	return names
}

// addOperand follows git: an operand is a revision if it can be, and otherwise a path, as are all after it.
func (p *plan) addOperand(operand string, points []point, exists, mayBePath, excluding bool) error {
	if slices.ContainsFunc(points, func(p point) bool { return p.Layer == nowhere }) || mayBePath && len(p.paths) > 0 {
		isPattern := strings.ContainsAny(operand, `*?[`) || strings.HasPrefix(operand, ":") && !strings.HasPrefix(operand, ":/") || operand == ":/"
		if p.Name == "rev-parse" && strings.HasPrefix(operand, ":") {
			return fmt.Errorf(`git rev-parse %s is not supported in a mews mount; use "git ls-files -s PATH" or "git log --grep"`, operand)
		} else if !mayBePath || !exists && !isPattern {
			return p.unknown(operand)
		}
		p.paths = append(p.paths, operand)
		return nil
	}
	pieces, file := p.split(operand)
	var text strings.Builder
	for _, piece := range pieces {
		if piece.isRevision {
			if piece.text != "HEAD" { // which a miniature knows, and git may repeat
				piece.text = points[0].Text
			}
			p.query.Points, points = append(p.query.Points, points[0]), points[1:]
		}
		text.WriteString(piece.text)
	}
	p.addRevision(text.String())
	switch last := p.query.Points[len(p.query.Points)-1]; {
	case file != "":
		p.objects = append(p.objects, text.String())
		if p.query.Files = append(p.query.Files, file); last.Current {
			p.shown = append(p.shown, file)
		}
	case pieces[0].text == "^" || excluding:
		p.commits, p.bounded = p.commits+1, true
	case len(pieces) == 3:
		p.commits, p.bounded, p.positive = p.commits+2, true, true
	case p.Name == "diff" && len(pieces) == 2 && pieces[1].text != "^@": // A^! and A^- are a commit and its parents
		p.commits, p.positive, p.query.Parents = p.commits+2, true, true
		p.parents = append(p.parents, strings.TrimSuffix(text.String(), pieces[1].text)+"^")
	default:
		p.commits, p.positive, p.query.Parents = p.commits+1, true, p.query.Parents || len(pieces) > 1
	}
	return nil
}

func (p *plan) addRevision(text string) {
	p.args, p.revisions = append(p.args, text), append(p.revisions, text)
}

func (p *plan) unknown(operand string) error {
	if p.Name == "rev-parse" && p.hasAny("-q", "--quiet") {
		return mini.Exit(1)
	}
	hint := "In a mews mount a revision is HEAD, main, origin/main, an imported tag, or a commit that git log still shows,\n" +
		"with ~N or ^ if need be. Use '--' before a path that no longer exists."
	if p.Name == "diff" && !meantAsRevision.MatchString(operand) { // it is more likely a path, so git's own words are the help
		hint = "Use '--' to separate paths from revisions, like this:\n'git <command> [<revision>...] -- [<file>...]'"
	}
	return fmt.Errorf("ambiguous argument '%s': unknown revision or path not in the working tree.\n%s", operand, strings.Join(append([]string{hint}, p.warnings...), "\n"))
}

var meantAsRevision = regexp.MustCompile(`[~^@]|^(origin/|master$|[0-9a-f]{7,40}$)`)

// addDefaults adds the commits that a command means without naming them.
func (p *plan) addDefaults(r resolution, index, work point) {
	switch {
	case p.listsTags(), p.has(allTags) && (p.Name == "rev-parse" || p.walks() && len(p.query.Points) == 0):
		p.query.Points = append(p.query.Points, point{Layer: older})
	case p.Name == "diff" && p.commits == 1:
		if p.hasAny("--cached", "--staged") {
			p.args, work = slices.DeleteFunc(p.args, func(a string) bool { return a == "--cached" || a == "--staged" }), index
		}
		p.addRevision(work.Text)
		p.query.Points = append(p.query.Points, work)
	case p.isBlame() && !p.positive: // which starts from the work tree
		p.query.Points = append(p.query.Points, r.Head)
	case len(p.query.Points) == 0 && p.Name != "rev-list":
		p.addRevision("HEAD")
		p.query.Points, p.commits = append(p.query.Points, r.Head), 1
	}
	if !slices.ContainsFunc(p.query.Points, func(p point) bool { return p.Current }) {
		return
	} else if p.isBlame() && len(p.paths) > 0 {
		p.shown = append(p.shown, p.fromTop(p.paths[0]))
	}
	p.query.Points, p.query.Head = append(p.query.Points, r.Head, r.Base), r.Head.Text
}

// walks reports whether the command goes back from its commits until it has enough.
func (p *plan) walks() bool {
	return slices.Contains([]string{"log", "whatchanged", "rev-list", "shortlog"}, p.Name) && !p.bounded
}

// printsParents reports whether git may print in full the parent of a commit that is named, which would otherwise be a stand-in.
func (p *plan) printsParents() bool {
	namesThem := slices.ContainsFunc(p.revisions, func(r string) bool { return strings.HasSuffix(r, "^@") })
	return p.Name == "show" && (namesThem || p.hasAny("--boundary")) || p.Name != "diff" && p.bounded && namesThem
}

// choose describes the smallest miniature in which git will print what it would in a whole repository.
func (p *plan) choose() {
	q, lines := &p.query, p.lineRanges()
	q.Parents = q.Parents || p.has(showsParent) || p.has(parentField)
	q.Follow = p.hasAny("--follow") || len(lines) > 0
	showsOthers := p.Name != "diff" && p.hasAny("--sparse", "--boundary") // commits that changed nothing in the paths
	if !p.hasAny("--full-diff") && !showsOthers && !p.printsParents() {
		q.Scope = p.scope(slices.Concat(p.paths, lines))
	}
	if len(q.Files) > 0 && (p.commits == 0 || len(q.Scope) > 0) {
		q.Scope = append(q.Scope, q.Files...)
	}
	q.Files = append(q.Files, p.scope(lines)...)
	diffs := slices.ContainsFunc(p.options, func(o string) bool { return !needsNoDiff.MatchString(o) && !noPatch.MatchString(o) })
	switch p.Name {
	case "blame", "annotate":
		diffs, q.Follow, q.Parents, q.Depth = true, true, q.Parents || p.hasAny("-p"), everything
		q.Scope, q.Files = nil, nil
		for _, name := range p.paths {
			q.Scope = append(q.Scope, p.fromTop(name))
		}
		q.Files = q.Scope
	case "show", "cat-file":
		q.Sparse, q.Depth, q.Parents = !p.bounded, min(p.commits, 1), q.Parents || p.Name == "cat-file" && p.commits > 0
		diffs = true // even with -s, it looks for renames
	case "diff":
		diffs, q.Sparse = true, true
	case "rev-parse", "merge-base":
		diffs, q.Sparse = len(q.Files) > 0, true
	case "describe":
		diffs, q.Depth = false, everything
	case "rev-list", "shortlog", "tag", "for-each-ref", "show-ref":
		diffs = false
	case "whatchanged":
		diffs = true
	}
	if p.bounded {
		q.Depth = 0
	}
	if q.Parents {
		q.Depth = max(q.Depth, 1)
	}
	if p.printsParents() {
		q.Sparse, q.Depth = false, 2
	}
	if diffs {
		q.Detail = imported.Blobs
	} else if len(p.paths) > 0 {
		q.Detail = imported.Trees
	}
}
