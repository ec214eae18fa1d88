package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// The first round of a search asks firstAsked peers. Each of the quickRounds asks twice as many as the last.
	firstAsked, quickRounds = 4, 4
	// recruits is how many peers each later round asks to fetch the bodies themselves. More reach a far holder
	// sooner, and leave the bodies on more disks.
	recruits = 2
	// Later rounds are a tick apart, and after slowAfter of them slowRound, which is within peersNeed.
	slowAfter, slowRound = 10, 4 * time.Second
)

// bodySearch looks for the holders of one producer's needed bodies. Heads cannot name them, since they count passed blocks.
type bodySearch struct {
	needs     []*need    // by sequence number
	source    *peer.Peer // a likely holder that is to be asked next, or nil
	rounds    int        // since all needs were last on their way
	last, due env.Time   // of the rounds
	fetcher   *peer.Peer // a peer that is fetching some of the bodies, as of promised
	promised  env.Time
	awaited   int64    // the bytes of the refills
	fetched   uint64   // of those that were saved
	seen      uint64   // the highest passed number at KeepUnreplicated's last look
	outlived  uint64   // consumers keep the passed blocks up to here, whose bodies nobody has any more
	givenUp   uint64   // what the store was last given as SetUnsupplied
	lostAt    env.Time // when a stream last got a gap for bodies, or zero
}

// Unsupplied returns, for some producers, the first block at which streams wait because peers have only its header.
func (ws *Wants) Unsupplied() (some []*block.Header) {
	for _, l := range ws.bodies.sought {
		needs := ws.backlogs.Of(l).search.needs
		i := slices.IndexFunc(needs, func(n *need) bool {
			return !l.Passed(n.header.Seq) && ws.inVain(n, log.GoneAfter) && !ws.node.Store.Has(n.header)
		})
		if i >= 0 && len(some) < log.MaxNamed {
			some = append(some, needs[i].header)
		}
	}
	return some
}

// reviewBodies ends the needs that are met or have lapsed, and seeks holders for the others.
func (ws *Wants) reviewBodies() {
	ws.bodies.sought = slices.DeleteFunc(ws.bodies.sought, func(l *log.Log) bool {
		s := &ws.backlogs.Of(l).search
		s.needs = slices.DeleteFunc(s.needs, ws.endNeed)
		ws.seekBodies(l, s)
		ws.noteGivenUp(l, s)
		return len(s.needs) == 0
	})
	if len(ws.bodies.sought) > 0 {
		ws.bodies.timer.Within(log.ReviewEvery)
	}
}

// SeekRun keeps seeking the needed bodies from first to last, for a stream that waits there. It reports whether the first is lost,
// and how many are in a row. Holders have a minute to return. Right after a gap they have had it, and get only the time of a search.
func (ws *Wants) SeekRun(l *log.Log, first, last uint64) (through uint64, lost bool) {
	s, now := &ws.backlogs.Of(l).search, ws.node.Now()
	from, _ := slices.BinarySearchFunc(s.needs, first, compareNeed)
	end, _ := slices.BinarySearchFunc(s.needs, last+1, compareNeed)
	for _, n := range s.needs[from:end] {
		n.until, n.hopsUntil = max(n.until, now+ownNeed), max(n.hopsUntil, now+ownNeed)
	}
	patience := log.StaleAfter
	if s.lostAt != 0 && now-s.lostAt < log.StaleAfter {
		patience = log.GoneAfter
	}
	if !ws.SoughtInVain(l, first, patience) {
		return 0, false
	}
	for through = first; through < last && ws.SoughtInVain(l, through+1, log.GoneAfter); {
		through++
	}
	return through, true
}

// NoteLost follows a gap for such bodies.
func (ws *Wants) NoteLost(l *log.Log) { ws.backlogs.Of(l).search.lostAt = ws.node.Now() }

// noteGivenUp lets the streams that wait at a body which has long had no holder begin a search, and so get their gap.
func (ws *Wants) noteGivenUp(l *log.Log, s *bodySearch) {
	var last uint64
	for _, n := range s.needs {
		if ws.inVain(n, log.StaleAfter) && !l.Passed(n.header.Seq) && !ws.node.Store.Has(n.header) {
			last = n.header.Seq
		}
	}
	if last != s.givenUp {
		s.givenUp = last
		ws.node.Store.Leases.SetUnsupplied(l.Key, last)
	}
}

// endNeed forgets a need that is over, and reports whether it is. A body that has begun to arrive is finished:
// its asker may be slow to renew the need, and would never get it otherwise.
func (ws *Wants) endNeed(n *need) bool {
	over := ws.node.Now() >= n.until || n.log.Unlisted || ws.node.Store.ByRef(n.ref) != nil
	if w := n.refill; !over || w != nil && (w.Whole() || w.Arrived() > 0 && !n.log.Unlisted) {
		return false
	}
	if n.refill != nil {
		ws.endRefill(n.refill)
	}
	delete(ws.bodies.byRef, n.ref)
	return true
}

func (ws *Wants) seekBodies(l *log.Log, s *bodySearch) {
	now, source := ws.node.Now(), s.source
	var lacking []*need
	for _, n := range s.needs {
		if ws.onItsWay(n) {
			n.since = now
		} else {
			lacking = append(lacking, n)
		}
	}
	switch s.source = nil; {
	case len(lacking) == 0:
		s.rounds, s.due = 0, 0
	case source != nil && !source.Gone:
		ws.askForBodies(l, source, lacking, 0)
		if s.rounds == 0 {
			s.last, s.due = now, now+log.ListRetry
		}
	case now >= s.due:
		ws.searchRound(l, s, lacking)
	}
}

// searchRound asks some peers for bodies. A node behind sentries has them fetch at once, since it has nobody else to ask.
func (ws *Wants) searchRound(l *log.Log, s *bodySearch, lacking []*need) {
	now, hops := ws.node.Now(), uint8(0)
	passedOn := slices.DeleteFunc(slices.Clone(lacking), func(n *need) bool { return n.hops == 0 || now >= n.hopsUntil })
	for _, n := range passedOn {
		hops = max(hops, n.hops)
	}
	left, recruiting := 0, s.rounds >= quickRounds || ws.node.Table.BehindSentries()
	if recruiting {
		ws.askConfirmers(l, lacking)
	}
	if hops > 0 && ws.promised(passedOn[0]) {
		ws.askForBodies(l, s.fetcher, passedOn, hops)
	} else if hops > 0 && recruiting {
		left = recruits
	}
	for _, p := range ws.node.Sample(slices.Concat(ws.node.Contacts(), ws.node.Table.Private()), firstAsked<<min(s.rounds, quickRounds), nil) {
		recruited := left > 0 && !slices.Contains(passedOn[0].askers, p)
		if recruited {
			ws.askForBodies(l, p, passedOn, hops)
			left--
		}
		if !recruited || len(passedOn) < len(lacking) {
			ws.askForBodies(l, p, lacking, 0)
		}
	}
	pause := log.TickEvery
	if s.rounds++; s.rounds <= quickRounds {
		pause = log.ListRetry
	} else if s.rounds > quickRounds+slowAfter {
		pause = slowRound
	}
	s.last, s.due = now, now+pause
}

// askConfirmers passes the needs for receipts on to the peers that want those.
func (ws *Wants) askConfirmers(l *log.Log, needs []*need) {
	var asked []*peer.Peer
	for _, n := range needs {
		if p := n.confirmer; p != nil && !p.Gone && !slices.Contains(asked, p) {
			asked = append(asked, p)
			ws.askForBodies(l, p, slices.DeleteFunc(slices.Clone(needs), func(other *need) bool { return other.confirmer != p }), maxHops)
		}
	}
}

// askForBodies sends a List for some needs. If they have too many spans, those take turns.
func (ws *Wants) askForBodies(l *log.Log, p *peer.Peer, needs []*need, hops uint8) {
	var spans []wire.Span
	for _, n := range needs {
		if last := len(spans) - 1; last >= 0 && n.header.Seq <= spans[last].Last+1 {
			spans[last].Last = n.header.Seq
		} else {
			spans = append(spans, wire.Span{First: n.header.Seq, Last: n.header.Seq})
		}
	}
	if len(spans) > log.MaxSpans {
		spans = spans[ws.node.Env.Rand.IntN(len(spans)-log.MaxSpans+1):][:log.MaxSpans]
	}
	ws.node.Uplink.Send(p, wire.Control, &wire.List{Producer: l.Name, Bodies: true, Hops: hops, Spans: spans})
}
