package log

// Limiter keeps what each producer has used of its limits.
//
// Invariants:
//   - Only a genuine header is charged, or marks its producer as limited.
//   - What was charged for a block is given back unless the block is saved.
//   - Peers' word adds no more room than the time that the node can have missed, unless most of them hold the blocks.
type Limiter struct {
	node  *Node
	heads Claims

	usages Slot[Usage]
	rests  Slot[rest]
	marks  []*Log // those whose limit is set
}

// NewLimiter returns a Limiter that has charged nothing.
func NewLimiter(node *Node, heads Claims) *Limiter { return &Limiter{node: node, heads: heads} }

// Claims is what peers say that they hold of a producer.
type Claims interface {
	// HeldByMost returns the number through which most of them hold its blocks, or zero.
	HeldByMost(*Log) uint64
	// HighestClaimed returns the highest number that any claims, or zero.
	HighestClaimed(*Log) uint64
}
