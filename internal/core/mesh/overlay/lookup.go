package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// lookupWidth is the width of the lookups that fill the table. Wider ones survive more dead ends, and dial more.
	lookupWidth = 3
	// lookupFound is how many contacts each step asks for, and so the greatest width.
	lookupFound = 8
	// A node that takes longer than slowStep to dial and ask is no longer waited for.
	slowStep = 1200 * time.Millisecond
	// maxSteps ends a lookup that liars lead on.
	maxSteps = 32
)

type stepState uint8

const (
	untried stepState = iota
	asking
	answered
	passed // slow or dead
)

type step struct {
	top     uint64
	addr    netip.AddrPort
	contact *contact
	state   stepState
}

// lookup is Kademlia's iterative search. It ends when the width closest nodes that it has heard of have
// answered, and leaves sessions with them open.
type lookup struct {
	finder *finder
	target uint64
	width  int
	steps  []*step // closest first
	tried  int
	began  env.Time
	done   func()
	check  *env.Timer
}

// Lookup finds up to count reachable nodes, and 8 at most, that are closest to a target. It calls done once,
// later, with those that answered, closest first. This node is never among them. A session that is not in
// the table is closed after 4 idle seconds, and after a minute in any case.
func (o *Overlay) Lookup(target uint64, count int, done func([]*peer.Peer)) {
	o.finder.lookUpPeers(target, count, done)
}

func (f *finder) lookUpPeers(target uint64, count int, done func([]*peer.Peer)) {
	count = min(count, lookupFound)
	var l *lookup
	width := max(count, lookupWidth)
	l = f.lookUp(target, width, f.roster.closest(target, 0, width, (*contact).referable), func() {
		var found []*peer.Peer
		for _, s := range l.steps {
			if s.state == answered && !s.contact.Gone && len(found) < count {
				found = append(found, &s.contact.Peer)
			}
		}
		done(found)
	})
}

// lookUp starts a lookup, which calls done once, later.
func (f *finder) lookUp(target uint64, width int, from []*contact, done func()) *lookup {
	l := &lookup{finder: f, target: target, width: width, began: f.env.Now(), done: done}
	l.check = f.env.After(0, l.advance)
	for _, c := range from {
		l.consult(c)
	}
	return l
}

// consult asks a contact, however far from the target it is.
func (l *lookup) consult(c *contact) {
	if s := l.add(c.ID.Top(), c.Addr); s.state == untried && l.tried < maxSteps {
		l.try(s)
	}
}

func (l *lookup) add(top uint64, addr netip.AddrPort) *step {
	i, found := slices.BinarySearchFunc(l.steps, top^l.target, func(s *step, distance uint64) int {
		return cmp.Compare(s.top^l.target, distance)
	})
	if !found {
		l.steps = slices.Insert(l.steps, i, &step{top: top, addr: addr})
	}
	return l.steps[i]
}

func (l *lookup) advance() {
	if l.done == nil {
		return
	}
	// The dead come in crowds, as beyond a partition. So each that is passed has more steps tried ahead of need.
	width, ahead, waiting := 0, 0, false
	for _, s := range l.steps {
		if width >= l.width && !waiting || width == l.width+ahead {
			break
		}
		if s.state == untried && l.tried < maxSteps {
			l.try(s)
		}
		waiting = waiting || s.state == asking && width < l.width
		switch s.state {
		case asking, answered:
			width++
		case passed:
			if width < l.width {
				ahead += lookupWidth
			}
		case untried:
		}
	}
	if !waiting {
		done := l.done
		l.done = nil
		done()
	}
}

// try dials a step's node if need be and asks it.
func (l *lookup) try(s *step) {
	f := l.finder
	l.tried++
	s.state = asking
	end := func(state stepState) {
		s.state = state
		l.check.Within(0)
	}
	patience := slowStep
	if l.best() == nil {
		patience = 10 * slowStep // on a very slow link every step is slow
	}
	slow := f.env.After(patience, func() { end(passed) })
	ask := func(c *contact) {
		if c == nil || c.ID.Top() != s.top || l.done == nil {
			slow.Reset(0)
			return
		}
		s.contact = c
		f.ask(c, wire.Find{Target: l.target, Order: wire.Closest, Limit: lookupFound}, func(found []wire.Contact, ok bool) {
			if !ok {
				slow.Reset(0)
				return
			}
			for _, h := range found {
				l.add(h.Top, h.Addr)
			}
			slow.Stop()
			end(answered)
		})
	}
	if c := f.roster.visible(s.top); c != nil {
		ask(c)
	} else if f.env.Now() < f.failed[s.addr] || !f.dialReferred(s.addr, ask) {
		slow.Reset(0)
	}
}

// best returns the closest node that answered, one that has finished joining if it can, or nil.
func (l *lookup) best() (best *contact) {
	seen := 0
	for _, s := range l.steps {
		if s.state != answered || s.contact.Gone {
			continue
		}
		if s.contact.flags.Has(wire.Settled) {
			return s.contact
		}
		if best = cmp.Or(best, s.contact); seen == lookupWidth-1 {
			break
		}
		seen++
	}
	return best
}
