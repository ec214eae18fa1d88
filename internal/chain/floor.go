package chain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	pollSize = 6
	// A poll asks the silent again each round, and lasts from leastRounds to mostRounds.
	pollRound   = 400 * time.Millisecond
	leastRounds = 2
	mostRounds  = 8
	// pollRest is the least time from one poll about a producer to the next. On a ready node it
	// doubles with each claim that turns out false.
	pollRest      = time.Second
	mostDoublings = 4
)

// floor is a place after which peers say that a producer's history begins.
type floor struct {
	store.Position
	last *block.Header // the header at that place, if no block follows it
}

// poll asks several peers about one number that this node needs. Giving up on a block is the only
// thing done on peers' word alone, so the word of one is not enough where there are more.
type poll struct {
	inquiry  *wire.Inquiry
	silent   []*peer.Peer
	asked    int
	rounds   int
	findings [wire.Young + 1]int
	floors   []floor
}

// inquire starts a poll about seq, which teller, if there is one, says is gone.
func (c *Chain) inquire(l *log, seq uint64, teller *peer.Peer) {
	rest := pollRest
	if teller != nil && c.readiness.why == "" {
		rest <<= min(l.denials, mostDoublings)
	}
	if l.poll != nil || l.owes(seq, seq) || l.polled != 0 && c.Env.Now()-l.polled < rest {
		return
	}
	asked := c.sample(c.contacts(), pollSize, nil)
	if teller != nil && !slices.Contains(asked, teller) {
		asked = append(asked, teller)
	}
	l.poll = &poll{
		inquiry: &wire.Inquiry{Producer: l.name, Seq: seq, Fresh: !c.Store.Begun()},
		silent:  asked, asked: len(asked),
	}
	c.runPoll(l)
}

func (c *Chain) runPoll(l *log) {
	p := l.poll
	answered := p.asked - len(p.silent)
	enough := answered >= min(several, p.asked)
	if p.rounds >= mostRounds || p.rounds >= leastRounds && enough && len(p.silent) <= 1 {
		l.poll, l.polled = nil, c.Env.Now()
		if enough {
			c.conclude(l, p)
		}
		return
	}
	for _, silent := range p.silent {
		c.Uplink.Send(silent, wire.Control, p.inquiry)
	}
	p.rounds++
	c.Env.After(pollRound, func() { c.runPoll(l) })
}

func (c *Chain) onInquiry(from *peer.Peer, m *wire.Inquiry) {
	fate := &wire.Fate{Producer: m.Producer, Seq: m.Seq}
	if l := c.logNamed(m.Producer); l != nil {
		fate.Finding, fate.Anchor = c.fate(l, m)
	}
	c.answer(from, fate)
}

func (c *Chain) fate(l *log, m *wire.Inquiry) (wire.Finding, *block.Header) {
	now, start := c.Env.Now(), l.floor
	if m.Fresh {
		start = max(start, c.Store.WindowStart(l.key, now))
	}
	if len(c.Store.Versions(l.key, m.Seq)) > 0 && (!m.Fresh || m.Seq >= start) {
		return wire.Held, nil
	}
	if m.Seq < start {
		if versions := c.Store.Versions(l.key, start); len(versions) > 0 {
			return wire.Gone, versions[0]
		}
		if latest := c.Store.Latest(l.key); latest != nil && latest.Seq == start-1 {
			return wire.Ended, latest
		}
		return wire.Unknown, nil
	}
	if !c.Ready() {
		return wire.Unknown, nil
	}
	if before := c.Store.Versions(l.key, m.Seq-1); len(before) > 0 && c.young(before[0]) {
		return wire.Young, nil
	}
	return wire.Unseen, nil
}

// young reports whether a held block is surely inside the window. Ages leave out the time that a node
// was down, so they prove youth only within this run.
func (c *Chain) young(h *block.Header) bool {
	now := c.Env.Now()
	age, held := c.Store.Age(h, now)
	return held && age <= c.Store.Window() && age < now-c.readiness.awake
}

func (c *Chain) onFate(from *peer.Peer, m *wire.Fate) {
	l := c.logNamed(m.Producer)
	if l == nil || l.poll == nil || l.poll.inquiry.Seq != m.Seq || m.Finding > wire.Young || !slices.Contains(l.poll.silent, from) {
		c.Env.Count("drop_fate_not_awaited")
		return
	}
	p := l.poll
	p.silent = slices.DeleteFunc(p.silent, func(other *peer.Peer) bool { return other == from })
	switch h := m.Anchor; m.Finding {
	case wire.Held:
		c.requestHeaders(l, from, c.missing(l, m.Seq, l.top+nextInLine), false)
	case wire.Gone, wire.Ended:
		if h == nil || h.Producer != l.key || !h.WellFormed() || h.Seq > maxSeq || !l.permits(h) {
			return
		}
		f := floor{Position: store.Position{Producer: l.key, Seq: h.Seq - 1, Hash: h.Prev}}
		if m.Finding == wire.Ended {
			f = floor{store.Position{Producer: l.key, Seq: h.Seq, Hash: h.Hash}, h}
		}
		if f.Seq < m.Seq || !slices.Contains(p.floors, f) && !c.genuine(h) {
			return
		}
		p.floors = append(p.floors, f)
	}
	p.findings[m.Finding]++
}

// conclude acts on a poll that enough peers have answered.
func (c *Chain) conclude(l *log, p *poll) {
	seq, found := p.inquiry.Seq, p.findings
	if l.owes(seq, seq) || len(c.Store.Versions(l.key, seq)) > 0 || found[wire.Held] > len(p.floors) {
		return
	}
	// The lower median: one liar can neither skip blocks nor drag the search out.
	slices.SortStableFunc(p.floors, func(a, b floor) int { return cmp.Compare(a.Seq, b.Seq) })
	next := floor{Position: store.Position{Seq: l.floor - 1}}
	if len(p.floors) > 0 {
		next = p.floors[(len(p.floors)-1)/2]
	}
	if seq < l.floor {
		if c.Ready() {
			c.Store.SetGone(l.key, min(next.Seq+1, l.floor))
		}
		return
	}
	// A saved block above the hole proves that seq was published, so those who never saw it are only
	// behind as well. Without one, the anchor may be a header whose body never got out.
	against := 3 * (found[wire.Unseen] + found[wire.Young])
	if l.top > seq {
		against = found[wire.Young]
	}
	if seq != l.through+1 || len(p.floors) <= against {
		l.denials++
		c.onDisproved(l, against > 0)
		return
	}
	if c.Store.Begun() {
		c.Env.Log.Warn("peers no longer have some blocks", "producer", l.key, "first", seq, "last", next.Seq)
	}
	l.newFloor, l.denials = &next, 0
	c.refresh(l)
	for _, w := range slices.Clone(l.wants) {
		if w.Header.Seq < l.floor && w.body == nil {
			c.unwant(w)
		}
	}
	c.noteForeign(l)
	c.keepHouse()
}

// unsavedFloors returns a change that writes the floors found so far, or nil if none is due. A new
// store gets all its floors at once, because its streams start with the first.
func (c *Chain) unsavedFloors() func() error {
	var floors []floor
	for _, l := range c.logs {
		if l.newFloor != nil {
			floors = append(floors, *l.newFloor)
		}
	}
	if begun := c.Store.Begun(); begun && len(floors) == 0 || !begun && !c.readiness.located {
		return nil
	}
	return func() (err error) {
		var positions []store.Position
		for _, f := range floors {
			positions = append(positions, f.Position)
			if f.last != nil {
				err = errors.Join(err, c.Store.SaveHeader(f.last))
			}
		}
		if err != nil {
			return err
		}
		return c.Store.SetFloors(positions...)
	}
}

// seekWanted looks for the blocks below the floor that followers wait for.
func (c *Chain) seekWanted() {
	for _, l := range c.logs {
		l.below = 0
	}
	for _, p := range c.Store.Wanted() {
		if l := c.log(p.Producer); l == nil {
			c.Store.SetGone(p.Producer, c.Store.Floor(p.Producer))
		} else if l.below = p.Seq; c.Ready() {
			c.inquire(l, p.Seq, nil)
		}
	}
}
