package window

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// journal/laggards.md has the measurements behind these.
const (
	// Only the first pauseFor of each pauseEvery may be a pause, by the wall clock. A larger share saves slower nodes, and gives a liar
	// more. A longer period needs larger sockets, and a shorter one better clocks.
	pauseFor, pauseEvery = 100 * time.Millisecond, 300 * time.Millisecond
	// A peer is waited for while it is lateSpans behind. Fewer pause for the stalls of equals, and more need larger sockets.
	lateSpans = 3
	// A peer that hopeless pauses in a row have found a whole period further behind than that is not waited for until leftFor has passed.
	hopeless, leftFor = 16, time.Minute
)

// laggards pauses an overloaded network for the nodes that are a little slower than most. Their sockets would else overflow, and
// to pull a block takes more of a processor than its push does, so they would never catch up.
// All producers have to pause together, since any one of them could fill the network.
type laggards struct {
	debts     peer.Slot[debt]
	owing     []*peer.Peer
	pauseEnds env.Time // the latest
}

// debt is the receipts that a peer has been asked for since the latest that it has sent.
type debt struct {
	asked     []asking // oldest first
	listed    bool     // among those that are owing
	inVain    int      // pauses in a row
	leftUntil env.Time
}

type asking struct {
	ref block.Ref
	at  env.Time
}

func (l *laggards) asked(now env.Time, ref block.Ref, sample []*peer.Peer) {
	for _, p := range sample {
		d := l.debts.Of(p)
		if now < d.leftUntil {
			continue
		}
		if d.asked = env.AppendLatest(d.asked, maxInFlight, asking{ref, now}); !d.listed {
			d.listed, l.owing = true, append(l.owing, p)
		}
	}
}

func (l *laggards) receipt(from *peer.Peer, ref block.Ref) {
	if d := l.debts.Find(from); d != nil {
		d.asked = d.asked[1+slices.IndexFunc(d.asked, func(a asking) bool { return a.ref == ref }):]
	}
}

// forget drops all debts, while the network is not overloaded.
func (l *laggards) forget() {
	for _, p := range l.owing {
		if d := l.debts.Find(p); d != nil {
			d.asked, d.listed = nil, false
		}
	}
	l.owing = nil
}

// behind returns the peers that have owed a receipt since before some time.
func (l *laggards) behind(since env.Time) (debts []*debt) {
	l.owing = slices.DeleteFunc(l.owing, func(p *peer.Peer) bool {
		d := l.debts.Find(p)
		switch {
		case d == nil: // its session has ended
		case len(d.asked) == 0 || p.Suspect():
			d.asked, d.listed = nil, false
		default:
			if d.asked[0].at < since {
				debts = append(debts, d)
			}
			return false
		}
		return true
	})
	return debts
}

// begin reports whether a pause begins, for the peers that have owed a receipt since before late. Whatever the wall clock does, the rest of a period lies between two.
func (l *laggards) begin(now env.Time, wall time.Time, late env.Time) bool {
	left := pauseFor - wall.Sub(wall.Truncate(pauseEvery))
	if left <= 0 || now < l.pauseEnds+pauseEvery-pauseFor || len(l.behind(late)) == 0 {
		return false
	}
	l.pauseEnds = now + left
	l.leaveHopeless(now, late)
	return true
}

// pauses reports whether blocks have to wait for such a peer.
func (l *laggards) pauses(now, late env.Time) bool {
	return now < l.pauseEnds && len(l.behind(late)) > 0
}

func (l *laggards) leaveHopeless(now, late env.Time) {
	far := l.behind(late - pauseEvery)
	for _, p := range l.owing {
		d := l.debts.Of(p)
		if d.inVain++; !slices.Contains(far, d) {
			d.inVain = 0
		} else if d.inVain >= hopeless {
			d.asked, d.inVain, d.leftUntil = nil, 0, now+leftFor
		}
	}
}
