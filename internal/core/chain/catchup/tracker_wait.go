package catchup

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// The node's own fetch may have kept the others' answers out, so the wait goes on for at least afterFetch. That is two Hellos
	// to a far peer, which then has its whole time.
	afterFetch = 1500 * time.Millisecond
	// Once answers have queued for longQueue on their way in, none of the time beside the fetch counts.
	longQueue = log.TickEvery / 2
)

// wait is an initial sync's AnswerWait for the peers beyond its quorum. It begins once a quorum has answered, and so passes while
// the node fetches what they name. If those answers turn out not to count, it begins again with the ones that do.
type wait struct {
	quorum map[*peers.Row]bool // the rows that had answered when it began, or nil if it has not
	since  env.Time
	delay  time.Duration // that of the crawl at the time
	// fetched is when the node last fetched something that an answer named, before the phase Waiting, or zero.
	fetched env.Time
}

// beginWait begins the wait. What kept the quorum away may have kept the others away too, so they are all called afresh.
func (tr *Tracker) beginWait(inQuorum func(*peers.Row) bool) {
	tr.waitFromNow(inQuorum)
	tr.callOthers(inQuorum)
}

func (tr *Tracker) waitFromNow(inQuorum func(*peers.Row) bool) {
	w := wait{quorum: map[*peers.Row]bool{}, since: tr.node.Now(), fetched: tr.start.wait.fetched}
	w.delay, _ = tr.node.Table.CrawlPace()
	for _, r := range tr.heads.Rows() {
		w.quorum[r] = inQuorum(r)
	}
	tr.start.wait = w
}

// reviewWait takes the wait further, and ends the phase Fetching when the answers that count make a quorum.
func (tr *Tracker) reviewWait() (quorumFormed bool) {
	s, now := tr.start, tr.node.Now()
	if tr.phase() < log.Waiting && len(s.unmet) > 0 && tr.lacksBodies() {
		s.wait.fetched = now
	}
	switch {
	case tr.phase() >= log.Waiting:
		if !tr.sync.WaitOver(now) {
			tr.sync.WaitFrom(tr.waitsFrom())
		}
	case tr.phase() == log.Fetching && tr.quorum(tr.counts):
		tr.formQuorum()
		return true
	case tr.phase() < log.Fetching && !tr.memory.RemembersOthers(): // its wait is for callers, and begins after the sampling
	case !tr.quorum(complete):
		s.wait = wait{}
	case s.wait.quorum == nil:
		tr.beginWait(complete)
	case tr.heads.Count(unasked) > 0: // the table has had no room for their answers
		tr.waitFromNow(complete)
	}
	return false
}

// lacksBodies reports whether a block has yet to arrive. One that only waits to be saved leaves the link free.
func (tr *Tracker) lacksBodies() bool {
	for w := range tr.wants.All() {
		if w.Awaited() && !w.Whole() {
			return true
		}
	}
	return false
}

func unasked(r *peers.Row) bool { return r.State == peers.Unasked && !r.Peer.Gone }

// formQuorum begins the phase Waiting. Holders that had stopped serving get their time again.
func (tr *Tracker) formQuorum() {
	s := tr.start
	drowned := s.wait.fetched != 0 && tr.heads.Delay() > longQueue+2*tr.node.Env.Lag()
	if w := s.wait; w.quorum != nil && !drowned && tr.quorum(func(r *peers.Row) bool { return w.quorum[r] && tr.counts(r) }) {
		tr.callOthers(tr.counts)
	} else {
		tr.beginWait(tr.counts)
	}
	tr.sync.Advance(log.QuorumSaved)
	tr.sync.WaitFrom(tr.waitsFrom())
	s.watchdog.Reset(tr.node.Now())
	tr.node.ReviewWithin(0)
}

// waitsFrom returns from when the wait counts. A node that the crawl has put off has its whole time from its call, and one that
// has been heard has it from the end of the fetch, unless they answer sooner.
func (tr *Tracker) waitsFrom() env.Time {
	w, now := tr.start.wait, tr.node.Now()
	delay, lastCall := tr.node.Table.CrawlPace()
	called := w.since + delay - w.delay
	from := max(w.since, min(lastCall, called), max(now, w.fetched+afterFetch)-log.AnswerWait)
	for _, r := range tr.heads.Rows() {
		if !r.Complete {
			from = max(from, min(max(r.Peer.Met, r.Peer.Heard), max(called, w.fetched)))
		}
	}
	return from
}

// callOthers calls the peers that the node remembers, and those that some of a quorum miss.
func (tr *Tracker) callOthers(inQuorum func(*peers.Row) bool) {
	tr.node.Table.Crawl(tr.memory.Addresses())
	// A key's last blocks may be known only to nodes that these peers have lost touch with.
	if len(tr.node.ListedKeys()) > 0 {
		var counted []*peer.Peer
		for _, r := range tr.heads.Rows() {
			if inQuorum(r) {
				counted = append(counted, r.Peer)
			}
		}
		for _, p := range tr.node.Sample(counted, log.Several, nil) {
			tr.node.Table.CrawlMissing(p)
		}
	}
}
