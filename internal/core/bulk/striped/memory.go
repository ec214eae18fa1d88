package striped

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/handoff"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Invariant: the push keeps a shred only through a flight that is charged for it, and between turns the charges fit in
// maxFlightBytes. That covers the runs in the uplink's queues, and whatever a timer still refers to.
const (
	maxFlights = 1024
	// maxFlightBytes holds five blocks of 32 MiB as a relay gets them, or three as their producer has coded them.
	maxFlightBytes = 256 << 20
	// Above lingerBytes, flights with nothing left to do give up their shreds. A producer at its rate limit would
	// otherwise fill maxFlightBytes on every node with shreds that nobody needs.
	lingerBytes = 16 << 20
	// The flights are searched again when they have grown by 1/searchShare.
	searchShare = 8
)

// charge makes room for a flight that begins to hold shreds.
func (s *strategy) charge(f *flight) {
	s.Settle()
	s.recharge(f)
	s.makeRoom(f)
}

// recharge brings a flight's charge up to what it holds. A producer holds all of the parity, and others what they were sent.
func (s *strategy) recharge(f *flight) {
	held := max(1, f.parts.Bytes())
	if f.own {
		held = f.layout.Total * f.layout.ShredSize
	}
	if s.bytes, f.room = s.bytes+held-f.room, held; s.bytes > maxFlightBytes {
		s.overflow.Within(0) // the caller may be working on any flight
	}
}

// makeRoom sheds and ends flights until all fit. It spares the needy one, which may be nil.
// Each search through the flights makes room for many more, or small blocks would cost the square of their rate.
func (s *strategy) makeRoom(needy *flight) {
	if s.bytes > max(lingerBytes, min(s.unshed+s.unshed/searchShare, maxFlightBytes)) {
		s.shedIdle(needy)
		s.unshed = s.bytes
	}
	if len(s.order) > maxFlights {
		s.forgetSaved()
	}
	for len(s.order) > maxFlights || s.bytes > maxFlightBytes {
		s.Env.Count("drop_too_many_blocks")
		s.end(s.victim(needy))
	}
}

func (s *strategy) shedIdle(needy *flight) {
	for _, f := range slices.Clone(s.order) {
		switch {
		case s.bytes <= lingerBytes:
			return
		case f == needy || f.room == 0 || !f.idle():
		case f.own:
			s.end(f)
		default:
			s.shed(f) // a relay may yet be handed a stripe, or be asked as a witness
		}
	}
}

// forgetSaved ends the oldest flights whose blocks are saved and handed on. With hundreds of blocks a second they linger for
// less long, and may miss an audit. Whoever still lacks such a block can pull it.
func (s *strategy) forgetSaved() {
	for _, f := range slices.Clone(s.order) {
		if len(s.order) <= maxFlights-maxFlights/searchShare {
			return
		}
		if f.saved && f.queued == 0 && f.promised == 0 && !slices.ContainsFunc(f.inOrder, (*duty).handing) {
			s.end(f)
		}
	}
}

// handing reports whether a stripe is still coming, or a delegate has yet to take it.
func (d *duty) handing() bool {
	return d.quiet.Active() || slices.ContainsFunc(d.handoffs, func(t *transfer) bool {
		return t.State() == handoff.Sent || t.State() == handoff.Queued && !t.needless()
	})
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
	for _, l := range f.paced {
		l.timer.Stop()
	}
	f.promised, f.paced = 0, nil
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
	s.unshed = min(s.unshed, s.bytes)
	held.Release()
}

// idle reports whether the block is whole here, and nothing is left to send, reroute, top up or audit.
func (f *flight) idle() bool {
	if state := f.parts.State(); state != assembly.Complete && state != assembly.Passing {
		return false
	}
	if f.mirror != nil && slices.ContainsFunc(f.Table.Private(), f.lacking) || f.coding > 0 && f.coded != nil || len(f.ready) > 0 ||
		(len(f.reserve) > 0 || f.stripesToCome()) && slices.ContainsFunc(f.neighbours(), f.lacking) {
		return false
	}
	for _, a := range f.audits {
		if len(a.waiting)+len(a.due) > 0 {
			return false
		}
	}
	mayPush := f.own || f.queued > 0 || f.promised > 0 || !f.review.done
	return !slices.ContainsFunc(f.inOrder, func(d *duty) bool {
		return d.handing() || mayPush && slices.ContainsFunc(d.leaves, f.lacking)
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
