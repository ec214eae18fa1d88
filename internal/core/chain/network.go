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
		added, dropped := changedKeys(c.node.Network, n)
		c.listSum += sumOf(added) + sumOf(retiredKeys(n)) - sumOf(dropped) - sumOf(retiredKeys(c.node.Network))
		defer c.locate(append(added, c.node.Network.Unlisted(retiredKeys(n))...))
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
	n := c.node.Network
	keys := slices.Concat(n.Producers, n.Former, retiredKeys(n))
	if c.listSum = sumOf(keys); c.listSum != c.node.Store.Located() {
		c.locate(keys)
	}
}

// locate follows a change of the lists. If the node had settled where histories begin, and has no header of an added key, it asks again.
func (c *Chain) locate(added []ident.Key) {
	c.catchup.Bases.NoteLists(c.listSum)
	unknown := func(key ident.Key) bool { return c.node.Store.Latest(key) == nil }
	if (c.node.Store.Begun() || c.node.Sync.Located()) && slices.ContainsFunc(added, unknown) {
		c.catchup.Bases.LocateListed()
	}
}

// changedKeys returns the keys that have joined the producers and former ones together, and those that have left them.
func changedKeys(old, n *network.Network) (added, dropped []ident.Key) {
	newProducers, noProducers := ident.Differences(n.Producers, old.Producers)
	newFormer, noFormer := ident.Differences(n.Former, old.Former)
	newProducers, noFormer = ident.Differences(newProducers, noFormer)
	newFormer, noProducers = ident.Differences(newFormer, noProducers)
	return append(newProducers, newFormer...), append(noFormer, noProducers...)
}

// retiredKeys returns the key of each retired entry.
func retiredKeys(n *network.Network) []ident.Key {
	keys := make([]ident.Key, len(n.Retired))
	for i := range n.Retired {
		keys[i] = n.Retired[i].Key
	}
	return keys
}

// sumOf does not depend on the order of the keys.
func sumOf(keys []ident.Key) (sum uint64) {
	for _, key := range keys {
		hash := sha256.Sum256(key[:])
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return sum
}
