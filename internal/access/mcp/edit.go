package mcp

import (
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

type replacement struct {
	Old string `json:"oldText" jsonschema:"text that is in the file exactly once"`
	New string `json:"newText" jsonschema:"what to put in its place"`
}

type editArgs struct {
	Path   string        `json:"path"`
	Edits  []replacement `json:"edits" jsonschema:"made in order, each on the result of the last"`
	DryRun bool          `json:"dryRun,omitempty" jsonschema:"show the diff, and change nothing"`
}

func (s *session) edit(tx *client.Txn, args editArgs) (*reply, error) {
	const most = workspace.MaxSwapFileBytes
	p, info, err := s.target(tx, args.Path)
	if err != nil {
		return nil, err
	} else if info != nil && info.Size() > most {
		return nil, workspace.Errorf(workspace.TooLarge, "%s is over the limit of %d MiB for an edit", args.Path, most>>20)
	} else if refusal := s.stale(p, info, false); refusal != nil {
		return refusal, nil
	}
	whole := s.known[p].whole.is(hashOf(info)) || s.checks(p, s.known[p].whole)
	data, err := tx.ReadFile(p.String())
	if err != nil {
		return nil, err
	}
	before, after := string(data), string(data)
	for i, edit := range args.Edits {
		if after, err = edit.apply(after); err != nil {
			return failure("Error: %s is unchanged, because of edit %d: %v", args.Path, i+1, err), nil
		}
	}
	if after == before {
		return say("The edits leave %s as it is.", args.Path), nil
	}
	r := say("%s", udiff.Unified("a/"+p.String(), "b/"+p.String(), before, after))
	if args.DryRun {
		return r, nil
	}
	if err = tx.WriteFile(p.String(), []byte(after), 0o644); err == nil {
		r.sightings, err = sight(tx, p, whole, wasEdited)
	}
	return r, err
}

// apply forgives what models often get wrong, line endings and indentation, but never guesses between two places.
func (r replacement) apply(text string) (string, error) {
	if r.Old == "" {
		return "", workspace.Errorf(workspace.Invalid, "oldText is empty; to add to the end of a file, use append")
	}
	if crlf := strings.Count(text, "\r\n"); crlf > 0 && crlf == strings.Count(text, "\n") {
		toCRLF := strings.NewReplacer("\r\n", "\r\n", "\n", "\r\n")
		r = replacement{toCRLF.Replace(r.Old), toCRLF.Replace(r.New)}
	}
	at := strings.Index(text, r.Old)
	switch {
	case at < 0:
		return r.applyIndented(text)
	case at != strings.LastIndex(text, r.Old):
		return "", errAmbiguous
	}
	return text[:at] + r.New + text[at+len(r.Old):], nil
}

var (
	errAmbiguous = workspace.Errorf(workspace.NoMatch, "oldText is there more than once; give more of the lines around it")
	errNotThere  = workspace.Errorf(workspace.NoMatch, "oldText is not there; read the file, and copy the text from it")
)

// applyIndented matches whole lines whatever space is around them, and shifts the new ones as the first was shifted.
func (r replacement) applyIndented(text string) (string, error) {
	lines, old := slices.Collect(strings.Lines(text)), slices.Collect(strings.Lines(r.Old))
	alike := func(a, b string) bool { return strings.TrimSpace(a) == strings.TrimSpace(b) }
	first, at := slices.IndexFunc(old, func(line string) bool { return !alike(line, "") }), -1
	for i := 0; first >= 0 && i+len(old) <= len(lines); i++ {
		if slices.EqualFunc(lines[i:i+len(old)], old, alike) {
			if at >= 0 {
				return "", errAmbiguous
			}
			at = i
		}
	}
	if at < 0 {
		return "", errNotThere
	}
	var put strings.Builder
	for line := range strings.Lines(r.New) {
		if rest, ok := strings.CutPrefix(line, indent(old[first])); ok && !alike(line, "") {
			line = indent(lines[at+first]) + rest
		}
		put.WriteString(line)
	}
	if last := lines[at+len(old)-1]; !strings.HasSuffix(r.Old, "\n") {
		put.WriteString(last[len(strings.TrimRight(last, "\r\n")):])
	}
	return strings.Join(slices.Replace(lines, at, at+len(old), put.String()), ""), nil
}

func indent(line string) string { return line[:len(line)-len(strings.TrimLeft(line, " \t"))] }
