// Package block defines the signed header of a block and how a block is cut into shreds.
package block

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxSize is the largest block that a node takes, in bytes. The smallest is one byte.
const MaxSize = 32 << 20

// LeastCounted is the size that a smaller block counts as in the bounds on upload.
const LeastCounted = 64_000

// MaxBeta is the largest redundancy factor.
const MaxBeta = 8

// MaxLabel is the longest label, in bytes.
const MaxLabel = 64

// Version says which bytes a header's signature covers, and how its Merkle tree is built.
type Version uint8

const (
	// V2 is what nodes sign if the network file says so.
	V2 Version = iota
	// V1 headers are in the stores of format 1. They have no label, and one tree over all shreds.
	V1
	// Hint is no block's version, but that of a part of one which is still being built.
	Hint
	// V3 is the default. It is V2 with ParentTail and Revision. Its Root.Parity may be zero, and is then signed apart.
	V3
)

// Signature is an Ed25519 signature.
type Signature [64]byte

// Digest is a SHA-256 cut to 128 bits: a node of the Merkle tree over a block's shreds. It only has
// to resist second preimages, because a rebuilt block is checked against its full hash.
type Digest [16]byte

// Root commits to a block's shreds. Data and parity have a Merkle tree each, so that a node which has
// only the body can prove its shreds without encoding it. A V1 header has Data alone, over all shreds.
type Root struct{ Data, Parity Digest }

// Header is what a producer signs. It never changes once it is signed.
type Header struct {
	Producer ident.Key
	Seq      uint64     // starts at 1
	Prev     ident.Hash // Hash of block Seq-1; zero for the first
	// Parent is the Lineage of block Seq-1, or zero if the producer lacks that header. Unlike Prev it stands for the
	// whole history, so two branches never end in one header, whatever bodies they share. Stored headers may have a Ref here.
	Parent Ref
	// ParentTail makes a LongLineage of Parent, unless it is zero.
	ParentTail Digest
	// Replaces says that the producer knows it has signed another body with this number.
	Replaces bool
	// Revision is the Rank of a V3 header.
	Revision uint32
	Hash     ident.Hash // SHA-256 of the body
	Root     Root
	Size     uint32
	Beta     uint8 // redundancy with which the shreds were coded
	Version  Version
	Label    string // the application's bytes, which it can judge before the body is relayed
	Sig      Signature
}

// Ref is the short name by which datagrams refer to a header.
type Ref uint64

// Signed returns the bytes that Sig covers on the named network.
func (h *Header) Signed(network string) []byte {
	name := sha256.Sum256([]byte(network))
	var domain string
	switch h.Version {
	case V1:
		domain = domainV1
	case Hint:
		domain = domainHint
	case V3:
		domain = domainV3
	default:
		domain = domainV2
	}
	return h.appendFields(append([]byte(domain), name[:]...))
}

// Ref hashes every field but the signature.
func (h *Header) Ref() Ref {
	ref, _ := h.LongRef()
	return ref
}

// LongRef also returns the next eight bytes of the hash. A producer can make two headers share a Ref, but not both.
func (h *Header) LongRef() (ref Ref, tail uint64) {
	sum := sha256.Sum256(h.appendFields(make([]byte, 0, 160+MaxLabel+AppendixSize)))
	return Ref(binary.BigEndian.Uint64(sum[:])), binary.BigEndian.Uint64(sum[8:])
}

// RefCache remembers the Refs of a few headers, which each of a block's manifests repeats. The pushes of
// neighbouring blocks overlap. The zero value is ready.
type RefCache [4]struct {
	header Header
	ref    Ref
}

// Of returns h.Ref().
func (cache *RefCache) Of(h *Header) Ref {
	c := &cache[(h.Seq+uint64(h.Producer[0]))%uint64(len(cache))]
	if c.ref == 0 || c.header != *h {
		c.header, c.ref = *h, h.Ref()
	}
	return c.ref
}

// SameBlock reports whether two headers sign the same thing. A producer can sign it in many ways.
func (h *Header) SameBlock(other *Header) bool {
	resigned := *h
	resigned.Sig = other.Sig
	return resigned == *other
}

// ParityApart reports whether the header leaves its parity to signatures of their own. The block is valid without those.
func (h *Header) ParityApart() bool { return h.Version == V3 && h.Root.Parity == Digest{} }

// Signs reports whether the header commits to an encoding with these roots.
func (h *Header) Signs(r Root) bool { return h.Root == r || h.ParityApart() && h.Root.Data == r.Data }

// WellFormed reports whether the numbers in h are within their limits.
func (h *Header) WellFormed() bool {
	if h.Seq < 1 || h.Size < 1 || h.Size > MaxSize || h.Beta < 1 || h.Beta > MaxBeta || len(h.Label) > MaxLabel {
		return false
	}
	noAppendix := h.ParentTail == Digest{} && h.Revision == 0
	switch h.Version {
	case V1:
		return noAppendix && h.Label == "" && h.Root.Parity == Digest{} && h.Parent == 0 && !h.Replaces
	case V2:
		return noAppendix
	case V3:
		return h.Replaces == (h.Revision > 0)
	default:
		return false
	}
}

func (h *Header) appendFields(b []byte) []byte {
	if h.Version == Hint { // so that no block has a hint's Ref
		b = append(b, domainHint...)
	}
	b = append(b, h.Producer[:]...)
	b = binary.BigEndian.AppendUint64(b, h.Seq)
	b = append(b, h.Prev[:]...)
	b = append(b, h.Hash[:]...)
	b = append(b, h.Root.Data[:]...)
	b = binary.BigEndian.AppendUint32(b, h.Size)
	b = append(b, h.Beta)
	if h.Version == V1 {
		return b
	}
	b = append(append(h.AppendExtension(b), byte(len(h.Label))), h.Label...)
	if h.Version == V3 {
		return h.AppendAppendix(b)
	}
	return b
}

// ExtensionSize is the length of what AppendExtension appends.
const ExtensionSize = 16 + 8 + 1

// AppendExtension appends the fields of fixed size that a V1 header lacks.
func (h *Header) AppendExtension(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, h.Root.Parity[:]...), uint64(h.Parent))
	if h.Replaces {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendixSize is the length of what AppendAppendix appends.
const AppendixSize = 16 + 4

// AppendAppendix appends the fields that only a V3 header has. They come after the label, so the others keep their offsets.
func (h *Header) AppendAppendix(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, h.ParentTail[:]...), h.Revision)
}

// Rank orders the versions of one number: a replacement ranks above all that its producer knew of.
// V2 cannot count, so its replacements are level.
func (h *Header) Rank() uint32 {
	if h.Replaces {
		return max(1, h.Revision)
	}
	return 0
}

// Outranks reports whether h rather than old is to be kept as their producer's latest header: it has a higher number,
// or replaces that. old may be nil.
func (h *Header) Outranks(old *Header) bool {
	return old == nil || h.Seq > old.Seq || h.Seq == old.Seq && h.Rank() > old.Rank()
}
