package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// poisonFiles commits, over and over, files that whole-tree commands find hard. An honest one sorts after them.
func poisonFiles(ctx context.Context, a *abuser) (attack, error) {
	link := func(name string, size int) *api.Change {
		return &api.Change{Path: home + "/" + name, Op: &api.Change_Symlink_{Symlink: &api.Change_Symlink{Target: strings.Repeat("x", size)}}}
	}
	upload := func(n node, name string, piece []byte, pieces int) (*api.Change, error) {
		stored, err := n.PutChunk(ctx, &api.PutChunkRequest{Data: piece})
		content := new(api.Content)
		for range pieces {
			content.Chunks = append(content.Chunks, stored.GetChunk())
		}
		return put(home+"/"+name, content), err
	}
	line, err1 := upload(a.nodes[0], "line", bytes.Repeat([]byte("x"), workspace.MaxChunkBytes), 34)
	matches, err2 := upload(a.nodes[0], "matches", bytes.Repeat([]byte("haystack\n"), workspace.MaxChunkBytes/9), 64)
	poisons := [][]byte{
		changes(line), changes(matches), changes(link("link", workspace.MaxPathBytes)), changes(link("longer-link", 60_000)),
		changes(put(home+"/"+strings.Repeat(strings.Repeat("d", 200)+"/", 20)+strings.Repeat("f", 60), nil)),
	}
	_, err := a.plantFile(ctx, home+"/zz-honest", []byte("haystack\n"))
	return func(ctx context.Context) {
		a.swarm(ctx, len(poisons), func(n node, caller int) error { return n.commit(ctx, poisons[caller]) })
	}, errors.Join(err, err1, err2)
}

// passedOver checks that a grep and an export of the whole tree still reach the honest file, and say what they left out.
func passedOver(ctx context.Context, a *abuser) error {
	var failed []string
	try := func(poison string, args ...string) (stdout []byte) {
		var stderr bytes.Buffer
		cmd := a.mews(ctx, a.cluster.Token(), args...)
		cmd.Stderr = &stderr
		stdout, _ = cmd.Output() // the exit code says enough
		if code := cmd.ProcessState.ExitCode(); code <= 2 || !strings.Contains(stderr.String(), poison) {
			failed = append(failed, fmt.Sprintf("%s exits with %d", args[0], code))
		}
		return stdout
	}
	if !bytes.Contains(try(home+"/line", "grep", "haystack"), []byte("zz-honest")) {
		failed = append(failed, "grep misses the honest file")
	}
	exported := filepath.Join(a.dir, "exported")
	try(home+"/link", "export", exported)
	if _, err := os.Stat(filepath.Join(exported, home, "zz-honest")); err != nil {
		failed = append(failed, "export misses the honest file")
	}
	if len(failed) > 0 {
		return errors.New(strings.Join(failed, ", "))
	}
	return nil
}
