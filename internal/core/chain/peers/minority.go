package peers

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// This file says whether a running node may be cut off from most of the network. minority_sample.go is what an initial sync makes of that.

// Contacts that fall silent within suddenly of each other may be behind one partition. It must cover the time
// that a node takes to try them all. Longer takes faster churn for a partition.
const suddenly = 2 * time.Minute

// contact is a peer that has been around in this run, or one that signs.
type contact struct {
	peer      *peer.Peer // nil once it has left
	id        ident.ID
	depth     int // this node's own, when the contact left
	met, left env.Time
	heard     env.Time // last, once it has left
	silent    bool     // it left by ceasing to answer, and had not said that it would
	stopped   bool     // it left by saying that it was shutting down
	counts    bool     // it has been around, and is no private peer
	reachable bool
	// visitor says that this node saw it arrive, that no list names it, and that it has shown no key to sign with.
	visitor bool
	// It last had no session, though it was in good standing, from away until back.
	away, back env.Time
}

// meet returns the contact of a peer that answers.
func (mem *Memory) meet(p *peer.Peer) *contact {
	c, now := mem.contacts[p.Key], mem.node.Now()
	switch {
	case c == nil:
		c = &contact{id: p.ID}
		if mem.contacts[p.Key] = c; mem.started {
			c.met, c.visitor = now, true
		}
	case c.peer == nil && !c.silent && !c.stopped:
		c.away, c.back = c.left, now
	}
	c.peer, c.silent, c.stopped = p, false, false
	return c
}

// NoteSigner takes note of a peer that has asked where a listed key of its own stands.
func (mem *Memory) NoteSigner(p *peer.Peer) { mem.meet(p).visitor = false }

// CountSilent notes which contacts have fallen silent, and which answer again. It runs each tick, and just before a start ends.
func (mem *Memory) CountSilent() {
	now := mem.node.Now()
	mem.started = mem.started || !mem.node.Sync.Starting()
	for _, p := range mem.around() {
		if !p.Suspect() && !slices.Contains(mem.node.PrivatePeers, p.Key) {
			c := mem.meet(p)
			c.counts, c.reachable = true, c.reachable || mem.reachable(p)
		}
	}
	mem.node.Table.Bootstrap(func(_ netip.AddrPort, p *peer.Peer) {
		if p != nil && mem.contacts[p.Key] != nil {
			mem.contacts[p.Key].visitor = false
		}
	})
	anyLeft := false
	for key, c := range mem.contacts {
		if p := c.peer; p != nil && (p.Gone || p.Unanswering(now)) {
			c.peer, c.left, c.heard, c.depth = nil, now, p.Heard, mem.node.Table.Depth()
			c.silent, c.stopped = p.Suspect() && !p.Stopped, p.Stopped
			c.visitor = c.visitor && !mem.node.Network.IsProducer(key)
		}
		anyLeft = anyLeft || c.peer == nil
	}
	if anyLeft {
		mem.node.Table.EachPeer(func(p *peer.Peer) {
			if mem.contacts[p.Key] != nil && !p.Suspect() {
				mem.meet(p)
			}
		})
		mem.forgetContacts()
	}
	mem.waived = mem.waived && mem.inMinority
	mem.inMinority = anyLeft && mem.inMinorityWithout(-env.Never)
	if mem.node.Sync.Starting() || anyLeft && mem.missesAQuarter() {
		mem.oneSided = now
	}
}

// missesAQuarter reports whether over a quarter of the contacts are silent. So they are if half have been lost and replaced.
func (mem *Memory) missesAQuarter() bool {
	silent := 0
	for _, c := range mem.contacts {
		silent += log.One(c.silent)
	}
	return quorum.OverAQuarter(silent, len(mem.contacts))
}

// OneSidedSince reports whether, since a time, the node may have filled its table from the small side of a partition.
func (mem *Memory) OneSidedSince(since env.Time) bool { return mem.oneSided >= since }

// forgetContacts forgets those that left long ago. Visitors that fell silent by themselves have taken no known
// signer along, so they are missed for only as long as they had stayed.
func (mem *Memory) forgetContacts() {
	var members []env.Time
	for _, c := range mem.contacts {
		if c.silent && !c.visitor {
			members = append(members, c.left)
		}
	}
	slices.Sort(members)
	maps.DeleteFunc(mem.contacts, func(_ ident.Key, c *contact) bool {
		missedFor := forgetAfter
		switch {
		case c.stopped: // it stands against every earlier loss
		case !c.silent:
			missedFor = suddenly // it may be restarting
		case !anyNear(members, c.left):
			missedFor = min(missedFor, c.left-c.met)
		}
		return c.peer == nil && mem.node.Now()-c.left >= missedFor
	})
}

// anyNear reports whether one of some sorted times is within suddenly of another.
func anyNear(times []env.Time, at env.Time) bool {
	return countUpTo(times, at+suddenly) > countUpTo(times, at-suddenly)
}

// countUpTo returns how many of some sorted times are not after the last.
func countUpTo(times []env.Time, last env.Time) int {
	count, _ := slices.BinarySearch(times, last+1)
	return count
}

// inMinorityWithout reports whether the node has lost most of its contacts, and most of the reachable ones too, since those
// behind NAT come and go. Those that were last heard before a time count as falling silent now.
func (mem *Memory) inMinorityWithout(heardBefore env.Time) bool {
	return mem.lostMost(heardBefore, false) && mem.lostMost(heardBefore, true)
}

// lostMost reports whether the contacts that are left, with this node, are fewer than some that fell silent together.
func (mem *Memory) lostMost(heardBefore env.Time, withNAT bool) bool {
	return mem.anyLoss(ident.Subtree{}, heardBefore, withNAT, func(lost, left int) bool { return quorum.OverHalf(lost, lost+left) })
}

// anyLoss reports whether some contacts in a subtree have fallen silent together, may have taken a producer along, and match by their numbers.
// A contact that has left in good standing since was on this side of that loss, and counts as left.
// One that was away at the time does not: on the other side it would not have been missed.
func (mem *Memory) anyLoss(within ident.Subtree, heardBefore env.Time, withNAT bool, match func(lost, left int) bool) bool {
	var silent, members, present []env.Time
	var departed, returned []*contact
	lose := func(c *contact, at env.Time) {
		if silent = append(silent, at); !c.visitor {
			members = append(members, at)
		}
	}
	for _, c := range mem.contacts {
		switch {
		case !c.counts || !c.reachable && !withNAT || !within.Contains(c.id):
		case c.silent:
			lose(c, c.left)
		case c.peer == nil:
			departed = append(departed, c)
		case c.peer.Stopped && c.peer.Heard < heardBefore:
		case c.peer.Heard < heardBefore:
			lose(c, mem.node.Now())
		default:
			present = append(present, mem.presentSince(c))
			if c.away < c.back && !mem.keepsAllLike(c) {
				returned = append(returned, c)
			}
		}
	}
	slices.Sort(silent)
	slices.Sort(members)
	slices.Sort(present)
	self := log.One(withNAT || mem.node.Table.Dialable(nil))
	for i, first := range silent {
		lost, left := countUpTo(silent, first+suddenly)-i, self+countUpTo(present, first)
		left += log.Count(departed, func(c *contact) bool { return mem.presentSince(c) <= first && first < c.heard })
		left -= log.Count(returned, func(c *contact) bool { return c.away <= first && first < c.back })
		if match(lost, left) && (anyNear(members, first) || !mem.producersStayed(first, heardBefore)) {
			return true
		}
	}
	return false
}

// presentSince returns from when a contact counts as left after a loss. A sample fills again from any side, so of that only
// those count that it had before.
func (mem *Memory) presentSince(c *contact) env.Time {
	if mem.keepsAllLike(c) {
		return 0
	}
	return c.met
}

// keepsAllLike reports whether the contacts of this one's kind are all that there are, and no sample.
func (mem *Memory) keepsAllLike(c *contact) bool { return mem.node.Table.Depth() == 0 && c.reachable }

// producersStayed reports whether each producer is on this side of a loss: its key is a present node's own, or it has published since.
func (mem *Memory) producersStayed(loss, heardBefore env.Time) bool {
	return !slices.ContainsFunc(mem.node.Network.Producers, func(key ident.Key) bool {
		if c := mem.contacts[key]; key == mem.node.Self || c != nil && c.peer != nil && c.peer.Heard >= heardBefore {
			return false
		}
		latest := mem.node.Store.Latest(key)
		if latest == nil {
			return true
		}
		published, known := mem.node.PublishedHeld(latest)
		return !known || published <= loss
	})
}

// InMinority reports whether the node may be cut off from most of the network.
func (mem *Memory) InMinority() bool { return mem.inMinority && !mem.waived }

// MayBeInMinority is InMinority for a peer in doubt. That takes many seconds to show, so this counts only
// the contacts that have just been heard, and pings the others for the next question.
func (mem *Memory) MayBeInMinority() bool {
	if mem.inMinority {
		return !mem.waived
	}
	now := mem.node.Now()
	if stale := now - log.FreshFor/2; now-mem.doubted >= log.TickEvery/4 {
		mem.doubted, mem.unsure = now, mem.inMinorityWithout(now-log.FreshFor)
		if mem.inMinorityWithout(stale) {
			mem.pingUnheard(stale)
		}
	}
	return mem.unsure
}

// UnsureWithin reports whether the contacts that have not been heard within a time outnumber the node. It then pings them, once a tick at most.
func (mem *Memory) UnsureWithin(within time.Duration) bool {
	now := mem.node.Now()
	if mem.inMinority || !mem.inMinorityWithout(now-within) {
		return mem.InMinority()
	}
	if now-mem.called >= log.TickEvery {
		mem.called = now
		mem.pingUnheard(now - within)
	}
	return true
}

func (mem *Memory) pingUnheard(since env.Time) {
	for _, p := range mem.around() {
		if p.Heard < since {
			mem.node.Table.Probe(p)
		}
	}
}

// WaiveSilent takes the operator's word that the contacts which outnumber the node are gone for good.
func (mem *Memory) WaiveSilent() { mem.waived = true }
