package main

import (
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestASandboxsMountsSayWhatItMayChange(t *testing.T) {
	const machine, tree = "1 0 8:1 / / ro - ext4 disk rw\n", "2 1 0:9 / /my\\040tree ro - fuse.mews mews rw\n"
	const project = "3 2 0:9 /repo /my\\040tree/repo rw - fuse.mews mews rw\n4 3 0:9 /repo/a/.codex /my\\040tree/repo/a/.codex ro - fuse.mews mews rw\n"
	for _, c := range []struct {
		table string
		path  workspace.Path
		want  bool
	}{
		{machine + tree + project, "repo/log", true},
		{machine + tree + project, "repo2/log", false},
		{machine + tree + project, "repo/a/.codex/config.toml", false},
		{machine + tree + project, "repo/a", false},
		{machine + tree, "repo/log", false},
		{machine + tree + "3 2 0:5 /repo /my\\040tree/repo rw - tmpfs none rw\n", "repo/log", false},
		{machine + tree + "3 2 0:9 /repo /my\\040tree/other rw - fuse.mews mews rw\n", "other/log", false},
		{"1 0 8:1 / / rw - ext4 disk rw\n" + project, "repo/log", false},
	} {
		if got := mayWriteAt(c.table, "/my tree", c.path); got != c.want {
			t.Errorf("%s: got %v with the mounts\n%s", c.path, got, c.table)
		}
	}
}
