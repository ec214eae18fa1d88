package striped

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/handoff"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Invariant: the push keeps a shred only through a flight that is charged for it, and the charges fit in
// maxFlightBytes. That covers the runs in the uplink's queues, and whatever a timer still refers to.
const (
	maxFlights     = 1024
	maxFlightBytes = 200 << 20 // four of the largest blocks at the default beta, and well inside a node of 1 GiB
	// Above lingerBytes, flights with nothing left to do give up their shreds. A producer at its rate limit would
	// otherwise fill maxFlightBytes on every node with shreds that nobody needs.
	lingerBytes = 16 << 20
)

// charge makes room for all the shreds that a flight can come to hold.
func (s *strategy) charge(f *flight) {
	s.Settle()
	f.room = f.layout.Total * f.layout.ShredSize
	s.bytes += f.room
	for s.bytes > lingerBytes {
		i := slices.IndexFunc(s.order, func(other *flight) bool { return other != f && other.room > 0 && other.idle() })
		if i < 0 {
			break
		}
		if idle := s.order[i]; idle.own {
			s.end(idle)
		} else {
			s.shed(idle) // a relay may yet be handed a stripe, or be asked as a witness
		}
	}
	if oldest := s.order[0]; len(s.order) > maxFlights && oldest.saved && oldest.idle() {
		s.end(oldest) // with hundreds of blocks a second they linger for less long, and nothing is lost
	}
	for len(s.order) > maxFlights || s.bytes > maxFlightBytes {
		s.Env.Count("drop_too_many_blocks")
		s.end(s.victim(f))
	}
}

// whileHeld does work that needs the flight's shreds after a wait, unless they have been shed by then.
func (f *flight) whileHeld(wait time.Duration, work func()) {
	sheds := f.sheds
	f.Env.After(wait, func() {
		if f.sheds == sheds {
			work()
		}
	})
}

// shed lets go of a flight's shreds and of all the work that was put off for them. It keeps what the flight has seen and
// spent. A later handoff brings its own shreds.
func (s *strategy) shed(f *flight) {
	f.sheds++
	f.promised = 0
	if f.mirror != nil {
		f.mirror.changed = nil
	}
	f.stopRelaying()
	if f.queued > 0 {
		s.Uplink.Withdraw(f.ref)
	}
	if f.list != nil {
		f.list.Shed()
	}
	held := f.parts
	f.parts = held.Emptied(s.Env, s.Suite.Buffer(f.header))
	for _, d := range f.inOrder {
		d.served = d.served || d.covered != uncovered && 2*d.sent.Count() > held.Whole(d.number).Count()
		d.stripe, d.leaf, d.handoffs, d.reached = f.parts.Open(d.number), nil, nil, nil
	}
	s.bytes, f.room = s.bytes-f.room, 0
	held.Release()
}

// idle reports whether the block is whole here, and nothing is left to send, reroute, top up or audit.
func (f *flight) idle() bool {
	if state := f.parts.State(); state != assembly.Complete && state != assembly.Passing {
		return false
	}
	if f.mirror != nil && slices.ContainsFunc(f.Table.Private(), f.lacking) || len(f.reserve) > 0 && slices.ContainsFunc(f.neighbours(), f.lacking) {
		return false
	}
	for _, a := range f.audits {
		if len(a.waiting)+len(a.due) > 0 {
			return false
		}
	}
	unacked := func(t *transfer) bool {
		return t.State() == handoff.Sent || t.State() == handoff.Queued && !t.needless()
	}
	mayPush := f.own || f.queued > 0 || f.promised > 0 || !f.review.done
	return !slices.ContainsFunc(f.inOrder, func(d *duty) bool {
		return d.quiet.Active() || slices.ContainsFunc(d.handoffs, unacked) || mayPush && slices.ContainsFunc(d.leaves, f.lacking)
	})
}

// victim returns the oldest flight of the producer that takes most of the limits, so that one
// producer's headers cannot push out another's block. It is never the one that needs the room.
func (s *strategy) victim(needy *flight) *flight {
	others, taken := slices.DeleteFunc(slices.Clone(s.order), func(f *flight) bool {
		return f == needy || f.room == 0 && len(s.order) <= maxFlights
	}), map[ident.Key]int{}
	for _, f := range others {
		taken[f.header.Producer] += max(f.room, maxFlightBytes/maxFlights)
	}
	return slices.MaxFunc(others, func(a, b *flight) int { return taken[a.header.Producer] - taken[b.header.Producer] })
}
