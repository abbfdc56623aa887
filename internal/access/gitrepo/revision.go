package gitrepo

import (
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"
	"github.com/go-git/go-git/v5/plumbing/storer"
)

// shortestHash is the fewest digits that git takes for a hash.
const shortestHash = 4

// Resolve returns the commit that rev names.
func (r *Repo) Resolve(rev string) (Hash, error) {
	if err := r.checkFormat(); err != nil {
		return Hash{}, err
	}
	// go-git parses these, and then answers as if they were not there.
	if strings.Contains(rev, "@{") || strings.Contains(rev, ":") {
		return Hash{}, fmt.Errorf("revision %q: give a branch, a tag or a commit's hash, with ~ and ^ if need be", rev)
	}
	steps := strings.IndexAny(rev+"~", "~^")
	start, err := r.lookUp(rev[:steps])
	var commit *Hash
	if err == nil {
		commit, err = (&git.Repository{Storer: r.newStore()}).ResolveRevision(plumbing.Revision(start.String() + rev[steps:]))
	}
	if err != nil {
		return Hash{}, fmt.Errorf("%q names no commit in %s: %w", rev, r.Dir, err)
	}
	return *commit, nil
}

// lookUp reads a name as git does. go-git would take a tag such as 2024 for the start of a hash.
func (r *Repo) lookUp(name string) (Hash, error) {
	if plumbing.IsHash(name) {
		return plumbing.NewHash(name), nil
	}
	store := r.newStore()
	for _, rule := range plumbing.RefRevParseRules {
		if ref, err := storer.ResolveReference(store, plumbing.ReferenceName(fmt.Sprintf(rule, name))); err == nil {
			return ref.Hash(), nil
		}
	}
	prefix, err := hex.DecodeString(name[:len(name)/2*2])
	if err != nil || len(name) < shortestHash {
		return Hash{}, plumbing.ErrReferenceNotFound
	}
	found, err := store.HashesWithPrefix(prefix)
	found = slices.DeleteFunc(found, func(h Hash) bool {
		o, err := store.EncodedObject(plumbing.AnyObject, h)
		return !strings.HasPrefix(h.String(), strings.ToLower(name)) || err == nil && o.Type() != plumbing.CommitObject && o.Type() != plumbing.TagObject
	})
	plumbing.HashesSort(found)
	switch found = slices.Compact(found); { // an object may be stored twice
	case err != nil:
		return Hash{}, err
	case len(found) == 0:
		return Hash{}, plumbing.ErrReferenceNotFound
	case len(found) > 1:
		return Hash{}, errors.New("several commits start so; give more of the hash")
	}
	return found[0], nil
}

// IsAncestor reports whether a commit is known to be another, or in its history.
func (r *Repo) IsAncestor(older, newer Hash) bool {
	store := r.newStore()
	a, errOlder := object.GetCommit(store, older)
	b, errNewer := object.GetCommit(store, newer)
	if errOlder != nil || errNewer != nil {
		return false
	}
	is, _ := a.IsAncestor(b) // it fails at the end of a shallow history
	return is
}

// Written yields a commit, and then its parents for as long as [Writer.Commit] made both child and parent. It ends at one that cannot be read.
func (r *Repo) Written(tip Hash) iter.Seq[Hash] {
	return func(yield func(Hash) bool) {
		for h := tip; ; {
			var c object.Commit
			if r.read(plumbing.CommitObject, h, c.Decode) != nil {
				return
			}
			written := c.Committer.Email == Signature("", c.Committer.When).Email
			if !written && h != tip || !yield(h) || !written || len(c.ParentHashes) != 1 {
				return
			}
			h = c.ParentHashes[0]
		}
	}
}

// Nearest returns the first commit that matches on each line of a commit's history, as far as that can be read.
func (r *Repo) Nearest(tip Hash, matches func(Hash) bool) (found []Hash) {
	seen := map[Hash]bool{}
	for queue := []Hash{tip}; len(queue) > 0; queue = queue[1:] {
		var c object.Commit
		switch h := queue[0]; {
		case seen[h]:
		case matches(h):
			found = append(found, h)
		case r.read(plumbing.CommitObject, h, c.Decode) == nil:
			queue = append(queue, c.ParentHashes...)
		}
		seen[queue[0]] = true
	}
	return found
}

// Tags returns what each tag names, by its name without "refs/tags/".
func (r *Repo) Tags() (map[string]Hash, error) {
	refs, err := r.newStore().IterReferences()
	if err != nil {
		return nil, err
	}
	tags := map[string]Hash{}
	return tags, refs.ForEach(func(ref *plumbing.Reference) error {
		if name, ok := strings.CutPrefix(ref.Name().String(), "refs/tags/"); ok && ref.Type() == plumbing.HashReference {
			tags[name] = ref.Hash()
		}
		return nil
	})
}

// Shallow returns the commits whose parents a shallow clone lacks.
func (r *Repo) Shallow() ([]Hash, error) { return r.newStore().Shallow() }
