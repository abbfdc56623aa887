package client

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A Reliance is an entry, a listing, a walk or a search that a transaction relies on, with the commands that read it.
type Reliance = txn.Reliance

// Reads returns all that the transaction relies on having read, sorted by path.
func (t *Txn) Reads() []Reliance {
	_ = t.syncMount() // the commit will hear of any failure
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Reliances()
}

// ReadersAt reports whether the transaction has read or written the content of the file that it
// sees at p. It also returns the commands that have looked at what the snapshot has for that, as far as they are known.
func (t *Txn) ReadersAt(p workspace.Path) (commands []string, read bool) {
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.ReadersAt(p)
}

// Unshown is among those commands if the first read gave nobody the content, as when a change has failed, or only a diff was shown.
// It also stands for each command that has seen only the attributes.
const Unshown = txn.Unshown

// MostReaders is how many commands are remembered for each read. With so many, there may have been others.
const MostReaders = txn.MostCredits

// Readers returns the commands whose read a conflict is over, as far as they are known: see [Txn.As].
func (t *Txn) Readers(c workspace.Conflict) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Readers(c)
}

// As returns the same transaction, with its reads credited to a command.
func (t *Txn) As(command string) *Txn {
	return &Txn{state: t.state, command: CommandName(command), unrelied: t.unrelied, pinned: t.pinned, listener: t.listener}
}

// Command is the name to which this handle's reads are credited.
func (x Proxy) Command() string { return x.tx.command }

// CommandName is how a command is credited: as it stands, unless it is long. Different commands keep different names.
func CommandName(command string) string {
	const longest, kept = 200, 180
	if command = strings.ToValidUTF8(strings.TrimSpace(command), "\uFFFD"); len(command) <= longest {
		return command
	}
	return fmt.Sprintf("%s... #%08x", strings.ToValidUTF8(command[:kept], ""), crc32.ChecksumIEEE([]byte(command)))
}

// Unrelied returns the same transaction, but what is read through it is not recorded, and never advances the snapshot.
// It is for what will not reach the agent, or is covered by something else that is relied on.
func (x Proxy) Unrelied() *Txn { return &Txn{state: x.tx.state, unrelied: true} }

// UnreliedAt is [Proxy.Unrelied], but reads a snapshot that the transaction has had, even once it has advanced, until that expires.
func (x Proxy) UnreliedAt(snapshot workspace.Timestamp) *Txn {
	return &Txn{state: x.tx.state, unrelied: true, pinned: snapshot}
}

// ListingHolds reports whether an earlier listing of a directory may be shown again. It may not once that is no longer relied on, as after a drop.
func (x Proxy) ListingHolds(dir workspace.Path) bool {
	t := x.tx
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	at := t.draft.Find(dir)
	return !at.Shows || t.draft.ReliesOn(txn.Subject{Path: at.Source, How: api.Observation_LIST})
}

// Reread credits this handle's command with the entry or the listing at name, which it was shown from a cache.
func (x Proxy) Reread(name workspace.Path, listing bool) error {
	if listing {
		return x.credit(name, txn.Credit{Subject: txn.Subject{How: api.Observation_LIST}})
	}
	return x.credit(name, txn.Credit{})
}

// Restat is [Proxy.Reread] for a command that was shown only the attributes of the entry.
func (x Proxy) Restat(name workspace.Path) error { return x.credit(name, txn.Credit{StatOnly: true}) }

func (x Proxy) credit(name workspace.Path, credit txn.Credit) error {
	t := x.tx
	return failed("read", name, t.locked(func() error {
		at := t.draft.Find(name)
		credit.Path, credit.Command = at.Source, t.command
		if e, isNew := t.draft.Reread(credit); isNew && at.Shows {
			return t.record(e)
		}
		return nil
	}))
}
