package votes

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// jurySize is how many contacts are asked for the time, and hearingTime how long they have to answer.
	jurySize    = 16
	hearingTime = time.Second
	// clockSlack is how far the time in a tally may lag the present for its slots' age and a peer's error.
	clockSlack = 2 * time.Second
	// sameReading is how far the wall clock may move against the monotonic one and still be the clock
	// that peers vouched for.
	sameReading = time.Second
)

// start is when the node began, in vote time. It delivers no vote from before then, which an earlier run
// may have delivered on a disk that is lost.
//
// A clock that is set back leaves two readings of that moment. Either the clock was ahead and is right now,
// and the first reading would deafen the node for as long as the error was. Or it is wrong now, and
// the second would let old votes in. The node cannot tell, so it keeps to the later until peers say otherwise.
type start struct {
	env     *env.Env
	at      env.Time
	latest  uint64 // the later of the readings at the start and at the first vote of another node
	heard   bool   // that vote has come
	vouched uint64 // a reading before latest that peers bore out, or zero
}

func (s *start) init(e *env.Env) {
	s.env, s.at = e, e.Now()
	s.latest = s.reading()
}

func (s *start) now() uint64 { return uint64(max(s.env.Wall().UnixMicro(), 0)) }

func (s *start) uptime() time.Duration { return s.env.Now() - s.at }

// reading returns when the node began, if its clock is right now.
func (s *start) reading() uint64 { return before(s.now(), s.uptime()) }

// earliest returns the time of the oldest vote that is not from before the start.
func (s *start) earliest() uint64 {
	reading := s.reading()
	if s.vouched != 0 && near(reading, s.vouched, sameReading) {
		return reading
	}
	return max(reading, s.latest)
}

// hear notes a genuine vote of another node, which shows that a clock that began behind has caught up.
func (s *start) hear() {
	if !s.heard {
		s.heard, s.latest = true, max(s.latest, s.reading())
	}
}

func near(a, b uint64, d time.Duration) bool { return max(a, b)-min(a, b) <= micros(d) }

// hearing asks peers for the time while the clock is before the node's start. They are drawn evenly and
// count once each, so that claims of speed win a hostile peer no say.
type hearing struct {
	*Votes
	timer   *env.Timer // runs while a jury is out
	reading uint64     // the one in question
	jury    []*peer.Peer
	lead    int // of the peers that bear it out over those that bear out the later one
}

func (h *hearing) init(v *Votes) { h.Votes, h.timer = v, v.Env.NewTimer(h.decide) }

// convene begins a hearing if one is needed.
func (h *hearing) convene() {
	if h.timer.Active() || h.window.now() >= h.window.earliest() {
		return
	}
	h.reading, h.lead, h.jury = h.window.reading(), 0, slices.Clone(h.Table.Within(ident.Subtree{}))
	h.Env.Rand.Shuffle(len(h.jury), func(i, j int) { h.jury[i], h.jury[j] = h.jury[j], h.jury[i] })
	h.jury = h.jury[:min(len(h.jury), jurySize)]
	for _, p := range h.jury {
		h.recovery.ask(p)
	}
	h.timer.Reset(hearingTime)
}

// testify counts a juror's tally, which ends at about the juror's present time and not before the node's
// start by the juror's clock. One that names no time counts against, and one of a third time not at all.
func (h *hearing) testify(from *peer.Peer, tally *wire.VoteTally) {
	i := slices.Index(h.jury, from)
	if i < 0 {
		return
	}
	h.jury = slices.Delete(h.jury, i, i+1)
	switch theirs := tallyEnd(tally) << slotBits; {
	case theirs == 0 || theirs >= before(h.window.latest, clockSlack):
		h.lead--
	case near(theirs, h.reading+micros(h.window.uptime()), Window+clockSlack):
		h.lead++
	}
}

func (h *hearing) decide() {
	if h.jury = nil; h.lead > 0 {
		h.window.vouched = h.reading
		h.Env.Count("vote_clock_vouched")
	}
}

// tallyEnd returns the slot after a tally's last.
func tallyEnd(t *wire.VoteTally) uint64 { return t.First + uint64(len(t.Slots)) }
