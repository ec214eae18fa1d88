package topics

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// A link's window bounds what the neighbour has been asked for and the judge has not settled. A rank has reserve beyond that,
	// less what lower ranks use. maxWindow also bounds a rank's offers that have no answer.
	firstWindow, maxWindow, reserve = 128 << 10, 512 << 10, 32 << 10
	// The window grows while bodies come within queueTarget of the link's best time, and else shrinks. So a slow link is
	// asked for what it carries, even if it is always the first to offer.
	queueTarget = 300 * time.Millisecond
	// Another neighbour is asked after patienceFactor times what a pull of that rank usually takes, within these bounds.
	patienceFactor, leastPatience, mostPatience = 3, 500 * time.Millisecond, 4 * time.Second
	// Beyond maxPulls, a pull that has failed does not wait for room at another neighbour.
	maxPulls = 1 << 15
)

// account is the part of a link that its messages need until they are judged, which may be after it has ended.
type account struct {
	origin  overlay.Origin
	wake    chan struct{} // holds a token when the link may have something to write
	window  int
	refused bool       // it has offered a message that the judge rejects
	used    [ranks]int // of the window
	full    bool       // an offer waits for room in it
	useful  time.Time  // when it began, or last brought a message that was accepted
}

// inUse returns how much of the window the ranks up to one take.
func (a *account) inUse(upTo rank) (sum int) {
	for _, used := range a.used[:upTo+1] {
		sum += used
	}
	return sum
}

func (a *account) hasRoom(r rank) bool { return a.inUse(ranks-1) < a.window || a.inUse(r) < reserve }

func (a *account) refund(r rank, name tag) {
	if a.used[r] -= name.cost(); a.full {
		a.full = false
		signal(a.wake)
	}
}

// request is a body that a link owes.
type request struct {
	tag tag
	at  time.Time
}

// pull is a message that has been asked for.
type pull struct {
	holders, asked linkSet
	at             time.Time // when it was last asked for
	rank           rank
	waitsFor       uint8 // so many links
	hops           uint8 // as an entry's
}

type pulls struct {
	open    map[tag]*pull
	usual   [ranks]time.Duration // a moving mean of what accepted messages took to come
	reposts env.Bucket
}

// appendRequests adds what a node asks of a neighbour in one rank. It answers offers for as long as the window has room.
func (t *Topic) appendRequests(b []byte, l *link, r rank) []byte {
	lane, now := &l.lanes[r], time.Now()
	if len(lane.asks) > 0 {
		b, lane.asks = frame{kind: kindAsk, rank: r, tags: lane.asks}.appendTo(b), nil
	}
	var wanted []bool
	for len(lane.offers) > 0 {
		name := lane.offers[0]
		lacks := !t.noteHolder(name, l, r)
		if lacks && !l.hasRoom(r) {
			l.full = true
			break
		} else if lacks {
			p := &pull{rank: r}
			t.pulls.open[name] = p
			t.neighbours.add(&p.holders, l)
			t.await(name, p, l, now)
			l.expectReply()
		}
		if accepted, seen := t.store.seen[lane.offers.pop()]; accepted {
			begin(&l.reports.untold, now)
		} else if seen {
			l.refused = true
		}
		wanted = append(wanted, lacks)
	}
	if len(wanted) == 0 {
		return b
	}
	return frame{kind: kindAnswer, rank: r, wanted: wanted}.appendTo(b)
}

// noteHolder notes that a neighbour has a message, and reports whether the node knows of that message.
func (t *Topic) noteHolder(name tag, l *link, r rank) bool {
	if e := t.store.held[name]; e != nil {
		t.neighbours.add(&e.holders, l)
		t.dequeue(name)
		return true
	}
	if p := t.pulls.open[name]; p != nil {
		t.neighbours.add(&p.holders, l)
		p.rank = min(p.rank, r) // or a peer could buy time by calling a message loud
		return true
	}
	_, seen := t.store.seen[name]
	return seen
}

func (t *Topic) await(name tag, p *pull, l *link, now time.Time) {
	if !l.owes() {
		l.progress = now
	}
	l.lanes[p.rank].awaited.push(request{name, now})
	l.used[p.rank] += name.cost()
	t.neighbours.add(&p.asked, l)
	p.waitsFor++
	p.at = now
}

func (l *link) owes() bool {
	for r := range l.lanes {
		if len(l.lanes[r].awaited) > 0 {
			return true
		}
	}
	return false
}

// askAnother turns to a neighbour that has offered a message and has not been asked. It gives the pull up if nobody is left.
// It prefers those that this node chose, so that strangers cannot take turns at withholding.
func (t *Topic) askAnother(name tag, p *pull, now time.Time) {
	var best *link
	untried := false
	for _, l := range t.neighbours.links {
		if p.holders.has(l) && !p.asked.has(l) {
			if untried = true; l.hasRoom(p.rank) && (best == nil || l.betterThan(best, p.rank)) {
				best = l
			}
		}
	}
	if best != nil {
		t.await(name, p, best, now)
		best.lanes[p.rank].asks = append(best.lanes[p.rank].asks, name)
		signal(best.wake)
		t.Count("topic_asked_again", 1)
	} else if p.waitsFor == 0 && (!untried || len(t.pulls.open) > maxPulls || now.Sub(p.at) > stageTime) {
		delete(t.pulls.open, name)
		t.Count("drop_topic_pull", 1)
	}
}

func (l *link) betterThan(other *link, r rank) bool {
	if l.dialed != other.dialed {
		return l.dialed
	}
	return l.used[r] < other.used[r]
}

// pullFailed notes that a neighbour will not send what it was asked for.
func (t *Topic) pullFailed(name tag, l *link, now time.Time) {
	if p := t.pulls.open[name]; p != nil && p.asked.has(l) && p.waitsFor > 0 {
		if p.waitsFor--; p.waitsFor == 0 {
			t.askAnother(name, p, now)
		}
	}
}

func (t *Topic) chasePulls(now time.Time) {
	for _, l := range slices.Clone(t.neighbours.links) {
		if l.owes() && now.Sub(l.progress) > stallLimit {
			t.Count("drop_topic_stalled_link", 1)
			t.unlink(l)
		}
	}
	for name, p := range t.pulls.open {
		patience := min(max(patienceFactor*t.pulls.usual[p.rank], leastPatience), mostPatience)
		if p.waitsFor == 0 || p.holders != p.asked && now.Sub(p.at) > patience {
			t.askAnother(name, p, now)
		}
	}
}

// adapt fits the window to the time that a body took.
func (l *link) adapt(name tag, took time.Duration) {
	if l.best = min(l.best, took); took < l.best+queueTarget {
		l.window = min(l.window+name.cost(), maxWindow)
	} else {
		l.window = max(min(l.window, l.inUse(ranks-1))-name.cost()/2, reserve)
	}
}

// onBody takes the next message that a neighbour owes in a rank, or an empty one if it no longer has that.
func (t *Topic) onBody(l *link, r rank, m Message) error {
	lane, now, gone := &l.lanes[r], time.Now(), len(m.Data) == 0
	if len(lane.awaited) == len(lane.asks) || !gone && tagOf(m) != lane.awaited[0].tag {
		return errProtocol
	}
	asked := lane.awaited.pop()
	name := asked.tag
	l.noteRead(name, now)
	if l.progress = now; !l.owes() {
		signal(l.replied)
	}
	if gone {
		l.refund(r, name)
		t.pullFailed(name, l, now)
		return nil
	}
	l.adapt(name, now.Sub(asked.at))
	p := t.pulls.open[name]
	if p == nil {
		l.refund(r, name)
		t.Count("drop_topic_duplicate", 1)
		return nil
	}
	delete(t.pulls.open, name)
	e := &entry{Message: m, tag: name, rank: max(r, lane.loudness.add(now, m.cost()/relayedPosters)), holders: p.holders, since: now, hops: p.hops}
	if t.store.seen[name] { // a repost
		l.refund(r, name)
		t.accept(e, now)
		return nil
	}
	t.submit(&candidate{entry: e, from: l.account, lane: r, took: now.Sub(p.at)}, now)
	return nil
}
