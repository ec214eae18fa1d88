// Package limits charges each producer's blocks to its rates and to its share of the disk.
//
// Invariants:
//   - Only a genuine header is charged, or marks its producer as limited.
//   - What was charged for a block is given back unless the block is saved.
//   - Peers' word adds no more room than the time that the node can have missed, unless most of them hold the blocks.
package limits

import (
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
)

// Limiter keeps what each producer has used of its limits.
type Limiter struct {
	node      *local.Node
	heads     Heads
	readiness Readiness
	upkeep    Upkeep

	usages logs.Slot[Usage]
	rests  logs.Slot[rest]
	marks  []*logs.Log // those whose limit is set
}

// New returns a Limiter that has charged nothing.
func New(node *local.Node) *Limiter { return &Limiter{node: node} }

// Connect names the other parts. Call it once, before anything else.
func (lm *Limiter) Connect(heads Heads, readiness Readiness, upkeep Upkeep) {
	lm.heads, lm.readiness, lm.upkeep = heads, readiness, upkeep
}

// Heads is what this package needs of heads.Table, which knows what peers hold.
type Heads interface {
	HeldByMost(l *logs.Log) uint64
	HighestClaimed(l *logs.Log) (top uint64)
}

// Readiness is what this package needs of readiness.Tracker, which knows whether the node has caught up.
type Readiness interface {
}

// Upkeep is what this package needs of upkeep.Keeper, which prunes the store and writes its small state.
type Upkeep interface {
	PruneSoon()
	StartAwaitsPruning() bool
}
