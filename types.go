package larkcast

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// The limits of size, in bytes. Neither a block nor a vote may be empty.
const (
	MaxBlockSize = block.MaxSize
	MaxVoteSize  = wire.MaxVoteSize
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

// Lineage is a uint64 that stands for the bodies of a block and of all before it. Zero is unknown. After a fork it
// also says which of them the application may not have heard of. Its String and MarshalText methods write
// 8 or 16 hex digits, which UnmarshalText reads.
type Lineage = store.Lineage

// Position is how far an application has got with one producer: the last block that it took, and that
// block's lineage. Without the lineage, a node may miss a fork whose branches end in the same bytes.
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
