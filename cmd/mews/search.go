package main

import (
	"cmp"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/workspace"
)

// A place is where a search's paths start from: the working directory in a mount, and otherwise the root.
type place struct {
	mount string
	dir   workspace.Path
}

// find parses a path. An absolute one that is not in the mount starts at the root of the tree.
func (p place) find(name string) (workspace.Path, error) {
	if p.mount != "" && name != "" {
		name = p.resolve(string(p.dir), name)
	}
	return pathArg([]string{name}, 0)
}

func (p place) glob(pattern string) string {
	if p.mount == "" {
		return pattern
	}
	return p.resolve(search.EscapeGlob(string(p.dir)), pattern)
}

func (p place) resolve(dir, name string) string {
	if path.IsAbs(name) {
		dir, name = "", strings.TrimPrefix(name+"/", p.mount+"/")
	}
	return path.Join(".", dir, name)
}

// show is how a path of the tree is printed.
func (p place) show(name string) string {
	relative, _ := filepath.Rel(p.dir.String(), name) // both are relative, and neither has ".."
	return cmp.Or(relative, name)
}

func globCommand(a *app) *cobra.Command {
	return inThePast(a, &cobra.Command{
		Use:     "glob PATTERN",
		Short:   "Print the paths that match a pattern, relying only on what is found",
		Long:    "Glob prints the paths that match a pattern. In a mount, both are relative to the working directory.",
		Example: "  mews glob 'src/**/*_test.go'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.show(cmd.Context(), func(tx *client.Txn) (client.View, error) {
				pattern, out := a.place.glob(args[0]), a.startList()
				if err := tx.Glob(pattern, func(path string, kind workspace.Kind) error {
					path = a.place.show(path)
					return out.add(object{"path": api.Escape(path), "kind": kind}, workspace.OneLine(path))
				}); err != nil {
					return client.View{}, err
				}
				return client.View{Kind: client.Matches, Query: client.Query{Glob: pattern}}, out.end()
			})
		},
	})
}
