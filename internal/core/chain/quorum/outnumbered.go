package quorum

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// This file says whether a running node may be cut off from most of the network. jury.go is what a start makes of that.

// Contacts that fall silent within suddenly of each other may be behind one partition. It must cover the time
// that a node takes to try them all. Longer takes faster churn for a partition.
const suddenly = 2 * time.Minute

// contact is a reachable peer of this run, or one that signs.
type contact struct {
	peer      *peer.Peer // nil once it has left
	met, left env.Time
	silent    bool // it left by ceasing to answer
	reachable bool
	// visitor says that this node saw it arrive, that no list names it, and that it has shown no key to sign with.
	visitor bool
}

// meet returns the contact of a peer that answers.
func (mem *Memory) meet(p *peer.Peer) *contact {
	c := mem.contacts[p.Key]
	if c == nil {
		c = new(contact)
		if mem.contacts[p.Key] = c; mem.started {
			c.met, c.visitor = mem.node.Now(), true
		}
	}
	c.peer, c.silent = p, false
	return c
}

// NoteSigner takes note of a peer that has asked where a listed key of its own stands.
func (mem *Memory) NoteSigner(p *peer.Peer) { mem.meet(p).visitor = false }

// CountSilent notes which contacts have fallen silent, and which answer again. It runs each tick.
func (mem *Memory) CountSilent() {
	now := mem.node.Now()
	for _, p := range mem.memorable() {
		if !p.Suspect() {
			mem.meet(p).reachable = true
		}
	}
	mem.node.Table.Bootstrap(func(_ netip.AddrPort, p *peer.Peer) {
		if p != nil && mem.contacts[p.Key] != nil {
			mem.contacts[p.Key].visitor = false
		}
	})
	mem.started = mem.started || !mem.readiness.Starting()
	anyLeft := false
	for key, c := range mem.contacts {
		if p := c.peer; p != nil && (p.Gone || p.Unanswering(now)) {
			c.peer, c.left, c.silent = nil, now, p.Suspect()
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
	mem.waived = mem.waived && mem.outnumbered
	mem.outnumbered = anyLeft && mem.outnumberedWithout(-env.Never)
}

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
		if !c.silent {
			missedFor = suddenly // it may be restarting
		} else if countUpTo(members, c.left+suddenly) == countUpTo(members, c.left-suddenly) {
			missedFor = min(missedFor, c.left-c.met)
		}
		return c.peer == nil && mem.node.Now()-c.left >= missedFor
	})
}

// countUpTo returns how many of some sorted times are not after the last.
func countUpTo(times []env.Time, last env.Time) int {
	count, _ := slices.BinarySearch(times, last+1)
	return count
}

// outnumberedWithout reports whether the reachable contacts that are left, with this node if it is one, are no more than some that
// fell silent together. Those that were last heard before a time count as falling silent now.
func (mem *Memory) outnumberedWithout(heardBefore env.Time) bool {
	var silent, present []env.Time
	for _, c := range mem.contacts {
		switch {
		case !c.reachable:
		case c.silent:
			silent = append(silent, c.left)
		case c.peer == nil:
		case c.peer.Heard < heardBefore:
			silent = append(silent, mem.node.Now())
		case mem.node.Table.Depth() == 0:
			present = append(present, 0)
		default: // a table that is a sample fills again from any side, so only those count that it had before a loss
			present = append(present, c.met)
		}
	}
	slices.Sort(silent)
	slices.Sort(present)
	for i, first := range silent {
		lost, left := countUpTo(silent, first+suddenly)-i, local.One(mem.node.Table.Dialable(nil))+countUpTo(present, first)
		// One or two that fall silent are likelier to be down, and a network of two or four must go on without them.
		if lost > left || lost == left && lost >= local.Several {
			return true
		}
	}
	return false
}

// Outnumbered reports whether the node may be cut off from half of the network or more.
func (mem *Memory) Outnumbered() bool { return mem.outnumbered && !mem.waived }

// MayBeOutnumbered is Outnumbered for a peer in doubt. That takes many seconds to show, so this counts only
// the contacts that have just been heard, and pings the others for the next question.
func (mem *Memory) MayBeOutnumbered() bool {
	if mem.outnumbered {
		return !mem.waived
	}
	now := mem.node.Now()
	if stale := now - local.FreshFor/2; now-mem.doubted >= local.TickEvery/4 {
		mem.doubted, mem.unsure = now, mem.outnumberedWithout(now-local.FreshFor)
		if mem.outnumberedWithout(stale) {
			for _, p := range mem.memorable() {
				if p.Heard < stale {
					mem.node.Table.Probe(p)
				}
			}
		}
	}
	return mem.unsure
}

// WaiveSilent takes the operator's word that the contacts which outnumber the node are gone for good.
func (mem *Memory) WaiveSilent() { mem.waived = true }
