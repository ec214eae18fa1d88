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

// doubtEvery is how often a node in doubt asks its contacts whether they remember the network.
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
	// anew: in doubt, like every node that the network file names. Waiting could last for ever, so it may
	// get ready, but it confirms nothing with fewer than beta witnesses.
	anew
)

func (f footing) doubtful() bool { return f == inDoubt || f == anew }

// census is what a node knows of its network's size.
type census struct {
	crowd int // the most other nodes known of, up to block.MaxBeta
	// met is the other nodes that have been contacts, while the crowd can still grow. It is replaced, never changed.
	met      []store.Member
	footing  footing
	doubters []ident.Key // peers that have said that they are in doubt
	doubted  env.Time    // when this node last asked
}

// openCensus reads the disk. A newborn stores no crowd, and nor does a first node that has published alone.
// Other producers' blocks and floors prove nothing: they may come from a remnant, or from a checkpoint.
func openCensus(c *Config) census {
	stored := c.Store.Crowd()
	s := census{crowd: stored.Size, met: stored.Met, footing: inDoubt}
	switch {
	case stored.Doubt:
	case s.crowd > 0 || c.Store.Latest(ident.KeyOf(c.Key)) != nil:
		s.footing = sure
	case c.Newborn:
		s.footing = newborn
	}
	return s
}

// statedCrowd is what the node tells a peer. Zero says that it is in doubt. So does a newborn that has a
// block, or that block would vouch for the remnant which it came from.
func (c *Chain) statedCrowd() uint8 {
	if c.footing.doubtful() || c.footing == newborn && slices.ContainsFunc(c.logs, func(l *log) bool { return l.tip != 0 }) {
		return 0
	}
	return uint8(max(1, c.crowd))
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
	crowd := store.Crowd{Size: c.crowd, Met: c.met, Doubt: c.footing.doubtful()}
	if c.footing == newborn || crowd.Equal(c.Store.Crowd()) {
		return nil
	}
	return func() error { return c.Store.SetCrowd(crowd) }
}

// noteHeads takes the word of a peer that is ready, or has blocks, on the network's size, unless it is in doubt.
func (c *Chain) noteHeads(from *peer.Peer, m *wire.Heads) {
	c.noteCrowd(int(m.Crowd))
	switch {
	case c.footing == sure:
	case m.Crowd > 0:
		if m.Ready || slices.ContainsFunc(m.Heads, func(h wire.Head) bool { return h.Tip != 0 }) {
			c.footing = sure
		}
	case !slices.Contains(c.doubters, from.Key):
		if c.doubters = append(c.doubters, from.Key); c.footing == newborn {
			c.footing = inDoubt
		}
		c.noteCrowd(len(c.doubters))
	}
}

// pursueDoubt asks the contacts of a node in doubt for their heads, and sees whether it may start anew.
func (c *Chain) pursueDoubt() {
	now := c.Env.Now()
	if !c.footing.doubtful() || now-c.doubted < doubtEvery {
		return
	}
	c.doubted = now
	for _, p := range c.contacts() {
		c.Uplink.Send(p, wire.Control, &wire.Survey{Nonce: 1})
	}
	bootstrap, reached := c.Bootstrap()
	absent := func(key ident.Key) bool { return key != c.self && !slices.Contains(c.doubters, key) }
	if reached && (c.Alone || len(c.doubters) > 0) && !slices.ContainsFunc(bootstrap, absent) &&
		!slices.ContainsFunc(c.Network.Producers, absent) && !slices.ContainsFunc(c.Network.Voters, absent) {
		c.footing = anew
	}
}
