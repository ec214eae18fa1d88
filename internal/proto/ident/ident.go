// Package ident holds keys, node IDs and the subtrees of the ID space.
package ident

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"strings"
)

// Key is an Ed25519 public key. It names a node, a producer or a voter.
type Key [ed25519.PublicKeySize]byte

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// ID is a node's place in the overlay: the SHA-256 of its key.
type ID [sha256.Size]byte

// KeyOf returns the public half of a private key.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private[ed25519.SeedSize:]) }

// ID returns the overlay position of the node that owns k.
func (k Key) ID() ID { return sha256.Sum256(k[:]) }

func (k Key) String() string  { return hex.EncodeToString(k[:]) }
func (h Hash) String() string { return hex.EncodeToString(h[:]) }
func (id ID) String() string  { return hex.EncodeToString(id[:]) }

// MarshalText writes lower-case hex.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// MarshalText writes lower-case hex.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads hex in either case, with or without 0x.
func (k *Key) UnmarshalText(text []byte) error { return parseHex(k[:], text, "key") }

// UnmarshalText reads hex in either case, with or without 0x.
func (h *Hash) UnmarshalText(text []byte) error { return parseHex(h[:], text, "hash") }

func parseHex(into, text []byte, what string) error {
	if len(text) == 2*len(into) { // the usual form, of which a start can read millions
		if _, err := hex.Decode(into, text); err == nil {
			return nil
		}
	}
	digits := strings.TrimPrefix(strings.ToLower(strings.TrimSpace(string(text))), "0x")
	if len(digits) != 2*len(into) {
		return fmt.Errorf("a %s is %d hex digits, not %d", what, 2*len(into), len(digits))
	}
	if _, err := hex.Decode(into, []byte(digits)); err != nil {
		return fmt.Errorf("a %s holds only the digits 0-9 and a-f", what)
	}
	return nil
}

// Compare orders keys as byte strings.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Compare orders IDs as numbers, so that every subtree is a contiguous range.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Top returns the 64 leading bits, which are all that routing looks at.
func (id ID) Top() uint64 { return binary.BigEndian.Uint64(id[:]) }

// Shared counts the leading bits that two IDs have in common, up to MaxDepth.
// It is the index of the bucket in which either holds the other.
func (id ID) Shared(other ID) int { return bits.LeadingZeros64(id.Top() ^ other.Top()) }

// MaxDepth is the depth of the smallest subtree.
const MaxDepth = 64

// Subtree is the set of IDs whose leading Depth bits are those of Bits. The zero value is the whole
// ID space. Depth counts down from the root, where Kadcast's height counts up from the leaves.
type Subtree struct {
	Bits  uint64 // zero below the leading Depth bits
	Depth uint8
}

// SubtreeAt returns the subtree of the given depth that holds the IDs with the leading bits top.
func SubtreeAt(top uint64, depth int) Subtree {
	return Subtree{Bits: top &^ (^uint64(0) >> depth), Depth: uint8(depth)}
}

// Subtree returns the subtree of the given depth that holds id.
func (id ID) Subtree(depth int) Subtree { return SubtreeAt(id.Top(), depth) }

// Bucket returns the IDs that share exactly index leading bits with id.
func (id ID) Bucket(index int) Subtree {
	s := id.Subtree(index + 1)
	s.Bits ^= 1 << (MaxDepth - 1 - index)
	return s
}

// Last returns the leading bits of the greatest ID in s.
func (s Subtree) Last() uint64 { return s.Bits | ^uint64(0)>>s.Depth }

// Contains reports whether id lies in s.
func (s Subtree) Contains(id ID) bool { return id.Top() >= s.Bits && id.Top() <= s.Last() }

// Halves splits s, whose depth must be below MaxDepth, by its next bit.
func (s Subtree) Halves() (low, high Subtree) {
	return Subtree{s.Bits, s.Depth + 1}, Subtree{s.Bits | 1<<(MaxDepth-1-s.Depth), s.Depth + 1}
}
