// Package peers is what peers hold, and whose word counts.
//
// In the Table a peer is a row, and where it has more of a producer than this node, there is a claim. The table exchanges
// Digests to stay current, and fetches nothing. Memory says whether some rows stand for the network, by the nodes that
// this one remembers and its bootstrap list.
//
// Invariants:
//   - For every producer, an answered row has a claim, or its peer had no more than this node at AsOf.
//   - Nothing is believed of a claim without a signed header and a body.
//   - Only a row that this node chose has a say in a decision. The others can only offer blocks.
//   - A quorum depends on answers alone, never on time.
//   - An initial sync counts only the peers that are on disk, so a sleep is like a restart.
package peers

import (
	"net/netip"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Table is the peers' heads, as far as they go beyond this node's.
type Table struct {
	node   *log.Node
	logs   *log.Set
	memory *Memory
	keys   Keys

	rows      []*Row
	relayed   []*Row
	byPeer    peer.Slot[*Row]
	claimed   []*log.Log // those that have claims
	claims    int
	crowdedAt int // is crowdedClaims
	// kept is until when rows stay in the table, however old, because a sweep counts on them.
	kept env.Time
	// trustedSince is from when AskTrusted last wanted answers, or zero.
	trustedSince env.Time
	keptPolls    peer.Slot[keptPolls]
	// compareAll is until when a ready node compares closed producers too, since it may have just listed one.
	compareAll env.Time
	claimsBy   log.Slot[claimSet]
	unlisted   unlisted
	// departed is like unlisted, for the keys that those peers have removed. firstDeparted is when it got its first.
	departed      unlisted
	firstDeparted env.Time
	inquiries     inquiries
	delays        delays
	checkpointed  bool // the operator has said where histories begin
}

// Keys is what the keys that sign here add to each Digest.
type Keys interface {
	// KeyQuery returns what it asks for besides heads, or nil.
	KeyQuery() *wire.KeyQuery
	// OverdueKeys returns the producers whose heads peers are to tell, even if they have no more than this node.
	OverdueKeys() []wire.Producer
}

// Config is what the node knows of its peers when it begins to run.
type Config struct {
	Bootstrap []BootstrapName
	// File is the addresses of the peers file, and Lost says that those are damaged.
	File []netip.AddrPort
	Lost bool
	// Checkpointed says that the operator has said where histories begin.
	Checkpointed bool
}

// New returns an empty Table, and a Memory that is empty until Recall.
func New(node *log.Node, set *log.Set, keys Keys, c Config) (*Table, *Memory) {
	tb := &Table{node: node, logs: set, keys: keys, checkpointed: c.Checkpointed, crowdedAt: crowdedClaims}
	tb.memory = newMemory(node, tb, c.Bootstrap, c.File, c.Lost)
	return tb, tb.memory
}

// SetCrowded changes the number of claims from which the table is crowded.
func (tb *Table) SetCrowded(claims int) { tb.crowdedAt = claims }
