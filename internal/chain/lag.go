package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
)

const (
	// rollAge is longer than the overlay needs to find every silent contact.
	rollAge = 30 * time.Second
	// absentAfter tells a suspect that is out of reach from one that lost a packet.
	absentAfter = 3 * time.Second
	// Once one member in alarmingShare is absent, the rest are probed. Keepalives would take up to
	// 25 s to find the others, and a block is overdue after 10.
	alarmingShare = 8
)

// roll tells whether the node is in touch with the bulk of the network. Its contacts are a fair sample
// of that, but the table replaces those that it loses, so they are counted on an earlier copy.
type roll struct {
	members []*peer.Peer // the contacts when none was absent, or of rollAge ago at least
	next    []*peer.Peer // takes the place of members once it is rollAge old
	taken   env.Time     // when next was
	alarmed bool         // the members have been probed
	apartAt env.Time     // when the node last could have missed what most others got, or zero
}

// callRoll runs each tick.
func (c *Chain) callRoll() {
	r, now := &c.roll, c.Env.Now()
	present, absent := 1, 0 // the node itself is one of the network
	for i, p := range r.members {
		if p.Gone {
			p = c.successor(p)
			r.members[i] = p
		}
		if p.Suspect() && now-p.Heard > absentAfter {
			absent++
		} else if !p.Gone {
			present++
		}
	}
	alarming := absent*alarmingShare >= present+absent
	if alarming && !r.alarmed {
		for _, p := range r.members {
			c.Probe(p)
		}
	}
	r.alarmed = alarming
	// A node that has no room for more headers is as deaf as one that is cut off.
	if absent > present || slices.ContainsFunc(c.logs, func(l *log) bool { return len(l.wants) >= maxWants }) {
		r.apartAt = now
	}
	switch {
	case absent == 0:
		r.members = append(r.members[:0], c.contacts()...)
		r.next, r.taken = append(r.next[:0], r.members...), now
	case now-r.taken >= rollAge:
		r.members, r.next, r.taken = r.next, slices.Clone(c.contacts()), now
	}
}

// successor returns the contact that a forgotten peer has come back as, or else that peer.
func (c *Chain) successor(gone *peer.Peer) *peer.Peer {
	for _, p := range c.Table.Within(gone.ID.Subtree(ident.MaxDepth)) {
		if p.Key == gone.Key {
			return p
		}
	}
	return gone
}

// missed reports whether most other nodes may have had an overdue block in time: it is older than this
// run, or the node was apart from them since it last had all of that producer's blocks.
func (c *Chain) missed(w *want) bool { return w.Missed || w.log.wholeAt < c.roll.apartAt }

// noteArrival takes a block from a peer, now on disk, as evidence. A ready node finds itself behind
// only by overdue blocks that really came, with more to follow, of several producers and of most
// that were publishing. If the others' blocks came in time, it is those few that were cut off.
func (c *Chain) noteArrival(w *want) {
	now := c.Env.Now()
	if !w.late() {
		if w.log.timelyAt = now; w.Header.Seq <= w.log.through {
			w.log.wholeAt = w.Born
		}
		return
	}
	if w.Header.Seq < w.log.floor {
		return
	}
	if w.log.lateAt = now; c.readiness.why != "" || !c.missed(w) {
		return
	}
	lagging, timely, more := 0, 0, false
	for _, l := range c.logs {
		if l.lateAt != 0 && now-l.lateAt < lateAfter {
			lagging++
			more = more || slices.ContainsFunc(l.wants, func(w *want) bool { return w.owed() && w.late() })
		} else if l.timelyAt > w.Born {
			timely++
		}
	}
	if lagging > max(1, 2*timely) && more {
		c.unready(Behind)
	}
}
