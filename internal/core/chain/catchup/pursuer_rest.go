package catchup

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
)

// A thief's blocks make two nodes' heads of a sealed key differ for as long as they are kept. So a peer that has offered
// nothing of use is left alone until either side changes. Heads are salted, so only their numbers show a change of the peer's.

// rest is what a peer held of a sealed key when it had nothing more to give.
type rest struct {
	base, through, top uint64
	asked              env.Time
	pause              time.Duration // after that
}

// restPause is how long a peer is left alone while the node lacks some of the history.
var restPause = env.Backoff{First: log.StaleAfter, Last: 16 * log.StaleAfter}

func (r rest) describes(cl *peers.Claim) bool {
	return r.base == cl.Base && r.through == cl.Through && r.top == cl.Top
}

// noteEmpty follows an answer that has brought nothing. After a rest, one such answer begins the next.
func (pu *Pursuer) noteEmpty(l *log.Log, cl *peers.Claim) {
	last, again := pu.restOf(l, cl)
	if !pu.endings.Sealed(l) || !cl.Exhausted() && !again || cl.Asked <= last.asked || cl.Row.Peer.Gone {
		return
	}
	pause := pu.node.Store.Window() / 2 // in time to renew the exclusions
	if !pu.endings.Whole(l) {
		pause = min(pause, restPause.Next(last.pause))
	}
	rests := pu.rests.Of(cl.Row.Peer)
	if *rests == nil {
		*rests = map[*log.Log]rest{}
	}
	(*rests)[l] = rest{base: cl.Base, through: cl.Through, top: cl.Top, asked: cl.Asked, pause: pause}
	cl.Empties = peers.MaxEmpties
}

// restOf returns the last rest of a claim's peer, if neither side has changed since.
// An initial sync hears every peer out.
func (pu *Pursuer) restOf(l *log.Log, cl *peers.Claim) (_ rest, stands bool) {
	r, found := pu.rests.Get(cl.Row.Peer)[l]
	if !found || !r.describes(cl) || !pu.endings.Sealed(l) || r.asked <= pu.endings.Changed(l) || pu.node.Sync.Starting() {
		return rest{}, false
	}
	return r, true
}

// disputesBase reports whether a claim says that the next block is gone. It is a vote on the base even if it rests.
func (pu *Pursuer) disputesBase(l *log.Log, cl *peers.Claim) bool {
	next := l.Through + 1
	return pu.heads.First(cl) > next && (l.Retired == nil || next <= pu.endings.LastTaken(l))
}

// resting reports whether a claim's peer is not asked for blocks for now.
func (pu *Pursuer) resting(l *log.Log, cl *peers.Claim) bool {
	r, stands := pu.restOf(l, cl)
	return stands && pu.node.Now()-r.asked < r.pause
}
