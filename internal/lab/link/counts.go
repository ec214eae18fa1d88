package link

import (
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Drop is why a packet did not arrive.
type Drop uint8

// The causes. The first means that the packet was not dropped.
const (
	Passed Drop = iota
	DropMTU
	DropUpQueue
	DropUpLoss
	DropPartition
	DropNAT
	DropDownQueue
	DropDownLoss
	DropUpPolicer // also by a flow cap, a bucket that drops, or a block of UDP
	DropDownPolicer
	Drops // the number of causes
)

func (d Drop) String() string {
	return [Drops]string{"passed", "mtu", "up_queue", "up_loss", "partition", "nat", "down_queue", "down_loss", "up_policer", "down_policer"}[d]
}

// Sent is what a node handed to its link, by class, whether or not it arrived.
type Sent struct {
	Wire    [wire.Classes]int64 // with IP and UDP headers
	Payload [wire.Classes]int64 // shred and chunk data alone
}

// Add adds other to s.
func (s *Sent) Add(other Sent) {
	for c := range wire.Classes {
		s.Wire[c] += other.Wire[c]
		s.Payload[c] += other.Payload[c]
	}
}

func (s *Sent) count(size int, tag wire.Tag) {
	s.Wire[tag.Class] += int64(size) - int64(tag.Piggybacks)
	s.Wire[wire.Control] += int64(tag.Piggybacks)
	s.Payload[tag.Class] += int64(tag.Payload)
}

// Counts is what one node's link carried and dropped.
type Counts struct {
	Sent    Sent                        // everything
	Blocks  map[block.Ref]*Sent         // the part that is tagged with a block
	Served  map[block.Ref]map[int]int64 `json:",omitempty"` // of that, the wire bytes that each receiver asked for
	Packets int64                       // sent
	Sends   int64                       // the times that it handed one peer some packets at one moment
	Drops   [Drops]int64                // packets, in both directions
	Flows   int                         // the most mappings that its NAT has held at once since it first started
}

// Block returns the counts of one block, which it adds if they are missing.
func (c *Counts) Block(ref block.Ref) *Sent {
	if c.Blocks == nil {
		c.Blocks = map[block.Ref]*Sent{}
	}
	if c.Blocks[ref] == nil {
		c.Blocks[ref] = new(Sent)
	}
	return c.Blocks[ref]
}

// Serve counts bytes of a block that a node asked for.
func (c *Counts) Serve(ref block.Ref, to int, bytes int64) {
	if c.Served == nil {
		c.Served = map[block.Ref]map[int]int64{}
	}
	if c.Served[ref] == nil {
		c.Served[ref] = map[int]int64{}
	}
	c.Served[ref][to] += bytes
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Sent.Add(other.Sent)
	c.Packets += other.Packets
	c.Sends += other.Sends
	c.Flows = max(c.Flows, other.Flows)
	for cause, n := range other.Drops {
		c.Drops[cause] += n
	}
	for ref, receivers := range other.Served {
		for to, bytes := range receivers {
			c.Serve(ref, to, bytes)
		}
	}
	for ref, sent := range other.Blocks {
		c.Block(ref).Add(*sent)
	}
}
