package log

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Set is the logs. A listed key has one only once something is known of its blocks, so that
// the size of the list costs nothing.
//
// Invariants:
//   - Base-1 <= Through <= Top, and every number from Base to Through is held.
//   - Only Refresh changes those, and it keeps the digest's sums in step.
//   - A producer's latest header never falls.
type Set struct {
	node     *Node
	observer Observer

	byName      map[wire.Producer]*Log
	published   []*Log             // those with a header, in order of name
	retiredKeys []ident.Key        // in order
	proven      map[ident.Key]bool // the keys that have won their names by a header
	// sums has the XOR of the logs' sums for each range of names down to cachedDepth.
	sums     map[ident.Subtree]sums
	unsaved  []*Log          // those with a base or a latest header that the store may lack
	capped   []*block.Header // one version of each of the latest numbers to become full
	revision uint64          // of the store, up to which the logs have been refreshed
	skips    skips
	made     int // how many logs there have been
}

// NewSet returns a Set with no logs, and the skips that the store has kept.
func NewSet(node *Node, observer Observer) *Set {
	ls := &Set{node: node, proven: map[ident.Key]bool{}}
	ls.observer, ls.byName, ls.sums = observer, map[wire.Producer]*Log{}, map[ident.Subtree]sums{}
	ls.loadSkips()
	return ls
}

// Observer is told of a log before the log reads the store, and may move its base then.
type Observer interface {
	// Opened is called once, for a new log.
	Opened(*Log)
	// Refreshing is called at each refresh.
	Refreshing(*Log)
}
