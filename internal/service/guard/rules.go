package guard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// may is the rule for each request. One that it does not know is for admins only.
//
// Nothing that looks at a whole directory is allowed above the caller's prefixes. That is why
// listings, searches, watches and conflicts need no filter: they never meet a hidden path.
// The directories on the way to a prefix can be passed through, and made if they are missing.
func (c *Caller) may(request any) error {
	switch r := request.(type) {
	case *api.BeginRequest, *api.HotRequest, *api.KeepChunksRequest: // see censor
		return nil
	case *api.ReadRequest:
		return c.check(r.Path, "read", c.mayLookUp)
	case *api.ListRequest:
		return c.check(r.Path, "list", c.read.cover)
	case *api.SearchRequest:
		return c.check(r.Path, "search", c.read.cover)
	case *api.WatchRequest:
		return c.check(r.Path, "watch", c.read.cover)
	case *api.LogRequest:
		if r.Txn != "" { // see censor
			return c.check(r.Path, "read", c.read.reach)
		}
		return c.check(r.Path, "read the log of", c.read.cover)
	case *api.GetChunkRequest:
		if !c.knows(r.Hash, r.Seal) {
			return workspace.Errorf(workspace.Denied, "%s may fetch a chunk only with the seal that came with a read of its file", c.Identity())
		}
		return nil
	case *api.PutChunkRequest:
		if len(c.write) == 0 {
			return c.denied("upload", "")
		}
		return nil
	case *api.CheckRequest:
		if r.Txn == "" {
			return c.mayWork(r.Reads, r.Changes)
		}
		return cmp.Or(c.owns(r.Txn), c.mayWork(r.Reads, r.Changes))
	case *api.CommitRequest:
		if len(c.write) == 0 {
			r.Message, r.Author = "", "" // whoever cannot write gets its reads validated, and stores no text
		}
		return cmp.Or(c.owns(r.Txn), c.mayWork(r.Reads, r.Changes), c.mayName(r.Changes))
	case *api.OutcomeRequest: // for Outcome, which aborts it if it is open, and PeekOutcome
		if c.grant.Admin {
			return nil
		}
		return c.owns(r.Txn)
	case *api.ListenRequest:
		return c.mayListen(r.Interests)
	case *api.EnlistRequest:
		if c.grant.Join {
			return nil
		}
		return workspace.Errorf(workspace.Denied, "that is not a join token; make one with: mews token create NAME --join")
	}
	return c.MayAdminister()
}

func (c *Caller) mayLookUp(p workspace.Path) bool { return c.read.reach(p) || c.isRuledBy(p) }

// isRuledBy reports whether p is an ignore file in a directory on the way to something that the caller may write.
// A mount must read those, or it would commit the secrets and the products that they name. A link or a directory of that name holds no rules, and stays hidden.
func (c *Caller) isRuledBy(p workspace.Path) bool {
	return (p.Name() == ".gitignore" || p.Name() == ".mewsignore") && c.write.reach(p.Parent())
}

// MayAdminister fails unless the caller is an admin, or the cluster is open.
func (c *Caller) MayAdminister() error {
	if c != nil && !c.grant.Admin {
		return workspace.Errorf(workspace.Denied, "that takes an admin's token, and %s's is not one", c.Identity())
	}
	return nil
}

func (c *Caller) check(path, verb string, allowed func(workspace.Path) bool) error {
	p, err := api.ParsePath(path)
	if err == nil && !allowed(p) {
		return c.denied(verb, p.String())
	}
	return err
}

func (c *Caller) denied(verb, path string) error {
	if path != "" {
		verb = fmt.Sprintf("%s %.300q", verb, path)
	}
	return workspace.Errorf(workspace.Denied, "%s may not %s; the token reads %.300v and writes %.300v", c.Identity(), verb, c.read, c.write)
}

// mayWork holds reads to the same rules as they met when they were made, or a conflict would tell what a read may not.
func (c *Caller) mayWork(reads []*api.Observation, changes []*api.Change) error {
	for _, o := range reads {
		allowed := c.read.cover
		if o.GetHow() == api.Observation_READ || o.GetHow() == api.Observation_CONFLICT {
			allowed = c.mayLookUp
		}
		if err := c.check(o.GetPath(), "read", allowed); err != nil {
			return err
		}
	}
	for _, change := range changes {
		allowed := c.write.cover
		if change.GetMkdir().GetShared() && !change.Replace && !change.Vacated {
			allowed = c.write.reach
		}
		err := c.check(change.GetPath(), "write", allowed)
		if move := change.GetMove(); move != nil {
			err = cmp.Or(err, c.check(move.From, "move", c.write.cover))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayName keeps a commit from putting a hidden chunk in a file that the caller can read.
func (c *Caller) mayName(changes []*api.Change) error {
	for _, change := range changes {
		for _, chunk := range change.GetPut().GetContent().GetChunks() {
			if !c.knows(chunk.GetHash(), chunk.GetSeal()) {
				return workspace.Errorf(workspace.MissingChunk, "chunk %.32x lacks its seal; upload it, and commit again", chunk.GetHash())
			}
		}
	}
	return nil
}

func (c *Caller) mayListen(interests []*api.Interest) error {
	for _, in := range interests {
		if err := cmp.Or(c.owns(in.GetTxn()), c.mayWork(in.GetReads(), in.GetChanges())); err != nil {
			return err
		}
		if len(c.write) == 0 {
			in.ReserveAge = 0 // whoever cannot write has no business holding writers up
		}
	}
	return nil
}

// censor is for a caller that does not see all. It runs the call, and takes out of the answer what is not for them.
func (c *Caller) censor(request any, run func(request any) (any, error)) (any, error) {
	if r, ok := request.(*api.KeepChunksRequest); ok {
		return c.keepKnown(r, run)
	}
	response, err := run(request)
	if err != nil {
		return nil, err
	}
	hidden := func(path string) bool { return !c.read.cover(workspace.Path(api.Unescape(path))) }
	switch r := response.(type) {
	case *api.ReadResponse:
		if kind := r.Entry.GetKind(); kind != api.Kind_NONE {
			err = c.check(request.(*api.ReadRequest).Path, "read", func(p workspace.Path) bool {
				return c.read.cover(p) || kind == api.Kind_DIR && c.read.reach(p) || kind == api.Kind_FILE && c.isRuledBy(p)
			})
		}
		r.Content = c.sealed(r.Content)
	case *api.ListResponse:
		for _, item := range r.Items {
			item.Content = c.sealed(item.Content)
		}
	case *api.PutChunkResponse:
		r.Chunk.Seal = c.seal(r.Chunk.Hash)
	case *api.HotResponse:
		r.Paths = slices.DeleteFunc(r.Paths, func(p *api.HotPath) bool { return hidden(p.Path) })
	case *api.LogResponse:
		for _, commit := range r.Commits {
			c.censorCommit(commit)
		}
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// censorCommit does not count a directory that was made on the way to a prefix as something left out.
func (c *Caller) censorCommit(commit *api.Commit) {
	commit.Changes = slices.DeleteFunc(commit.Changes, func(change *api.Commit_Changed) bool {
		p := workspace.Path(api.Unescape(change.Path))
		if c.read.cover(p) {
			return false
		}
		commit.Partial = commit.Partial || !c.read.reach(p) || change.Was != api.Kind_NONE || change.Kind != api.Kind_DIR
		return true
	})
	if len(commit.Changes) == 0 && c.owns(commit.Txn) != nil {
		commit.Message, commit.Author, commit.Identity = "", "", ""
	}
}

// keepKnown says that any other chunk is missing. Whether it is would confirm a guess at a hidden file.
func (c *Caller) keepKnown(r *api.KeepChunksRequest, run func(any) (any, error)) (any, error) {
	known, unknown := new(api.KeepChunksRequest), [][]byte(nil)
	for i, hash := range r.Hashes {
		if i < len(r.Seals) && c.knows(hash, r.Seals[i]) {
			known.Hashes = append(known.Hashes, hash)
		} else {
			unknown = append(unknown, hash)
		}
	}
	response, err := run(known)
	if err != nil {
		return nil, err
	}
	return &api.KeepChunksResponse{Missing: append(response.(*api.KeepChunksResponse).Missing, unknown...)}, nil
}
