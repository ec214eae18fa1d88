package catchup

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
)

// This file is what an initial sync makes of trusted nodes, beyond giving each a row.

// earlyWait is the part of the wait for the other peers that passes while blocks are withheld for the trusted nodes' seals.
// No answer that names those can count until then, and the initial sync would wait twice for the same silent nodes.
type earlyWait struct {
	quorum       map[*peers.Row]bool // the rows that had answered when it began, or nil
	since, until env.Time
}

// reviewEarlyWait begins that wait, or goes on with it.
func (tr *Tracker) reviewEarlyWait() {
	s, now := tr.start, tr.node.Now()
	if tr.phase() != log.Fetching || !tr.saver.Withholds() || !tr.quorum(complete) {
		return
	}
	if s.early.quorum == nil {
		s.early = earlyWait{quorum: map[*peers.Row]bool{}, since: now}
		for _, r := range tr.heads.Rows() {
			s.early.quorum[r] = r.Complete
		}
		tr.callOthers(complete)
	}
	unasked := func(r *peers.Row) bool { return r.State == peers.Unasked && !r.Peer.Gone }
	if s.early.until = now; tr.node.Table.CrawlHeldBack() || tr.heads.Count(unasked) > 0 {
		s.early.since = now // it begins once all have been called
	}
}

// waitedEarly returns how long it has lasted, if the answers with which it began have turned out to count.
func (tr *Tracker) waitedEarly() time.Duration {
	early := tr.start.early
	if early.quorum == nil || !tr.quorum(func(r *peers.Row) bool { return early.quorum[r] && tr.counts(r) }) {
		return 0
	}
	return min(early.until-early.since, log.AnswerWait)
}

// reviewRelayed is reviewNamed for the answers that sentries have relayed. Each renews the wait for service once.
func (tr *Tracker) reviewRelayed() (waits bool) {
	s := tr.start
	for _, w := range tr.pursuer.Relayed() {
		for _, n := range w.Named {
			if n.Log != s.spared.log && !tr.limiter.Greedy(n.Log) {
				s.unmet[&w.Row], waits = true, true
			}
		}
		if s.unmet[&w.Row] && w.Complete && !s.expected[w.Peer.Key] {
			s.expected[w.Peer.Key] = true
			s.watchdog.Expect(tr.node.Now())
		}
	}
	return waits
}

// trustedHaveAnswered reports whether no trusted node is left to wait for. Behind sentries, they do not stand in for the
// key query on which a sentry asks the recorders of the node's keys.
func (tr *Tracker) trustedHaveAnswered() bool {
	keys := tr.node.TrustedKeys()
	keyQueryDone := !tr.node.Table.BehindSentries() || tr.memory.Quorum(complete)
	return len(keys) == 0 || keyQueryDone && tr.heads.AllAnswered(keys)
}

// listedReplicas counts the listed nodes, other than a producer, that claim blocks of it which this one lacks, and those
// that may have had them. This node may have, on a disk that it has lost. It reports false unless every confirmation needs a listed node.
func (tr *Tracker) listedReplicas(l *log.Log) (claiming, possible int, needed bool) {
	listed := tr.node.Trust.Listed()
	for _, key := range listed {
		if key == l.Key {
			continue
		}
		claims := tr.heads.AnyOf(key, func(r *peers.Row) bool { return tr.pursuer.MayHaveMore(l, r) })
		claiming += log.One(claims)
		possible += log.One(claims || !tr.heads.AnyOf(key, func(r *peers.Row) bool { return r.Ready }))
	}
	nw := tr.node.Network
	return claiming, possible, nw.TrustedConfirmations && nw.Confirmations > 0 && len(listed) > 1 // the only one may be the producer's node
}
