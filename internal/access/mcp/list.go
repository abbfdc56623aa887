package mcp

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

const emptyDir = "The directory is empty."

func (s *session) allowed(context.Context, struct{}) (*reply, error) {
	read, write := s.client.Scope()
	var dirs []string
	for _, p := range write {
		dirs = append(dirs, s.root.show(p))
	}
	for _, p := range read {
		dirs = append(dirs, s.root.show(p)+" (read only)")
	}
	return say("Allowed directories:\n%s", cmp.Or(strings.Join(dirs, "\n"), string(s.root))), nil
}

// readDir also returns where the name leads, and an empty reply, which is to show the listing.
func (s *session) readDir(tx *client.Txn, name string) (workspace.Path, []fs.DirEntry, *reply, error) {
	p, err := s.root.parse(name)
	if err != nil {
		return p, nil, nil, err
	}
	entries, err := tx.ReadDir(p.String())
	if err == nil {
		p, err = tx.Resolve(p.String())
	}
	r := new(reply)
	r.shows(client.Listing, p)
	return p, entries, r, err
}

func label(e fs.DirEntry) string {
	if e.IsDir() {
		return "[DIR] " + workspace.OneLine(asText(e.Name()))
	}
	return "[FILE] " + workspace.OneLine(asText(e.Name()))
}

func (s *session) list(tx *client.Txn, args pathArgs) (*reply, error) {
	dir, entries, r, err := s.readDir(tx, args.Path)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = r.lineFor(dir.Join(entries[i].Name()), "%s", label(entries[i]))
	}
	return r.finish(err, emptyDir, fmt.Sprintf("There are %d names; use search_files to pick some out.", len(entries)))
}

type sortOrder string

type sizesArgs struct {
	Path   string    `json:"path"`
	SortBy sortOrder `json:"sortBy,omitempty" jsonschema:"size puts the largest first"`
}

func (s *session) listSizes(tx *client.Txn, args sizesArgs) (*reply, error) {
	const most, atOnce = 1000, 16
	dir, entries, r, err := s.readDir(tx, args.Path)
	if err != nil {
		return nil, err
	} else if len(entries) > most {
		return nil, workspace.Errorf(workspace.TooLarge, "%d names are over the limit of %d; use list_directory, and get_file_info on those that matter", len(entries), most)
	}
	type row struct {
		fs.DirEntry
		size int64
	}
	rows := make([]row, len(entries))
	var stats errgroup.Group
	stats.SetLimit(atOnce)
	for i, e := range entries {
		if rows[i].DirEntry = e; !e.IsDir() {
			stats.Go(func() error {
				info, err := e.Info()
				if err == nil {
					rows[i].size = info.Size()
				}
				return err
			})
		}
	}
	if err = stats.Wait(); args.SortBy == "size" {
		slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.size, a.size) })
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		if p := dir.Join(rows[i].Name()); rows[i].IsDir() {
			err = r.lineFor(p, "%s", label(rows[i]))
		} else {
			err = r.lineFor(p, "%s  %s", label(rows[i]), humanize.IBytes(uint64(rows[i].size)))
		}
	}
	return r.finish(err, emptyDir, "Use get_file_info on the files that matter.")
}

type treeArgs struct {
	Path    string     `json:"path"`
	Exclude exclusions `json:"excludePatterns,omitempty" jsonschema:"globs of what to leave out, at any depth"`
}

type treeNode struct {
	Name       string      `json:"name"`
	Type       string      `json:"type"`
	Children   []*treeNode `json:"children,omitzero"`
	Incomplete bool        `json:"incomplete,omitempty"`

	path  workspace.Path
	depth int
}

// cost is at least what the node adds to the JSON, in which it takes up to seven lines.
func (n *treeNode) cost() int {
	name, _ := json.Marshal(n.Name)
	if n.Type == "file" {
		return len(name) + 4*4*n.depth + 32
	}
	return len(name) + 7*4*n.depth + 80
}

// tree lists a directory at a time, from the top down, because a walk would
// rely on all that is excluded and all that does not fit.
func (s *session) tree(tx *client.Txn, args treeArgs) (*reply, error) {
	p, err := s.root.parse(args.Path)
	if err = cmp.Or(err, args.Exclude.check()); err != nil {
		return nil, err
	}
	top, room, found := &treeNode{Children: []*treeNode{}, path: p}, mostBytes, map[workspace.Path]string{}
	for todo := []*treeNode{top}; len(todo) > 0 && room > 0; todo = todo[1:] {
		dir := todo[0]
		entries, err := tx.ReadDir(dir.path.String())
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			n := &treeNode{Name: asText(e.Name()), Type: "file", path: dir.path.Join(e.Name()), depth: dir.depth + 1}
			if args.Exclude.hide(p, n.path) {
				continue
			}
			if e.IsDir() {
				n.Type, n.Children, n.Incomplete = "directory", []*treeNode{}, true
				todo = append(todo, n)
			}
			if room -= n.cost(); room <= 0 {
				break
			}
			dir.Children, found[n.path] = append(dir.Children, n), n.Type
		}
		dir.Incomplete = room <= 0
	}
	text, err := json.MarshalIndent(top.Children, "", "  ")
	if err == nil && room <= 0 {
		err = errFull
	}
	advice := `Ask again for a directory that is marked "incomplete".`
	if top.Incomplete {
		advice = "Not even the top level is complete; use list_directory or search_files."
	}
	r := say("%s", text)
	r.found = found
	return r.finish(err, "", advice)
}
