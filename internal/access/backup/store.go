package backup

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A store finds blobs in the packs of a directory, and adds to them. It is safe for concurrent use.
type store struct {
	dir string

	mu      sync.Mutex
	places  map[workspace.Hash]place
	packs   []string // their names, by number; empty until a pack is durable
	loaded  int      // how many of those were there already
	open    pack     // gets the next number
	written int64
	// failure is that of a pack which never reached the disk. Its blobs are in places, so nothing more can be trusted.
	failure error
	// writing holds a token for each pack on its way to the disk.
	writing chan struct{}
}

type place struct {
	extent
	pack int32
}

func newStore(dir string) *store {
	return &store{dir: dir, places: map[workspace.Hash]place{}, writing: make(chan struct{}, 2)}
}

func (s *store) pathOf(pack string) string { return filepath.Join(s.dir, packsDir, pack) }

// load learns what is in a pack. All loading comes before any other use.
func (s *store) load(pack string) error {
	table, err := readTable(s.pathOf(pack))
	if err != nil {
		return err
	}
	for _, blob := range table {
		s.places[blob.Hash] = place{blob.At, int32(len(s.packs))}
	}
	s.packs, s.loaded = append(s.packs, pack), s.loaded+1
	return nil
}

func (s *store) find(hash workspace.Hash) (place, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p, ok := s.places[hash]
	return p, ok
}

// get reads a blob whose pack is durable.
func (s *store) get(hash workspace.Hash) (*api.Content, error) {
	p, ok := s.find(hash)
	if !ok {
		return nil, s.lacks(hash)
	}
	s.mu.Lock()
	path := s.pathOf(s.packs[p.pack])
	s.mu.Unlock()
	f, err := os.Open(path)
	if err != nil {
		return nil, unreadable(path, err)
	}
	defer f.Close()
	return unpack(path, f, row{hash, p.extent})
}

func (s *store) lacks(hash workspace.Hash) error {
	return workspace.Errorf(workspace.Corrupt, "the backup is damaged: none of its packs in %s has blob %s; name another backup", s.dir, hash)
}

// put adds a blob, unless it is there. It is durable after the next flush.
func (s *store) put(hash workspace.Hash, blob []byte, isList bool) error {
	if _, ok := s.find(hash); ok {
		return nil
	}
	compressed := compressor.EncodeAll(blob, nil)
	s.mu.Lock()
	if _, ok := s.places[hash]; !ok {
		s.places[hash] = place{s.open.add(hash, compressed, isList), int32(len(s.packs))}
	}
	full := s.open.full()
	s.mu.Unlock()
	if !full {
		return nil
	}
	return s.closePack((*pack).full)
}

// flush makes all that has been put durable. No put may be under way.
func (s *store) flush() error {
	return s.closePack(func(p *pack) bool { return len(p.table) > 0 })
}

// closePack writes the open pack if, when its turn comes, that is ready. Others fill the next meanwhile.
func (s *store) closePack(ready func(*pack) bool) error {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil || !ready(&s.open) {
		return s.failure
	}
	closed, number := s.open, len(s.packs)
	s.open, s.packs = pack{}, append(s.packs, "")

	s.mu.Unlock()
	file := closed.encode()
	name := workspace.HashOf(file).String()
	err := publish(s.dir, filepath.Join(packsDir, name), file)
	s.mu.Lock()

	if err != nil {
		s.failure = err
		return err
	}
	s.packs[number], s.written = name, s.written+int64(len(file))
	return nil
}
