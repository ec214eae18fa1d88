package wire

import "math"

// NoAge is the AgeMs of a sender that does not know when the block was published.
const NoAge = math.MaxUint32

// Stamp says how old a block was when a message about it left its sender. It serves only to
// measure latency: the protocol decides nothing by it.
type Stamp struct {
	// SentMs is the sender's monotonic clock. It wraps around, and its zero differs from run to run.
	SentMs uint32
	// AgeMs is the time since the producer's publish call, by the sender's estimate.
	AgeMs uint32
}

// code uses fixed widths, so that a message keeps the size with which it was queued.
func (s *Stamp) code(c *coder) {
	u32(c, &s.SentMs)
	u32(c, &s.AgeMs)
}
