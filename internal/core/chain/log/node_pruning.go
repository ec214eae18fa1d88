package log

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

const (
	// PruneEvery is the period of pruning.
	PruneEvery = 30 * time.Second
	// fullPruneEvery is that while the disk refuses blocks. Pruning also finds room that others have made.
	fullPruneEvery = 2 * time.Second
)

// Pruned is when the store was last pruned. catchup.Keeper reads from it when the next time is due.
type Pruned struct {
	At env.Time
	// ForStart is the last start for which a pruning has gone by the peers' answers.
	ForStart uint32
}

// PruneSoon brings the next pruning forward.
func (nd *Node) PruneSoon() { nd.Pruned.At = min(nd.Pruned.At, nd.Now()-PruneEvery+fullPruneEvery) }

// StartAwaitsPruning reports whether the node is starting, and may still hold blocks that have expired in its absence.
func (nd *Node) StartAwaitsPruning() bool {
	return nd.Sync.Starting() && nd.Pruned.ForStart != nd.Sync.StartID()
}
