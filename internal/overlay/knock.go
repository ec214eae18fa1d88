package overlay

import (
	"slices"

	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// knockers is how many peers are asked to knock for one Check.
	knockers = 4
	// scarce is the number of suitable peers below which less suitable ones must do.
	scarce = 8
	// checkCost is what a Check takes from a peer's allowance of requests.
	checkCost = 5
)

// onCheck helps a peer to find out whether it is behind NAT.
func (o *Overlay) onCheck(from *contact) {
	if !o.afford(from, checkCost) {
		return
	}
	// If the asker has just restarted, only a peer that has not can tell whether it is a stranger to it.
	now, old := o.env.Now(), 0
	young := func(c *contact) bool { return now-c.opened < min(youngFor, (now-o.join.started)/2) }
	for _, c := range o.roster.items {
		if !young(c) {
			old++
		}
	}
	onlyOld := young(from) && old >= scarce
	hidden := knockers / 2
	if !from.Reachable && young(from) {
		hidden = 1
	}
	var asked [knockers]*contact
	able := func(c *contact) bool {
		return c != from && !c.Suspect() && (!onlyOld || !young(c)) && !slices.Contains(asked[:], c) &&
			c.Addr.Addr().Is4() == from.Addr.Addr().Is4() && meaningful(from.Addr, c.Addr)
	}
	for i := range asked {
		// Reachable nodes give the best proof. Those behind NAT are the least likely to have a session.
		asked[i] = o.randomContact(func(c *contact) bool { return c.Reachable == (i >= hidden) && able(c) })
		if asked[i] == nil {
			asked[i] = o.randomContact(able)
		}
		if asked[i] != nil {
			o.send(asked[i], &wire.Knock{Addr: from.Addr})
		}
	}
}

func (o *Overlay) onKnock(from *contact, m *wire.Knock) {
	if !o.afford(from, 1) || !meaningful(m.Addr, from.Addr) || o.roster.byAddr[m.Addr] != nil {
		return
	}
	// Behind NAT, this node does not see who has sent to it, so it cannot be sure to be a stranger. It
	// vouches only where reachable nodes are scarce.
	_, reachable := o.digest(ident.Subtree{})
	if o.sessions.Knock(m.Addr, (o.Reachable() || reachable < scarce) && !o.justRestarted()) {
		o.send(from, &wire.Knocked{Addr: m.Addr})
	}
}

func (o *Overlay) onKnocked(from *contact, m *wire.Knocked) {
	if c := o.roster.byAddr[m.Addr]; c != nil && c != from {
		if o.afford(from, 1) {
			o.send(c, m)
		}
	} else if check := &o.reach.check; slices.Contains(check.asked, from) {
		check.reported = min(check.reported+1, knockers*len(check.asked))
	}
}
