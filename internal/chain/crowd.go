package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/wire"
)

// doubtEvery is how often a node in doubt says so. Several fit in the coldWait of a new node that hears it.
const doubtEvery = 250 * time.Millisecond

// footing is how far a node may trust its crowd to be the size of its network.
type footing uint8

const (
	// sure: it has been part of the network, or knows of enough nodes for the size not to matter.
	sure footing = iota
	// newborn: its key has no past. It founds a small network with its like, unless a peer is in doubt.
	newborn
	// inDoubt: it, or a peer that it met, has lost its disk. The few nodes in reach may be a remnant.
	inDoubt
)

// census is what a node knows of its network's size.
type census struct {
	crowd int // the most other nodes known of, up to block.MaxBeta
	// met is the other nodes that have been contacts, while the crowd can still grow. It is replaced, never changed.
	met      []store.Member
	footing  footing
	doubters []ident.Key // peers that have said that they are in doubt
	doubted  env.Time    // when this node last did
}

// openCensus reads the disk. Only a sure node stores its crowd, and only a network's member has blocks.
func openCensus(c *Config) census {
	s := census{footing: inDoubt}
	s.crowd, s.met = c.Store.Crowd()
	if s.crowd > 0 || len(c.Store.Producers()) > 0 {
		s.footing = sure
	} else if c.Newborn {
		s.footing = newborn
	}
	return s
}

// noteCrowd takes evidence that this many other nodes exist. The figure never falls: a node cannot
// tell a network that has shrunk from a partition.
func (c *Chain) noteCrowd(n int) {
	if c.crowd = max(c.crowd, min(n, block.MaxBeta)); c.crowd >= c.Network.Beta {
		c.footing = sure
	}
}

// countContacts adds the contacts to the nodes met. A node that is down looks like one that has left, so
// all go on counting, but for one whose address a new key has taken.
func (c *Chain) countContacts() {
	contacts := c.contacts()
	if c.noteCrowd(len(contacts)); c.crowd == block.MaxBeta {
		c.met = nil
		return
	}
	for _, p := range contacts {
		if now := (store.Member{Key: p.Key, Addr: p.Addr}); !slices.Contains(c.met, now) {
			c.met = append(slices.DeleteFunc(slices.Clone(c.met), func(m store.Member) bool {
				return m.Key == p.Key || m.Addr == p.Addr
			}), now)
		}
	}
	c.noteCrowd(len(c.met))
}

// unsavedCrowd returns the change that brings the disk up to date, or nil.
func (c *Chain) unsavedCrowd() func() error {
	crowd, met := c.crowd, c.met
	if was, before := c.Store.Crowd(); c.footing != sure || crowd == was && slices.Equal(met, before) {
		return nil
	}
	return func() error { return c.Store.SetCrowd(crowd, met...) }
}

// noteHeads takes the word of a peer that is ready, or has blocks, on the network's size.
func (c *Chain) noteHeads(m *wire.Heads) {
	c.noteCrowd(int(m.Crowd))
	if m.Ready || slices.ContainsFunc(m.Heads, func(h wire.Head) bool { return h.Top > 0 }) {
		c.footing = sure
	}
}

func (c *Chain) onDoubt(from *peer.Peer) {
	if c.footing == sure || slices.Contains(c.doubters, from.Key) {
		return
	}
	c.footing, c.doubters = inDoubt, append(c.doubters, from.Key)
	c.noteCrowd(len(c.doubters))
}

// doubts reports whether the node is still in doubt, and if so tells its peers and asks for their
// heads. Doubt also ends when every node that the network file names is in doubt too: nothing that
// it names has then survived, and waiting could last for ever.
func (c *Chain) doubts() bool {
	if c.footing != inDoubt {
		return false
	}
	bootstrap, reached := c.Bootstrap()
	absent := func(key ident.Key) bool { return key != c.self && !slices.Contains(c.doubters, key) }
	if reached && (c.Alone || len(c.doubters) > 0) && !slices.ContainsFunc(bootstrap, absent) &&
		!slices.ContainsFunc(c.Network.Producers, absent) && !slices.ContainsFunc(c.Network.Voters, absent) {
		c.footing = sure
	}
	// Also as its doubt ends, since the others may be waiting for this node's word.
	if now := c.Env.Now(); now-c.doubted >= doubtEvery || c.footing == sure {
		c.doubted = now
		for _, p := range c.contacts() {
			c.Uplink.Send(p, wire.Control, &wire.Doubt{})
			c.Uplink.Send(p, wire.Control, &wire.Survey{Nonce: 1})
		}
	}
	return c.footing == inDoubt
}
