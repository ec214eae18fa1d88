package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Gaps seeks the blocks that streams wait for below the base, and establishes which are gone.
//
// Invariant: a gap needs every chosen peer to have said no or to be gone, but for a minority that has had its time.
type Gaps struct {
	ground
	wants    *Wants
	saver    *Saver
	bases    *Bases
	endings  *Endings
	unspread *Unspread
	archives Archives
	keeper   *Keeper
	progress Progress

	sought   []*log.Log              // those with such blocks
	searches map[*log.Log]*gapSearch // for the lowest hole of each, unless the node is starting
	versions []*versionGap
	private  peer.Slot[map[ident.Key]privateSearch]
	passed   passedSearches
	// latest is the last search that has found a gap or a far version, or made way for one of bodies, at latestAt, or nil.
	latest   *gapSearch
	latestAt env.Time
}

// Archives knows which nodes offer an archive.
type Archives interface {
	// FindArchives looks them up, and dials them. It calls done later, unless it returns an error.
	FindArchives(done func([]ident.Key)) error
	// KnownArchives returns those that have told this node.
	KnownArchives() []ident.Key
}

// newGaps returns a Gaps with no search.
func newGaps(g ground, endings *Endings, wants *Wants, keeper *Keeper, bases *Bases, unspread *Unspread, progress Progress, archives Archives) *Gaps {
	gs := &Gaps{ground: g, endings: endings, wants: wants, saver: wants.saver, keeper: keeper, bases: bases, unspread: unspread, progress: progress, archives: archives}
	gs.searches, gs.passed.byNonce = map[*log.Log]*gapSearch{}, map[passedName]*passedSearch{}
	return gs
}

const (
	// maxUnanswered is how many Lists, a second apart, a minority may leave unanswered while it is heard.
	// More are safer on a lossy link, and let a liar hold up a stream for longer.
	maxUnanswered = 30
	// goneAfterLists is how many of them span GoneAfter.
	goneAfterLists = int(log.GoneAfter/log.TickEvery) + 1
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
	// The search waits for a node that is chosen or trusted. Any other can only offer blocks.
	chosen, trusted bool
	reply           reply
	last            uint64       // the end of the range that it is asked about
	nonce           uint32       // changes with last, so that a late answer is not taken for one about another range
	list            *ask.Pending // the latest List
	asked           env.Time
	added           env.Time
	replied         env.Time
	// unanswered counts the Lists since its last answer. Time alone says nothing: none is sent while the block is being fetched.
	unanswered int
}

func (q *inquiry) awaited() bool { return q.chosen || q.trusted }

func (q *inquiry) connected() bool { return q.peer != nil && !q.peer.Gone }

// gone reports whether the node has been silent for GoneAfter. If it has a session, it must have been asked in that time.
func (q *inquiry) gone(now env.Time) bool {
	if q.peer == nil {
		return now-q.added >= log.GoneAfter
	}
	asked := q.peer.Gone || q.unanswered >= goneAfterLists
	return asked && now-max(q.added, q.peer.Heard) >= log.GoneAfter
}

// gapSearch asks every peer about a hole that a stream waits at. Heads cannot settle that: they
// leave out blocks that lie below a hole.
//
// Invariant: hole.Last only falls, and lies below every later block that a peer has named and that the node may take.
type gapSearch struct {
	hole store.Hole
	// only, unless it is zero, is the hash of the one version that is sought. The hole is then that number.
	only ident.Hash
	// lacked is the hole's Last before any answer.
	lacked uint64
	// bodies says that peers have passed the hole's blocks, and that no holder was found. They are then asked to list only what they can serve.
	bodies bool
	// began is when the first peers were asked. Until then inquiries is nil.
	began env.Time
	// watched is since when this search, and those that it follows on, have known every contact.
	watched   env.Time
	inquiries []*inquiry
	veto      veto
	// decided is when the answers first made a gap, or zero. The blocks may have moved to a peer since it said no, from
	// one that was waited for, so only answers from then on count.
	decided env.Time
	// unnamed says that a peer has offered a block of a sealed key that no hash names. It may hold later ones that a hash does.
	unnamed bool
	// wide says that no peer had the blocks, so each is asked to look among its own contacts.
	wide bool
	// archives is what the last lookup has found, at archivesAt. That is zero before the first, and Never during one.
	archives   []ident.Key
	archivesAt env.Time
}

// SeekWanted begins and ends the searches for the blocks that followers wait for. It runs each tick.
func (gs *Gaps) SeekWanted() {
	before := gs.sought
	gs.sought = nil
	for _, hole := range gs.node.Store.Leases.Wanted() {
		// A key that is in no list has its log too. The node takes none of its blocks, but they are not gone while a peer has them.
		l := cmp.Or(gs.logs.Of(hole.Producer), gs.logs.Find(wire.ProducerOf(hole.Producer)))
		if l == nil || l.Key != hole.Producer {
			gs.node.Store.Leases.SetGone(hole) // another key has its name, so peers cannot be asked
			continue
		}
		gs.sought = append(gs.sought, l)
		gs.seekFrom(l, hole.First)
		if gs.searches[l] == nil && gs.maySearch() {
			gs.searches[l] = &gapSearch{hole: hole, lacked: hole.Last}
		}
	}
	for _, l := range before {
		if !slices.Contains(gs.sought, l) {
			gs.seekFrom(l, 0)
		}
	}
	if gs.node.Store.Leases.TakeSiblingsWanted() {
		gs.progress.Alarm()
	}
	if len(gs.node.Store.AwaitingRoom()) > 0 {
		gs.node.PruneSoon()
	}
}

// seekFrom moves a producer's search to a number, or ends it with zero. What it leaves behind is not fetched any more.
func (gs *Gaps) seekFrom(l *log.Log, first uint64) {
	if l.Below == first {
		return
	}
	delete(gs.searches, l)
	gs.logs.NeedFrom(l, first)
	gs.wants.UnwantBelow(l, gs.logs.LowestNeeded(l))
}

// maySearch reports whether the node knows whom to ask. An initial sync that waits for a full disk or share has called everybody, and
// room may come only from a consumer that the search lets go on.
func (gs *Gaps) maySearch() bool {
	if !gs.node.Sync.Starting() {
		return true
	}
	waitsForRoom := gs.saver.Backlogged() || gs.limiter.ShareFull()
	return waitsForRoom && gs.node.Sync.LongAnswered()
}

// Review takes each search a step on.
func (gs *Gaps) Review() {
	for _, l := range gs.sought {
		if !gs.maySearch() {
			delete(gs.searches, l) // after a sleep, the answers are old
		}
		if gs.searches[l] != nil {
			gs.followLostBodies(l)
			gs.reviewGap(l, gs.searches[l])
			gs.node.ReviewWithin(log.ReviewEvery)
		}
	}
}

// followLostBodies begins a search again once its first body counts as lost. The new one is for all that are lost in a row, since each answer
// that listed one of them has ended the hole there.
func (gs *Gaps) followLostBodies(l *log.Log) {
	s := gs.searches[l]
	if last, lost := gs.wants.SeekRun(l, s.hole.First, s.lacked); lost && !s.bodies {
		hole := s.hole
		hole.Last = last
		gs.searches[l] = &gapSearch{hole: hole, lacked: last, bodies: true}
		if s.inquiries != nil {
			gs.latest, gs.latestAt = s, gs.node.Now()
		}
	}
}

func (gs *Gaps) reviewGap(l *log.Log, s *gapSearch) {
	first := s.hole.First
	if !l.Unlisted {
		gs.progress.Alarm() // claims fetch a long history faster than the answers to a search
	}
	if gs.heldUpHere(l, s) {
		gs.node.Store.Leases.Yield(s.hole)
		gs.node.Store.NoteSkipHeldUp(l.Key, first)
	}
	if gs.findsGone(l, s) {
		if gs.node.Store.Leases.SetGone(s.hole); s.bodies {
			gs.wants.NoteLost(l)
		}
		delete(gs.searches, l)
	}
}

// findsGone asks the peers that are due, and reports whether the search has ended in vain.
func (gs *Gaps) findsGone(l *log.Log, s *gapSearch) bool {
	first := s.hole.First
	lapsed := gs.bases.lapsed(&s.veto, l, first, vetoFor)
	fetching := gs.owesFirst(l, s) && gs.node.Now()-s.veto.since < offerPatience
	if fetching || gs.hasVersion(l, first, s.only) {
		s.decided = 0
		return false
	}
	if s.inquiries == nil {
		gs.begin(l, s)
	}
	gs.addInquiries(l, s)
	gs.inquire(l, s)
	if gs.lookUpArchives(s) != nil || !gs.nobodySupplies(l, s, lapsed) || gs.awaitsDisk(l, first, s.hole.Last) || gs.node.AwaitsPrivatePeer() {
		return false
	}
	if s.unnamed {
		last, settled := gs.endings.UnnamedThrough(l, first)
		if !settled {
			return false
		}
		s.hole.Last = min(s.hole.Last, last)
	}
	s.decided = cmp.Or(s.decided, gs.node.Now())
	outdated := s.decided - log.TickEvery
	if !s.wide && !gs.node.Table.BehindSentries() { // a sentry has searched widely before it says no
		s.wide, outdated = true, env.Never
	}
	if gs.askAgain(s, outdated) || s.archivesAt == env.Never {
		return false
	}
	gs.latest, gs.latestAt = s, gs.node.Now()
	return true
}

// begin makes a search's first inquiries. One that follows on another goes on from what that has seen: a node that
// was gone then, and has not been heard since, is not waited for again. A sentry makes several searches for one gap.
func (gs *Gaps) begin(l *log.Log, s *gapSearch) {
	now, before := gs.node.Now(), gs.latest
	s.began, s.watched, s.inquiries = now, now, []*inquiry{}
	if before == nil || now-gs.latestAt > log.GoneAfter || gs.latestAt < gs.node.Awake() {
		return
	}
	gs.addInquiries(l, s)
	s.watched = before.watched
	for _, old := range before.inquiries {
		i := slices.IndexFunc(s.inquiries, func(q *inquiry) bool { return q.key == old.key })
		switch gone := old.gone(gs.latestAt) && old.gone(now); {
		case i >= 0 && gone && (!s.inquiries[i].connected() || s.inquiries[i].peer == old.peer):
			s.inquiries[i].added, s.inquiries[i].unanswered = old.added, goneAfterLists
		case i < 0 && !gone && old.chosen: // it has left in between
			s.inquiries = append(s.inquiries, &inquiry{key: old.key, chosen: true, added: now})
		}
	}
}

// lookUpArchives does so once the peers have had their time, and again whenever their answers grow stale.
func (gs *Gaps) lookUpArchives(s *gapSearch) error {
	now := gs.node.Now()
	if gs.archives == nil || now-s.began < log.PollTime || s.archivesAt != 0 && now-s.archivesAt < log.StaleAfter {
		return nil
	}
	err := gs.archives.FindArchives(func(keys []ident.Key) { s.archives, s.archivesAt = keys, gs.node.Now() })
	if err == nil {
		s.archivesAt = env.Never
	}
	return err
}

// askAgain has the peers that said no before a time asked again, and reports whether there are any.
func (gs *Gaps) askAgain(s *gapSearch, before env.Time) (some bool) {
	for _, q := range s.inquiries {
		if q.reply == lacks && q.replied < before {
			q.reply, q.unanswered = unknown, 0
			gs.narrow(q, s.hole.Last)
			some = true
		}
	}
	return some
}

// awaitsDisk reports whether the node cannot tell yet if its own disk has blocks of a hole.
func (gs *Gaps) awaitsDisk(l *log.Log, first, last uint64) bool {
	if !gs.node.Store.MayReturn(l.Key, first, last) {
		return false
	}
	gs.keeper.NoteDamage() // the fault may be newer than the last review
	return gs.keeper.FaultWithin(diskPatience)
}

// CanAnswerSearch reports whether the node knows enough to answer a peer's search, in which an empty list means no.
func (gs *Gaps) CanAnswerSearch(from *peer.Peer, m *wire.List) bool {
	l := gs.logs.Find(m.Producer)
	if l != nil && len(m.Spans) == 1 && gs.awaitsDisk(l, m.Spans[0].First, m.Spans[0].Last) {
		return false
	}
	if gs.node.IsPrivate(from) {
		return gs.searchedFor(from, m)
	}
	return gs.askedOwnPeers(from, l, m)
}

// addInquiries adds the nodes that are to be asked.
func (gs *Gaps) addInquiries(l *log.Log, s *gapSearch) {
	byKey := map[ident.Key]*inquiry{}
	for _, q := range s.inquiries {
		byKey[q.key] = q
	}
	add := func(key ident.Key, p *peer.Peer, chosen bool) {
		q := byKey[key]
		if q == nil {
			q = &inquiry{key: key, reply: unknown, added: gs.node.Now()}
			byKey[key] = q
			s.inquiries = append(s.inquiries, q)
		}
		q.chosen = q.chosen || chosen
		if p != nil && !p.Gone {
			q.peer = p
		}
	}
	for _, known := range gs.memory.Others() {
		if peers.HasKey(known) {
			add(known.Key, nil, true)
		}
	}
	for _, key := range s.archives {
		add(key, nil, true)
	}
	for _, p := range slices.Concat(gs.node.Contacts(), gs.node.Table.Private()) {
		add(p.Key, p, true)
	}
	for _, key := range gs.node.DialedTrusted() {
		add(key, gs.node.Trust.Peer(key), false)
		byKey[key].trusted = true
	}
	gs.node.Table.EachPeer(func(p *peer.Peer) { add(p.Key, p, p.Key == l.Key) })
	// Strangers come and go, and must not fill the list.
	s.inquiries = slices.DeleteFunc(s.inquiries, func(q *inquiry) bool { return !q.awaited() && !q.connected() })
}

// inquire sends the Lists that are due, a panel at a time: the first holder's answer makes the others needless.
func (gs *Gaps) inquire(l *log.Log, s *gapSearch) {
	now := gs.node.Now()
	gs.askAgain(s, now-log.StaleAfter)
	due := slices.DeleteFunc(slices.Clone(s.inquiries), func(q *inquiry) bool {
		return q.reply == lacks || !q.connected() || q.list.Open() || !gs.node.Asker.HasRoom(q.peer)
	})
	slices.SortStableFunc(due, func(a, b *inquiry) int { return cmp.Compare(a.asked, b.asked) })
	var asked [2]int // of the others, and of the chosen
	for _, q := range due {
		if asked[log.One(q.chosen)] >= log.Panel && !q.trusted {
			continue
		}
		asked[log.One(q.chosen)]++
		if q.nonce == 0 || q.last > s.hole.Last {
			gs.narrow(q, s.hole.Last)
		}
		gs.sendInquiry(l, s, q)
	}
}

// sendInquiry sends one List. Whether another follows is for the next review to say.
func (gs *Gaps) sendInquiry(l *log.Log, s *gapSearch, q *inquiry) {
	to, wait := q.peer, log.TickEvery
	notTaken := l.Unlisted || l.Closed() && s.hole.First > gs.endings.LastTaken(l)
	if q.reply == holds && notTaken {
		wait = log.GoneAfter / 2 // nothing can be fetched, and this may last for the whole retention
	}
	list := &wire.List{Producer: l.Name, Nonce: q.nonce, Search: true, Wide: s.wide, Bodies: s.bodies, Spans: []wire.Span{{First: s.hole.First, Last: q.last}}}
	if list.Hash = s.only; s.only != (ident.Hash{}) && gs.node.Table.BehindSentries() {
		list.Search, list.Wide = false, true // a sentry of an earlier release would begin its search for the producer's hole again
	}
	q.unanswered, q.asked = q.unanswered+1, gs.node.Now()
	q.list = ask.Ask(gs.node.Asker, to, ask.Question[*wire.Headers]{
		Tries: 1, Delay: max(0, wait-to.Timeout()),
		Send: func() { gs.node.Uplink.Send(to, wire.Control, list) },
		Answer: func(m *wire.Headers) ask.Outcome {
			if m.Producer != l.Name || m.Nonce != list.Nonce || to.Banned(gs.node.Now()) {
				return ask.Unrelated
			}
			if gs.noteReply(l, s, q, m); q.reply == lacks {
				return ask.Complete
			}
			return ask.Interim
		},
	})
}

// narrow makes an inquiry a new question, about the blocks up to a number.
func (gs *Gaps) narrow(q *inquiry, last uint64) {
	q.last = last
	q.nonce = gs.node.ListNonce()
	q.list.Cancel()
}

// noteReply takes one datagram of a peer's answer to a search. Only an answer without any header says no. A longer one
// may have lost its first datagram, so the peer is asked again about what lies below the headers that came.
func (gs *Gaps) noteReply(l *log.Log, s *gapSearch, q *inquiry, m *wire.Headers) {
	q.replied = gs.node.Now()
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
	if h.Producer != l.Key || h.Seq < s.hole.First || h.Seq > q.last {
		return
	}
	if !gs.node.GenuineFrom(q.peer, h) {
		return
	}
	// A block that this node does not take is not gone either. One that the peer has passed is, once no holder can be found.
	usable := !lowest.Bare && !gs.shutsOut(l, s, q.peer, h) && !gs.endings.Unprovable(l, q.peer, h) && (!lowest.Passed || !s.bodies)
	unnamed := !lowest.Bare && gs.endings.Unnamed(l, h)
	q.unanswered, s.unnamed = 0, s.unnamed || unnamed
	endHoleAt := func(last uint64) {
		if !unnamed {
			s.hole.Last = min(s.hole.Last, last)
		}
	}
	switch {
	case h.Seq == s.hole.First && usable:
		if q.reply != holds {
			s.decided = 0
		}
		q.reply = holds
		endHoleAt(h.Seq) // should it fail to deliver, the next block is a new question
	case h.Seq == s.hole.First:
		q.reply = lacks
		if len(m.Entries) > 1 || !m.End {
			endHoleAt(h.Seq) // it has later blocks
		}
	default:
		if usable {
			endHoleAt(h.Seq - 1)
		}
		gs.narrow(q, min(s.hole.Last, h.Seq-1))
	}
}

// nobodySupplies reports whether the answers make a gap: every awaited node has said no or is gone,
// but for a minority that has had its time to answer or to deliver.
func (gs *Gaps) nobodySupplies(l *log.Log, s *gapSearch, vetoLapsed bool) bool {
	now := gs.node.Now()
	// A node that remembers only some of its contacts cannot tell which has just left.
	if now-s.began < log.PollTime || gs.memory.Full() && now-s.watched < log.GoneAfter {
		return false
	}
	var lacking, trustedLacking, against int
	for _, q := range s.inquiries {
		switch {
		case !q.awaited():
		case q.reply == lacks:
			lacking += log.One(q.chosen)
			trustedLacking += log.One(!q.chosen)
		case s.wide && slices.Contains(s.archives, q.key) && !vetoLapsed: // not sooner, since a contact may reach it
			return false
		case q.gone(now):
		case q.reply == unknown && q.unanswered <= maxUnanswered:
			return false
		case (q.reply == holds || q.reply == unsure) && !vetoLapsed:
			return false
		case q.reply == holds && !gs.wants.FailedToDeliver(l, q.peer):
			return false // the block waits for this node: for its limits, its disk, its application or its list of producers
		default:
			against++
		}
	}
	if trustedLacking >= log.Seconded { // the word of one can only prevent a gap
		lacking += trustedLacking
	}
	if against > 0 {
		return quorum.OverHalf(lacking, lacking+against)
	}
	alone := !slices.ContainsFunc(s.inquiries, func(q *inquiry) bool { return q.chosen })
	return lacking > 0 || alone && gs.node.Network.Confirmations == 0 && gs.memory.NoOtherBootstrap()
}

// heldUpHere reports whether the search has long had an offer that this node does not take up, for a reason of its own.
// That may last for good, so other streams' searches go first.
func (gs *Gaps) heldUpHere(l *log.Log, s *gapSearch) bool {
	now := gs.node.Now()
	if wants, _ := gs.wants.Between(l, s.hole.First, s.hole.First); len(wants) > 0 {
		return !slices.ContainsFunc(wants, func(w *Want) bool { return !w.Deferred || now-w.Noted < log.GoneAfter })
	}
	if gs.wants.SoughtInVain(l, s.hole.First, 0) {
		return false // peers have only the header, and to yield would begin the wait for the body again
	}
	return now-s.began >= log.GoneAfter && slices.ContainsFunc(s.inquiries, func(q *inquiry) bool { return q.reply == holds && !gs.wants.FailedToDeliver(l, q.peer) })
}
