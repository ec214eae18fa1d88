// Package block defines the signed header of a block and how a block is cut into shreds.
package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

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
	// Current is version 2, the only one that nodes sign.
	Current Version = iota
	// V1 headers are in the stores of format 1. They have no label, and one tree over all shreds.
	V1
	// Hint is no block's version, but that of a part of one which is still being built.
	Hint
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
	// Replaces says that the producer knows it has signed another body with this number.
	Replaces bool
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
	default:
		domain = domainCurrent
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
	sum := sha256.Sum256(h.appendFields(make([]byte, 0, 160+MaxLabel)))
	return Ref(binary.BigEndian.Uint64(sum[:])), binary.BigEndian.Uint64(sum[8:])
}

// RefCache remembers the Ref of one header, which each of a block's manifests repeats. The zero value is ready.
type RefCache struct {
	header Header
	ref    Ref
}

// Of returns h.Ref().
func (c *RefCache) Of(h *Header) Ref {
	if c.ref == 0 || c.header != *h {
		c.header, c.ref = *h, h.Ref()
	}
	return c.ref
}

// Lineage stands for the bodies of this block and all before it. It leaves out how they were signed,
// so a history that is published again has its old lineage, whatever its labels, redundancy or Replaces flags.
func (h *Header) Lineage() Ref {
	b := append(make([]byte, 0, 128), domainLineage...)
	b = binary.BigEndian.AppendUint64(append(b, h.Producer[:]...), uint64(h.Parent))
	b = append(append(b, h.Prev[:]...), h.Hash[:]...)
	sum := sha256.Sum256(b)
	return Ref(binary.BigEndian.Uint64(sum[:]))
}

// Child returns the links that a block with some hash has if it follows a parent, which is given by its hash and lineage.
// That is enough for Lineage, so a parent can be tried for a block whose header is missing.
func Child(producer ident.Key, prev ident.Hash, parent Ref, hash ident.Hash) *Header {
	return &Header{Producer: producer, Hash: hash, Prev: prev, Parent: parent}
}

const domainLineage = "larkcast lineage"

// SameBlock reports whether two headers sign the same thing. A producer can sign it in many ways.
func (h *Header) SameBlock(other *Header) bool {
	resigned := *h
	resigned.Sig = other.Sig
	return resigned == *other
}

// Follows reports whether h names this block, with its history, as its predecessor.
func (h *Header) Follows(before *Header) bool {
	return h.Prev == before.Hash && (h.Parent == 0 || h.Parent == before.Lineage() || h.Parent == before.Ref())
}

// NeededBy reports whether one of its successors follows this block, and none of the other versions of its number.
// So a successor lets one version past the bound on versions, and no more.
func (h *Header) NeededBy(successors, others []*Header) bool {
	return slices.ContainsFunc(successors, func(next *Header) bool {
		return next.Follows(h) && !slices.ContainsFunc(others, next.Follows)
	})
}

// WellFormed reports whether the numbers in h are within their limits.
func (h *Header) WellFormed() bool {
	return h.Seq >= 1 && h.Size >= 1 && h.Size <= MaxSize && h.Beta >= 1 && h.Beta <= MaxBeta &&
		(h.Version == Current && len(h.Label) <= MaxLabel ||
			h.Version == V1 && h.Label == "" && h.Root.Parity == Digest{} && h.Parent == 0 && !h.Replaces)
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
	return append(append(h.AppendExtension(b), byte(len(h.Label))), h.Label...)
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

// Outranks reports whether h rather than old is to be kept as their producer's latest header: it has a higher number,
// or replaces an original. old may be nil.
func (h *Header) Outranks(old *Header) bool {
	return old == nil || h.Seq > old.Seq || h.Seq == old.Seq && h.Replaces && !old.Replaces
}
