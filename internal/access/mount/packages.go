package mount

import (
	"cmp"
	"errors"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A verification always has the installed packages, since it may not install them. So the mount notes the lock file that they were installed from,
// and a verification that has used them does not count if the tree has another by then. Nothing says which command is an installer. So that is any
// builder which writes a package or reads installRecord, and reads or writes the lock file beside their directory. One that is not only lets stale packages pass.

// lockFiles gives the name of the directory that each one's packages are in. Only tools write these, and mostly as they install.
var lockFiles = map[string]string{
	"package-lock.json": "node_modules", "yarn.lock": "node_modules", "pnpm-lock.yaml": "node_modules",
	"uv.lock": "site-packages", "poetry.lock": "site-packages",
}

// manifests is the same for the files that an installer writes only to change which packages are wanted.
var manifests = map[string]string{"package.json": "node_modules", "pyproject.toml": "site-packages"}

// installRecord is the only file among the packages that Yarn opens if it finds nothing to install. It does not open it to run a script.
const installRecord = ".yarn-integrity"

// An install is a kind of packages, for one directory of the tree.
type install struct {
	dir  *node
	kind string
}

// An installer is what a builder has had to do with an install.
type installer struct {
	packages *node // their outermost local directory
	lock     layer.Lock
	manifest layer.Manifest
	upgrades bool // it has written the manifest, so the lock file that it found will not do
}

// noteInstall is told what more a builder has had to do with one. It needs the lock of Mount.builders.
func (b *builder) noteInstall(i install, more installer) {
	was := b.installs[i]
	now := installer{cmp.Or(more.packages, was.packages), cmp.Or(more.lock, was.lock), cmp.Or(more.manifest, was.manifest), more.upgrades || was.upgrades}
	if now.upgrades {
		now.lock.First = now.lock.Last
	} else if now.lock.Name == was.lock.Name {
		now.lock.First = was.lock.First
	}
	if b.installs == nil {
		b.installs = map[install]installer{}
	}
	if b.installs[i] = now; now != was && now.packages != nil && now.lock.Name != "" {
		now.packages.installedFrom = now.lock
		now.packages.installedFrom.Manifest = now.manifest
	}
}

// notePackage is told of each file that is opened or written. It needs both locks.
func (n *node) notePackage(by author) {
	top, kind := n, ""
	for ; top.local && top.parent != nil && top.parent.local; top = top.parent {
		if name := top.parent.name; name == "node_modules" || name == "site-packages" {
			kind = name
		}
	}
	if kind == "" {
		return
	} else if r := n.m.rebuild; r != nil {
		r.packages[top] = true
	}
	if by.builder != nil {
		by.noteInstall(install{top.parent, kind}, installer{packages: top})
	}
}

// noteLock is told that a builder has read n, or has given it its content or its name. It needs both locks.
func (n *node) noteLock(b *builder) {
	if b == nil || !n.tracked() || n.dirty || n.hash == nil {
		return
	} else if kind := manifests[n.name]; kind != "" {
		b.noteInstall(install{n.parent, kind}, installer{manifest: layer.Manifest{Name: n.name, Hash: string(n.hash)}})
	} else if kind := lockFiles[n.name]; kind != "" {
		b.noteInstall(install{n.parent, kind}, installer{lock: layer.Lock{Name: n.name, First: string(n.hash), Last: string(n.hash)}})
	}
}

// noteStaged needs n locked.
func (n *node) noteStaged() {
	if lockFiles[n.name] == "" && manifests[n.name] == "" {
		return
	}
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	if n.noteLock(n.stamp.by); manifests[n.name] != "" && n.stamp.by != nil && n.tracked() {
		n.stamp.by.noteInstall(install{n.parent, manifests[n.name]}, installer{upgrades: true})
	}
}

// checkPackages relies on the lock files of the packages that a build has used, and fails if one has changed. It needs both of the mount's locks.
func (m *Mount) checkPackages(r *rebuild, reader string) error {
	for top := range r.packages {
		lock := top.installedFrom
		if lock.Name == "" || top.gone || m.verifiesWith(top.path()) {
			continue
		}
		e, err := m.tx.As(reader).Proxy().Lookup(top.parent.path().Join(lock.Name).String())
		fits := err != nil || string(e.Hash) == lock.First || string(e.Hash) == lock.Last
		if err == nil && fits && string(e.Hash) != lock.Last && lock.Manifest.Name != "" {
			e, err = m.tx.As(reader).Proxy().Lookup(top.parent.path().Join(lock.Manifest.Name).String())
			fits = err != nil || string(e.Hash) == lock.Manifest.Hash
		}
		if !fits {
			return workspace.Errorf(workspace.Invalid, "the verification used these packages, but %s has changed since they were installed; "+
				"install them again, best in the verifying command, or name them with --verify-with", lock.Name).At(top.path())
		} else if err != nil && !errors.Is(err, workspace.NotExist) {
			return err
		}
	}
	return nil
}
