package history

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A hearing serves a holder that was away, and then the nodes that pass its blocks on. So it is of no use once no node misses
// any of its jurors. A node that has the whole network for contacts asks them, and calls its hearing off if all agree.
// Any other answer, or none, leaves the hearing as it was.

// witnessesEnd returns when the last word of a peer that is no juror stops counting.
func (es *Endings) witnessesEnd(l *logs.Log) env.Time {
	closed := es.closures.Of(l)
	return closed.deadline + closed.unnoticed + es.node.Store.Grace()
}

// answering returns the contacts that are not suspect.
func (es *Endings) answering() []*peer.Peer {
	return slices.DeleteFunc(slices.Clone(es.node.Contacts()), (*peer.Peer).Suspect)
}

// Final reports whether the node has all of a former key that it can get from one peer, unless a juror gets more.
func (es *Endings) Final(l *logs.Log) bool {
	if l == nil || !l.Former || es.readiness.Starting() || es.takesAnyPeer(l) || es.closures.Of(l).ceiling > 0 && es.node.Now() < es.witnessesEnd(l) {
		return false
	}
	if len(es.heads.Claims(l)) > 0 || len(es.wants.Of(l)) > 0 || es.node.Store.MayReturn(l.Key, l.Through+1, logs.MaxSeq) {
		return false
	}
	peers, jury := es.answering(), es.juryOf(l)
	return !slices.ContainsFunc(jury[:], func(name uint64) bool {
		return name != 0 && !slices.ContainsFunc(peers, func(p *peer.Peer) bool { return juror(p.Key) == name }) && name != juror(l.Key)
	})
}

// awaitsHearing reports whether a juror could still open a key's hearing.
func (es *Endings) awaitsHearing(l *logs.Log) bool {
	closed := es.closures.Of(l)
	return l.Former && !l.Unlisted && closed.ceiling > 0 && closed.hearing == 0
}

// planCallOff puts a key in line for callOff when it is due. After each try it waits as long again as it is overdue.
func (es *Endings) planCallOff(l *logs.Log) {
	closed := es.closures.Of(l)
	if closed.callOffPlanned || !es.awaitsHearing(l) {
		return
	}
	closed.callOffPlanned = true
	wait := max(es.witnessesEnd(l), es.node.Started) - es.node.Now()
	es.node.Env.After(wait.Abs()+local.TickEvery, func() { es.callOffs = append(es.callOffs, l) })
}

// nextCallOff asks about one key a tick at most.
func (es *Endings) nextCallOff() {
	if len(es.callOffs) == 0 || es.node.Now() < es.callOffAt {
		return
	}
	l := es.callOffs[0]
	es.callOffs, es.callOffAt = es.callOffs[1:], es.node.Now()+local.TickEvery
	es.closures.Of(l).callOffPlanned = false
	es.planCallOff(l)
	if es.awaitsHearing(l) && es.node.Table.Depth() == 0 && es.Final(l) {
		es.callOff(l)
	}
}

// callOff ends a key's hearing before it has begun, if every contact says that the history is final and has no later block.
func (es *Endings) callOff(l *logs.Log) {
	peers, nonce := es.answering(), es.node.ListNonce()
	missing, later := len(peers), []wire.Span{{First: es.LastTaken(l) + 1, Last: logs.MaxSeq}}
	for _, p := range peers {
		ask.Ask(es.node.Asker, p, ask.Question[*wire.Headers]{
			Tries: local.Several, Delay: local.ListRetry,
			Send: func() { es.heads.RequestHeaders(l, p, nonce, later, false) },
			Answer: func(m *wire.Headers) ask.Outcome {
				if m.Producer != l.Name || m.Nonce != nonce {
					return ask.Unrelated
				}
				if missing -= local.One(m.Final); missing == 0 && es.awaitsHearing(l) && es.Final(l) {
					closed := es.closures.Of(l)
					closed.hearing = es.node.Now() - closed.deadline
					es.Save(l)
				}
				return ask.Complete
			},
		})
	}
}
