// Package past answers the git commands that look back: log, show, blame, and whatever else names a revision.
//
// A task's history has four layers. From the newest:
//
//	own        the task's own git commits
//	kept       the cluster's commits under the top directory, for as long as it keeps them
//	gap        one commit that says it stands for all that is older, if that changed anything
//	imported   the history that mews import brought, with its real hashes (see package imported)
//
// No repository holds all that, and none could keep up with a busy tree. So each command gets a miniature with only as much as
// it can reach. For "git log -3 -p -- a.go" that is three commits and a parent, whose trees have nothing but a.go. The real git
// then runs there with the caller's own options. If it wanted more commits than it found, it is run again on a deeper one.
//
// [Run] is the part in the caller's process and sandbox: it reads the arguments (args.go) and runs git (run.go).
// A [History] is the part beside the mount, and never sees an option. It says what a revision names (revision.go),
// walks the cluster's log (walk.go, chain.go), and writes the commits into a pack (build.go, gap.go, store.go).
package past

import (
	"time"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// A layer is where in a task's history a commit lies.
type layer int

const (
	nowhere layer = iota
	own           // with the index and the work tree, which diff takes for commits
	kept
	gap
	older // in an imported history
)

// A point is what a revision names.
type point struct {
	Layer layer
	Text  string              // what git is to call it in a miniature
	At    workspace.Timestamp // of a kept commit
	When  time.Time           // of the gap
	// Current says that it is no older than the snapshot, so its files are the transaction's, and to show one is to read it.
	Current bool
}

// The names by which diff asks for the index and the work tree. No argument can hold a NUL.
const (
	indexName = "\x00index"
	workName  = "\x00work"
)

// A name is a word that may be a revision.
type name struct {
	Word string
	// Path, if set, is what the word means if it is a path instead. It is from the top, which is ".".
	Path string
}

// A resolution answers some names.
type resolution struct {
	Snapshot workspace.Timestamp
	Head     point
	Base     point   // the commit that the snapshot is at, which the task's own are on top of
	Points   []point // nowhere for a name that is not a revision
	IsPath   []bool
	Warnings []string
}

// everything is a depth that no history has.
const everything = 1 << 40

// A query describes the miniature that a command needs. Its paths are from the top.
type query struct {
	Snapshot workspace.Timestamp
	Points   []point
	Head     string // the Text of HEAD, if it is among them
	// Scope is the paths whose changes matter. If it is empty, all do.
	Scope []string
	// Files must be there whether or not they have changed. Of a directory, the names will do.
	Files []string
	// Depth is how many commits in scope are wanted from the oldest point back. At zero, only that point's tree is.
	Depth int
	// Detail is what git will look into: only commits, or trees too, or also blobs.
	Detail imported.Part
	// Sparse says that the commits between the points will not be shown, and may be run together.
	Sparse bool
	// Follow widens the scope to where its files may have been renamed from.
	Follow bool
	// Parents says that the ID of a commit's parent may be shown, even if that is not in scope.
	Parents bool
}

// A miniature answers a query.
type miniature struct {
	Pack, Index []byte
	Refs        string   // lines for packed-refs
	RefFiles    []string // with more of them
	Borrows     []string // directories of objects, in the host's cache
	Tips        []string // the newest commits of the imported histories, if the query has only points in those
	Shallow     string
	Abbrev      int        // how many digits a clone of the imported repository would show of a hash
	Work        mini.Files // the files in a work tree by which git is guided
	Warnings    []string
	InIndex     bool        // the task has added the query's one file
	StandIns    []mini.File // for the large files in it
	Renewed     bool        // there is none, because the query's snapshot has expired, and the transaction has a newer one

	// Boundary, if set, is the commit at which the miniature stops short. It is there only as a parent.
	Boundary string
	Oldest   workspace.Timestamp // of the commits above the boundary
}

// A request is one call to a [History]. It has one of its fields set.
type request struct {
	Names []name   // answered with a resolution
	Query *query   // with a miniature
	Rely  []string // files that are about to be shown at HEAD; with the snapshot, which reading them may have advanced

	Below  bool   // of a directory in Rely, every file is relied on, and not only its names
	Suffix string // but only those whose names end in this
	Fresh  bool   // git has printed nothing, and so can start again at a newer snapshot
}
