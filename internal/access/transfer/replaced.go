package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
)

// A shard may lose commits with nobody the wiser, and the branch then has the only copy of them.
// So a commit replaces a file of the branch only if that is the version which it replaced in mews.

// A replacedFile is one of the branch's that a commit changes or removes.
type replacedFile struct {
	object.TreeEntry
	inMews gitrepo.Hash // just before the commit
}

// replacedBy must come before the commit changes the tree. It passes over the paths at which the branch may keep its own.
func (r *replay) replacedBy(commit client.Commit) (files []*replacedFile, _ error) {
	for _, c := range commit.Changes {
		name := r.nameOf(c.Path)
		if !isBlob(c.Was) || c.Path == r.from || r.clashes[name] || r.came.hasLeftOut(name) {
			continue
		} else if e, err := r.tree.InTheWay(name); err != nil {
			return nil, err
		} else if e.Name == name && e.Mode.IsFile() {
			files = append(files, &replacedFile{TreeEntry: e})
		}
	}
	return files, nil
}

// readReplaced passes a version that cannot be read, since to replace a damaged file is how it is mended.
func (r *replay) readReplaced(ctx context.Context, before *client.Txn, file *replacedFile) error {
	file.inMews = file.Hash
	if e, content, err := before.Content(string(r.from.Join(file.Name))); err == nil {
		if hasher := plumbing.NewHasher(plumbing.BlobObject, int64(e.Size)); r.client.Download(ctx, content, hasher) == nil {
			file.inMews = hasher.Sum()
		}
	}
	return ctx.Err()
}

func (r *replay) checkReplaced(files []*replacedFile) error {
	files = slices.DeleteFunc(files, func(f *replacedFile) bool { return f.Hash == f.inMews })
	if len(files) == 0 {
		return nil
	} else if err := r.objects.Flush(); err != nil {
		return err
	}
	head := r.conversionsOf(r.headTree)
	for _, file := range files {
		if same, err := head.checksOutAs(file.Name, file.TreeEntry, file.inMews); err != nil {
			return err
		} else if !same {
			r.lost = true
			return r.unlessAsked(fmt.Errorf("that may undo a commit which the cluster has lost, since it did not have %q as the branch does", file.Name))
		}
	}
	return nil
}
