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
	node  *local.Node
	heads Claims

	usages logs.Slot[Usage]
	rests  logs.Slot[rest]
	marks  []*logs.Log // those whose limit is set
}

// New returns a Limiter that has charged nothing.
func New(node *local.Node, heads Claims) *Limiter { return &Limiter{node: node, heads: heads} }

// Claims is what peers say that they hold of a producer.
type Claims interface {
	// HeldByMost returns the number through which most of them hold its blocks, or zero.
	HeldByMost(*logs.Log) uint64
	// HighestClaimed returns the highest number that any claims, or zero.
	HighestClaimed(*logs.Log) uint64
}
