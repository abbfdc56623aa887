package gitrepo

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/format/idxfile"
	"github.com/go-git/go-git/v5/plumbing/hash"
	"github.com/go-git/go-git/v5/plumbing/object"
	"github.com/klauspost/compress/zlib"
)

const packHeader = "PACK\x00\x00\x00\x02\x00\x00\x00\x00" // the last four bytes will count the objects

// A Pack collects objects in memory, for a repository that is soon thrown away. It does not compress them,
// and is not safe for concurrent use.
type Pack struct {
	data     *bytes.Buffer
	has      map[Hash]bool
	index    idxfile.Writer
	deflater *zlib.Writer
	trees    func(Hash) []object.TreeEntry
}

// NewPack returns an empty pack.
func NewPack() *Pack {
	deflater, _ := zlib.NewWriterLevel(nil, zlib.NoCompression) // fails only for an unknown level
	return &Pack{data: bytes.NewBufferString(packHeader), has: map[Hash]bool{}, deflater: deflater}
}

// Edit starts from a tree that is stored elsewhere, or from nothing if base is zero. Trees lists those that are stored elsewhere.
func (p *Pack) Edit(base Hash, trees func(Hash) []object.TreeEntry) *Tree {
	p.trees = trees
	return &Tree{p, &node{mode: filemode.Dir, hash: base}}
}

func (p *Pack) entries(tree Hash) ([]object.TreeEntry, error) {
	if tree.IsZero() {
		return nil, nil
	}
	return p.trees(tree), nil
}

// Add adds an object, and returns its hash.
func (p *Pack) Add(kind plumbing.ObjectType, data []byte) Hash { return p.add(kind, data) }

// Encode adds a tree or a commit.
func (p *Pack) Encode(o object.Object) (Hash, error) { return encode(p, o.Encode) }

// Reserve adds an empty commit under a name that is not its hash. Git never opens a commit that has been
// replaced (see git-replace), but it does look for it, to check a reference or an abbreviation.
func (p *Pack) Reserve(name Hash) { p.addAs(name, plumbing.CommitObject, nil) }

func (p *Pack) add(kind plumbing.ObjectType, data []byte) Hash {
	h := plumbing.ComputeHash(kind, data)
	p.addAs(h, kind, data)
	return h
}

func (p *Pack) addAs(h Hash, kind plumbing.ObjectType, data []byte) {
	if p.has[h] {
		return
	}
	p.has[h] = true
	start := p.data.Len()
	header := []byte{byte(kind)<<4 | byte(len(data)&15)}
	if rest := len(data) >> 4; rest > 0 {
		header = binary.AppendUvarint([]byte{header[0] | 0x80}, uint64(rest))
	}
	p.data.Write(header)
	p.deflater.Reset(p.data)
	_, _ = p.deflater.Write(data) // memory does not fail
	_ = p.deflater.Close()
	p.index.Add(h, uint64(start), crc32.ChecksumIEEE(p.data.Bytes()[start:]))
}

// Size is how many bytes the pack has so far.
func (p *Pack) Size() int { return p.data.Len() }

// Finish returns what belongs in the pack's file, and in its index.
func (p *Pack) Finish() (pack, index []byte, _ error) {
	pack = p.data.Bytes()
	binary.BigEndian.PutUint32(pack[len(packHeader)-4:], uint32(len(p.has)))
	hasher := hash.New(hash.CryptoType)
	hasher.Write(pack)
	sum := hasher.Sum(nil)
	if err := p.index.OnFooter(Hash(sum)); err != nil {
		return nil, nil, err
	}
	sorted, err := p.index.Index()
	if err != nil {
		return nil, nil, err
	}
	var encoded bytes.Buffer
	_, err = idxfile.NewEncoder(&encoded).Encode(sorted)
	return append(pack, sum...), encoded.Bytes(), err
}
