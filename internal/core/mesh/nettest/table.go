package nettest

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Table is a peer.Table that holds what a test puts in it.
type Table struct {
	// Contacts must be in order of ID, unless only the whole tree is asked for.
	Contacts []*peer.Peer
	// Levels is the depth of the neighbourhood.
	Levels int
	// Guarded is the peers for which the node is a sentry.
	Guarded []*peer.Peer
	// Hidden puts the node behind sentries.
	Hidden bool
	// BehindNAT makes it unreachable, though it has its contacts.
	BehindNAT bool
}

// Within implements peer.Table.
func (t *Table) Within(s ident.Subtree) []*peer.Peer {
	first := slices.IndexFunc(t.Contacts, func(p *peer.Peer) bool { return s.Contains(p.ID) })
	if first < 0 {
		return nil
	}
	end := first
	for end < len(t.Contacts) && s.Contains(t.Contacts[end].ID) {
		end++
	}
	return t.Contacts[first:end:end]
}

// Depth implements peer.Table.
func (t *Table) Depth() int {
	if t.Hidden {
		return 0
	}
	return t.Levels
}

// Reachable implements peer.Table.
func (t *Table) Reachable() bool { return !t.Hidden && !t.BehindNAT }

// Private implements peer.Table.
func (t *Table) Private() []*peer.Peer { return t.Guarded }

// BehindSentries implements peer.Table.
func (t *Table) BehindSentries() bool { return t.Hidden }

// Version implements peer.Table. It does not follow what a test changes.
func (t *Table) Version() uint64 { return 1 }
