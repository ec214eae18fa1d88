package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// SetNetwork takes new lists of producers. A former or retired one's history can still be caught up. Of a
// key in no list the node takes nothing more, but still tells peers what it has, so that one which lists it
// gets those blocks or a gap.
func (c *Chain) SetNetwork(n *network.Network) {
	c.node.Trust.SetNetwork(n)
	c.catchup.Agreement.SetLists(n)
	c.relist()
}

// relist applies the node's lists, with what the trusted nodes have added.
func (c *Chain) relist() {
	n := c.catchup.Agreement.Network()
	c.node.Store.SaltPositions(n.HeaderVersion == block.V3)
	c.keys.Reprice(c.node.Network.Limits, n.Limits)
	c.limiter.Reprice(c.node.Network.Limits, n.Limits)
	changed := !c.node.Network.SameProducers(n)
	if changed {
		c.catchup.Tracker.ListsChanged()
		old := c.node.Network // each list by itself is sorted already
		defer c.locate(sumOf(keysOf(n)), slices.Concat(old.Unlisted(n.Producers), old.Unlisted(n.Departed())))
	}
	earlier := c.node.Network.Producers
	c.node.Network = n
	c.catchup.Endings.NoteDepartures(earlier)
	c.heads.CompareClosed()
	for _, l := range c.logs.Relist() {
		var lastAwaited uint64
		if wants := c.catchup.Wants.Of(l); len(wants) > 0 {
			lastAwaited = wants[len(wants)-1].Header.Seq
		}
		c.catchup.Endings.NoteClosed(l, lastAwaited)
	}
	c.catchup.Pursuer.ReportUnlisted()
	c.catchup.Wants.DropForbidden()
	c.limiter.ShareDisk()
	c.catchup.Saver.DropForbidden()
	c.logs.OpenStored()
	c.logs.LoadForks()
	c.logs.KeepTorn()
	c.catchup.Wants.PassEnds()
	c.keys.ReviewListedKeys()
	c.logs.RefreshChanged()
	c.catchup.Bases.AdoptProposals()
	for _, report := range c.heads.TakeListed() {
		c.noteHead(report.Row, report.Head, true)
	}
}

// locateAtOpen is locate for the keys that were listed during a stop. The store has only a sum of the earlier ones, so any may be new.
func (c *Chain) locateAtOpen() {
	keys := keysOf(c.node.Network)
	if sum := sumOf(keys); sum != c.node.Store.Located() {
		c.locate(sum, keys)
	}
}

// locate follows a change to lists with a sum. If the node had settled where histories begin, and has no header of an added key, it asks again.
func (c *Chain) locate(sum uint64, added []ident.Key) {
	c.catchup.Bases.NoteLists(sum)
	unknown := func(key ident.Key) bool { return c.node.Store.Latest(key) == nil }
	if (c.node.Store.Begun() || c.node.Sync.Located()) && slices.ContainsFunc(added, unknown) {
		c.catchup.Bases.LocateListed()
	}
}

// keysOf returns the keys whose histories a network has.
func keysOf(n *network.Network) []ident.Key { return slices.Concat(n.Producers, n.Departed()) }

// sumOf does not depend on the order of the keys.
func sumOf(keys []ident.Key) (sum uint64) {
	for _, key := range keys {
		hash := sha256.Sum256(key[:])
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return sum
}
