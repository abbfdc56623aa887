package workspace

import (
	"encoding/hex"

	"github.com/zeebo/blake3"
)

// A Kind is what an entry is.
type Kind uint8

// The kinds of entry. The numbers are those of the API.
const (
	None Kind = iota // nothing is there
	File
	Dir
	Symlink
)

func (k Kind) String() string {
	switch k {
	case File:
		return "file"
	case Dir:
		return "dir"
	case Symlink:
		return "symlink"
	}
	return "none"
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *Kind) UnmarshalText(text []byte) error {
	for _, kind := range []Kind{0, File, Dir, Symlink} {
		if kind.String() == string(text) {
			*k = kind
			return nil
		}
	}
	return Errorf(Invalid, "%q is not a kind of entry", text)
}

// A Hash is the BLAKE3 digest that names a piece of content.
type Hash [32]byte

// HashOf names data.
func HashOf(data []byte) Hash { return blake3.Sum256(data) }

// ParseHash checks the length of a hash that came from elsewhere.
func ParseHash(b []byte) (Hash, error) {
	if len(b) != len(Hash{}) {
		return Hash{}, Errorf(Invalid, "a hash has %d bytes, not %d", len(Hash{}), len(b))
	}
	return Hash(b), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }
