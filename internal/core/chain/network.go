package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// SetNetwork takes new lists of producers. A former or retired one's history can still be caught up. Of a
// key in no list the node takes nothing more, but still tells peers what it has, so that one which lists it
// gets those blocks or a gap.
func (c *Chain) SetNetwork(n *network.Network) {
	c.endings.NoteRemovals(n)
	c.keys.Reprice(c.node.Network.Limits, n.Limits)
	c.limiter.Reprice(c.node.Network.Limits, n.Limits)
	if !sameProducers(c.node.Network, n) {
		c.readiness.ListsChanged()
		if c.listsUnknown(n) {
			defer c.bases.LocateListed()
		}
	}
	c.node.Network = n
	c.heads.CompareClosed()
	c.logs.Relist()
	c.heads.ReportUnlisted()
	c.wants.DropForbidden()
	c.limiter.ShareDisk()
	c.saver.DropUnlisted()
	c.logs.OpenStored()
	c.logs.LoadForks()
	c.logs.KeepTorn()
	c.keys.ReviewListedKeys()
	c.logs.RefreshChanged()
	c.bases.AdoptProposals()
	c.heads.AdoptListed()
}

// listsUnknown reports whether new lists add a key of which the node has no header, after it has settled where histories begin.
func (c *Chain) listsUnknown(next *network.Network) bool {
	keys := slices.Concat(next.Producers, next.Former)
	for _, r := range next.Retired {
		keys = append(keys, r.Key)
	}
	unknown := func(key ident.Key) bool { return c.node.Store.Latest(key) == nil }
	return (c.node.Store.Begun() || c.readiness.Located()) && slices.ContainsFunc(c.node.Network.Unlisted(keys), unknown)
}

func sameProducers(a, b *network.Network) bool {
	return slices.Equal(a.Producers, b.Producers) && slices.Equal(a.Former, b.Former) && slices.Equal(a.Retired, b.Retired)
}
