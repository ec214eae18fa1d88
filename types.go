package larkcast

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// The limits of size, in bytes. Neither a block nor a vote may be empty.
const (
	// MaxBlockSize is the largest block of any network. A node signs none above the network file's max_block_bytes,
	// which is DefaultMaxBlockSize unless it is given.
	MaxBlockSize, DefaultMaxBlockSize = block.MaxSize, network.DefaultMaxBlockBytes

	// MaxVoteSize is the largest vote of a network whose file gives no max_vote_bytes. With that setting it can be
	// up to MaxLargeVoteSize: see [Node.VoteSizeLimit].
	MaxVoteSize, MaxLargeVoteSize = network.DefaultMaxVoteBytes, wire.MaxLargeVote
)

// Key is the 32-byte Ed25519 public key of a node, a producer or a voter. Its String and MarshalText
// methods write hex, and UnmarshalText reads hex in either case, with or without 0x.
type Key = ident.Key

// Hash is the SHA-256 of a block's bytes. It has the same text form as a [Key].
type Hash = ident.Hash

// BlockID names one block.
type BlockID struct {
	Producer Key    `json:"producer"`
	Seq      uint64 `json:"seq"` // starts at 1 for each producer
	Hash     Hash   `json:"hash"`
}

// Lineage is opaque text that says which blocks and siblings of a producer an application has taken. Store it
// unchanged. It has at most 130 characters without forks or rejected blocks, and 1,600 with any number of them.
// Header version 3 adds 11.
type Lineage = position.Lineage

// These take the place of a lineage for a position that no stream gave with one.
const (
	// SkipBefore does without every block before the position, but for the versions of numbers that are known to have several.
	SkipBefore = position.Skip
	// UnknownLineage loses nothing: every retained block before the position comes again, as a sibling with Possible set.
	UnknownLineage = position.Unknown
)

// Position is how far an application has got with one producer: the last block, sibling or rejected block that
// it took, and the lineage that came with it. Without a lineage it names no branch, and is [ErrInvalid].
type Position struct {
	BlockID
	Lineage Lineage `json:"lineage,omitzero"`
}

// Cursor is a place in the stream of blocks: a [Position] for each producer. It is
// opaque text that is safe in a URL, and it means the same on every node of a network.
// The empty Cursor stands for wherever a node's history begins.
type Cursor string

// MaxCursorProducers is the most producers that may have published for events to carry a whole [Cursor].
const MaxCursorProducers = 4096

// NoCursor is the Cursor of an event that carries none. Every call refuses it, so that a program which
// still relies on cursors fails rather than sees blocks twice. See [Node.ResumeFrom].
const NoCursor Cursor = "none"

// CheckKey returns why [Node.SetMembers] would refuse a key: nobody can sign for it, or everybody can.
func CheckKey(key Key) error { return network.CheckKey(key) }
