package repo

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/workspace"
)

// An imported history is a file that no listing shows, and no slice has. It goes when its directory is removed,
// so when git makes that directory again, under its own name or one that the task gave it, it must put the history back.

// Histories says, for each of some directories that is missing or that the task has made anew, where the snapshot has the history that belongs in it, if any.
func Histories(dir string, isMissing map[string]bool) (sources map[string]string, err error) {
	err = call(dir, historiesMethod, isMissing, &sources)
	return sources, err
}

// CopyHistory writes to w the history that the snapshot has in a directory.
func CopyHistory(dir, source string, w io.Writer) error {
	var request bytes.Buffer
	if err := gob.NewEncoder(&request).Encode(source); err != nil {
		return err
	}
	return control.Call(dir, copyHistoryMethod, request.Bytes(), w)
}

func (r *Repo) histories(ctx context.Context, from control.Caller, isMissing map[string]bool) (map[string]string, error) {
	tx, err := r.Txn(from)
	if err != nil {
		return nil, err
	}
	isNew := map[workspace.Path]bool{}
	for _, c := range tx.Changes() {
		if c.Kind == workspace.Dir && !c.SetAside {
			isNew[c.Path] = true
		}
	}
	made := slices.DeleteFunc(slices.Collect(maps.Keys(isMissing)), func(dir string) bool { return !isMissing[dir] && !isNew[r.Top.Join(dir)] })
	r.mu.Lock()
	defer r.mu.Unlock()
	snapshot, found := r.Client.At(ctx, tx.Snapshot()), mini.Files{}
	var places []string
	for _, dir := range made {
		places = append(places, dir, r.origin(dir))
	}
	err = collect(places, found, func(dir string) (string, mini.File, error) {
		if content, err := r.history(snapshot, dir); content == nil {
			return "", mini.File{}, err
		}
		return dir, StandIn, nil
	})
	sources := map[string]string{}
	for _, dir := range made {
		for _, source := range []string{r.origin(dir), dir} {
			if found[source].Exists() {
				sources[dir] = source
			}
		}
	}
	return sources, err
}

func (r *Repo) copyHistory(ctx context.Context, from control.Caller, request []byte, w io.Writer) error {
	var source string
	if err := gob.NewDecoder(bytes.NewReader(request)).Decode(&source); err != nil {
		return err
	}
	tx, err := r.Txn(from)
	if err != nil {
		return err
	}
	content, err := r.history(r.Client.At(ctx, tx.Snapshot()), source)
	if err == nil && content == nil {
		err = workspace.Errorf(workspace.NotExist, "the imported history of %q has just been removed", source)
	}
	if err != nil {
		return err
	}
	return r.Client.Download(ctx, content, w)
}

// history returns the content of the one that the snapshot has in a directory, or nil.
func (r *Repo) history(snapshot *client.Txn, dir string) (*api.Content, error) {
	name, err := workspace.ParsePath(path.Join(dir, workspace.HistoryName))
	if err != nil {
		return nil, nil //nolint:nilerr // no history can be there
	}
	e, content, err := snapshot.Content(name.Rebase(workspace.Root, r.Top).String())
	if isAbsence(err) || errors.Is(err, workspace.Denied) || errors.Is(err, workspace.Invalid) || err == nil && e.Kind != api.Kind_FILE {
		return nil, nil
	}
	return content, err
}
