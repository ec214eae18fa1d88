package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
)

// This file is what an initial sync makes of trusted nodes, beyond giving each a row.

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
