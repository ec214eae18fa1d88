package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// goneAfter is how long a peer must have been silent before blocks are given up without its answer.
	// Longer covers slower restarts, and delays each gap for as long as a dead node is remembered.
	goneAfter = 10 * time.Second
	// maxUnanswered is how many Lists, a second apart, a minority may leave unanswered while it is heard.
	// More are safer on a lossy link, and let a liar hold up a stream for longer.
	maxUnanswered = 30
	// staleAfter is how long a peer's "no" stands. A search can last for minutes, in which that peer may get the blocks.
	staleAfter = time.Minute
	// offerPatience is how long an offer that brings no byte puts off the questions to the other peers.
	offerPatience = 30 * time.Second
	// vetoFor is how long a minority that names the block, or is unsure of it, can prevent a gap while it delivers no byte of it. An honest
	// holder with many askers is Busy for minutes. The price is that a liar holds up a stream as long, for each block.
	vetoFor = 10 * time.Minute
	// diskPatience is how long after a fault blocks that the disk fails to read count as perhaps held.
	// Longer rides out longer faults, and delays the gap when they are lost.
	diskPatience = 2 * time.Minute
)

// reply is what a peer has said of the range that a search asks about.
type reply uint8

const (
	// unknown: it has yet to say. Silence and lost answers leave it so.
	unknown reply = iota
	// holds: it has shown the signed header of the range's first block, and says that it has the body.
	holds
	// unsure: it cannot tell yet, because its disk fails to read, or it is a sentry whose own search goes on.
	unsure
	// lacks: it has listed the range, and named no block.
	lacks
)

// inquiry is the question to one node in a search.
type inquiry struct {
	key  ident.Key
	peer *peer.Peer // its latest session, or nil if it has had none during the search
	// chosen says that the search waits for the node. Any other can only offer blocks.
	chosen  bool
	reply   reply
	last    uint64 // the end of the range that it is asked about
	nonce   uint32 // changes with last, so that a late answer is not taken for one about another range
	due     env.Time
	added   env.Time
	replied env.Time
	// unanswered counts the Lists since its last answer. Time alone says nothing: none is sent while the block is being fetched.
	unanswered int
}

// gone reports whether the node has been silent for goneAfter. If it has a session, it must have been asked in that time.
func (q *inquiry) gone(now env.Time) bool {
	if q.peer == nil {
		return now-q.added >= goneAfter
	}
	asked := q.peer.Gone || q.unanswered > int(goneAfter/tickEvery)
	return asked && now-max(q.added, q.peer.Heard) >= goneAfter
}

// gapSearch asks every peer about a hole that a stream waits at. Heads cannot settle that: they
// leave out blocks that lie below a hole.
//
// Invariant: hole.Last only falls, and lies below every later block that a peer has named.
type gapSearch struct {
	hole store.Hole
	// began is when the first peers were asked. Until then inquiries is nil.
	began     env.Time
	inquiries []*inquiry
	veto      veto
	// decided is when the answers first made a gap, or zero. The blocks may have moved to a peer since it said no, from
	// one that was waited for, so only answers from then on count.
	decided env.Time
}

// seekWanted begins and ends the searches for the blocks that followers wait for. It runs each tick.
func (c *Chain) seekWanted() {
	before := c.table.sought
	c.table.sought = nil
	for _, hole := range c.Store.Wanted() {
		// A key that is in no list has its log too. The node takes none of its blocks, but they are not gone while a peer has them.
		l := cmp.Or(c.log(hole.Producer), c.producers.byName[wire.ProducerOf(hole.Producer)])
		if l == nil || l.key != hole.Producer {
			c.Store.SetGone(hole) // another key has its name, so peers cannot be asked
			continue
		}
		c.table.sought = append(c.table.sought, l)
		c.seekFrom(l, hole.First)
		if l.gap == nil && c.maySearch() {
			l.gap = &gapSearch{hole: hole}
		}
	}
	for _, l := range before {
		if !slices.Contains(c.table.sought, l) {
			c.seekFrom(l, 0)
		}
	}
	if len(c.Store.AwaitingRoom()) > 0 {
		c.pruneSoon()
	}
}

// seekFrom moves a producer's search to a number, or ends it with zero. What it leaves behind is not fetched any more.
func (c *Chain) seekFrom(l *log, first uint64) {
	if l.below == first {
		return
	}
	l.below, l.gap = first, nil
	c.refresh(l)
	wants, _ := l.wantsOf(0, c.lowestNeeded(l)-1)
	for _, w := range slices.Clone(wants) {
		if w.body == nil {
			c.unwant(w)
		}
	}
}

// maySearch reports whether the node knows whom to ask. A start that waits for a full disk or share has called everybody, and
// room may come only from a consumer that the search lets go on.
func (c *Chain) maySearch() bool {
	s := c.readiness.start
	if s == nil {
		return true
	}
	shareFull := func(l *log) bool { return c.limited(l) == OverShare && !c.greedy(l) }
	waitsForRoom := c.saver.backlog || slices.ContainsFunc(c.saver.limited, shareFull)
	return waitsForRoom && s.answeredAt != env.Never && c.Env.Now()-s.answeredAt >= answerWait
}

// reviewGaps takes each search a step on.
func (c *Chain) reviewGaps() {
	for _, l := range c.table.sought {
		if !c.maySearch() {
			l.gap = nil // after a sleep, the answers are old
		}
		if l.gap != nil {
			c.reviewGap(l, l.gap)
			c.reviewer.Within(reviewEvery)
		}
	}
}

func (c *Chain) reviewGap(l *log, s *gapSearch) {
	first := s.hole.First
	if !l.unlisted {
		c.alarm() // claims fetch a long history faster than the answers to a search
	}
	if s.heldUpHere(l, c.Env.Now()) {
		c.Store.Yield(s.hole)
	}
	lapsed := c.lapsed(&s.veto, l, first, vetoFor)
	fetching := l.owes(first, first) && c.Env.Now()-s.veto.since < offerPatience
	if fetching || len(c.Store.Versions(l.key, first)) > 0 {
		s.decided = 0
		return
	}
	if s.inquiries == nil {
		s.began = c.Env.Now()
		s.inquiries = []*inquiry{}
	}
	c.addInquiries(l, s)
	c.inquire(l, s)
	if !c.nobodySupplies(l, s, lapsed) || c.awaitsDisk(l, first, s.hole.Last) || c.awaitsPrivatePeer() {
		return
	}
	s.decided = cmp.Or(s.decided, c.Env.Now())
	if !c.askAgain(s, s.decided-tickEvery) {
		c.Store.SetGone(s.hole)
		l.gap = nil
	}
}

// askAgain has the peers that said no before a time asked again, and reports whether there are any.
func (c *Chain) askAgain(s *gapSearch, before env.Time) (some bool) {
	for _, q := range s.inquiries {
		if q.reply == lacks && q.replied < before {
			q.reply, q.unanswered = unknown, 0
			c.narrow(q, s.hole.Last)
			some = true
		}
	}
	return some
}

// awaitsDisk reports whether the node cannot tell yet if its own disk has blocks of a hole.
func (c *Chain) awaitsDisk(l *log, first, last uint64) bool {
	if !c.Store.MayReturn(l.key, first, last) {
		return false
	}
	c.noteDamage() // the fault may be newer than the last review
	at := c.upkeep.faultAt
	return at != nil && c.Env.Now()-*at < diskPatience
}

// canAnswerSearch reports whether the node knows enough to answer a peer's search, in which an empty list means no.
func (c *Chain) canAnswerSearch(from *peer.Peer, m *wire.List) bool {
	l := c.producers.byName[m.Producer]
	if l != nil && len(m.Spans) == 1 && c.awaitsDisk(l, m.Spans[0].First, m.Spans[0].Last) {
		return false
	}
	if slices.Contains(c.Table.Private(), from) {
		return c.searchedFor(from, m)
	}
	return c.askedPrivatePeers(from, l, m)
}

// addInquiries adds the nodes that are to be asked.
func (c *Chain) addInquiries(l *log, s *gapSearch) {
	byKey := map[ident.Key]*inquiry{}
	for _, q := range s.inquiries {
		byKey[q.key] = q
	}
	add := func(key ident.Key, p *peer.Peer, chosen bool) {
		q := byKey[key]
		if q == nil {
			q = &inquiry{key: key, reply: unknown, added: c.Env.Now()}
			byKey[key] = q
			s.inquiries = append(s.inquiries, q)
		}
		q.chosen = q.chosen || chosen
		if p != nil && !p.Gone {
			q.peer = p
		}
	}
	for _, known := range c.memory.others {
		if hasKey(known) {
			add(known.Key, nil, true)
		}
	}
	for _, p := range slices.Concat(c.contacts(), c.Table.Private()) {
		add(p.Key, p, true)
	}
	c.Table.EachPeer(func(p *peer.Peer) { add(p.Key, p, p.Key == l.key) })
	// Strangers come and go, and must not fill the list.
	s.inquiries = slices.DeleteFunc(s.inquiries, func(q *inquiry) bool { return !q.chosen && (q.peer == nil || q.peer.Gone) })
}

// inquire sends the Lists that are due, a panel at a time: the first holder's answer makes the others needless.
func (c *Chain) inquire(l *log, s *gapSearch) {
	now := c.Env.Now()
	c.askAgain(s, now-staleAfter)
	due := slices.DeleteFunc(slices.Clone(s.inquiries), func(q *inquiry) bool {
		return q.reply == lacks || q.peer == nil || q.peer.Gone || now < q.due
	})
	slices.SortStableFunc(due, func(a, b *inquiry) int { return cmp.Compare(a.due, b.due) })
	var asked [2]int // of the others, and of the chosen
	for _, q := range due {
		if asked[one(q.chosen)] == panel {
			continue
		}
		asked[one(q.chosen)]++
		if q.nonce == 0 || q.last > s.hole.Last {
			c.narrow(q, s.hole.Last)
		}
		q.unanswered++
		q.due = now + tickEvery
		if q.reply == holds && (l.unlisted || l.closed() && s.hole.First > l.lastTaken()) {
			q.due = now + goneAfter/2 // nothing can be fetched, and this may last for the whole retention
		}
		c.Uplink.Send(q.peer, wire.Control, &wire.List{
			Producer: l.name, Nonce: q.nonce, Search: true,
			Spans: []wire.Span{{First: s.hole.First, Last: q.last}},
		})
	}
}

// narrow makes an inquiry a new question, about the blocks up to a number.
func (c *Chain) narrow(q *inquiry, last uint64) {
	q.last = last
	q.nonce = c.Env.Rand.Uint32()>>11 | 1
	q.due = 0
}

// noteReply takes one datagram of a peer's answer to a search. Only an answer without any header says no. A longer one
// may have lost its first datagram, so the peer is asked again about what lies below the headers that came.
func (c *Chain) noteReply(l *log, from *peer.Peer, m *wire.Headers) {
	s := l.gap
	if s == nil || m.Nonce == 0 || from.Banned(c.Env.Now()) {
		return
	}
	i := slices.IndexFunc(s.inquiries, func(q *inquiry) bool { return q.peer == from && q.nonce == m.Nonce })
	if i < 0 {
		return
	}
	q := s.inquiries[i]
	q.replied = c.Env.Now()
	if len(m.Entries) == 0 {
		switch {
		case m.End:
			q.reply = lacks
		case m.Unsure && q.reply != lacks:
			q.reply, q.unanswered = unsure, 0
		}
		return
	}
	lowest := &m.Entries[0]
	h := &lowest.Header
	if h.Producer != l.key || h.Seq < s.hole.First || h.Seq > q.last {
		return
	}
	if !c.genuineFrom(from, h) {
		return
	}
	usable := !lowest.Bare // a block that this node does not take is not gone either
	q.unanswered = 0
	switch {
	case h.Seq == s.hole.First && usable:
		if q.reply != holds {
			s.decided = 0
		}
		q.reply = holds
		s.hole.Last = h.Seq // should it fail to deliver, the next block is a new question
	case h.Seq == s.hole.First:
		q.reply = lacks
		if len(m.Entries) > 1 || !m.End {
			s.hole.Last = h.Seq // it has later blocks
		}
	default:
		if usable {
			s.hole.Last = min(s.hole.Last, h.Seq-1)
		}
		c.narrow(q, min(s.hole.Last, h.Seq-1))
	}
}

// nobodySupplies reports whether the answers make a gap: every chosen node has said no or is gone,
// but for a minority that has had its time to answer or to deliver.
func (c *Chain) nobodySupplies(l *log, s *gapSearch, vetoLapsed bool) bool {
	now := c.Env.Now()
	// A node that remembers only some of its contacts cannot tell which has just left.
	if now-s.began < pollTime || c.memory.full() && now-s.began < goneAfter {
		return false
	}
	var lacking, against int
	for _, q := range s.inquiries {
		switch {
		case !q.chosen:
		case q.reply == lacks:
			lacking++
		case q.gone(now):
		case q.reply == unknown && q.unanswered <= maxUnanswered:
			return false
		case (q.reply == holds || q.reply == unsure) && !vetoLapsed:
			return false
		case q.reply == holds && !l.failedToDeliver(q.peer):
			return false // the block waits for this node: for its limits, its disk, its application or its list of producers
		default:
			against++
		}
	}
	if against > 0 {
		return lacking > against
	}
	alone := !slices.ContainsFunc(s.inquiries, func(q *inquiry) bool { return q.chosen })
	return lacking > 0 || alone && c.Network.Confirmations == 0 && c.noOtherBootstrap()
}

// heldUpHere reports whether the search has long had an offer that this node does not take up, for a reason of its own.
// That may last for good, so other streams' searches go first.
func (s *gapSearch) heldUpHere(l *log, now env.Time) bool {
	if wants, _ := l.wantsOf(s.hole.First, s.hole.First); len(wants) > 0 {
		return !slices.ContainsFunc(wants, func(w *want) bool { return !w.deferred || now-w.noted < goneAfter })
	}
	return now-s.began >= goneAfter && slices.ContainsFunc(s.inquiries, func(q *inquiry) bool { return q.reply == holds && !l.failedToDeliver(q.peer) })
}

// failedToDeliver reports whether a fetch from a peer of a block of this producer has failed.
func (l *log) failedToDeliver(p *peer.Peer) bool {
	return slices.ContainsFunc(l.unserved, func(u *unserved) bool { return slices.Contains(u.failed, p) })
}
