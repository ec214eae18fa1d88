package votes

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheLastWordsOfAFirstHopThatDiedDoNotMakeTheUplinkCongested(t *testing.T) {
	t.Parallel()
	const left, roundTrip = time.Second, 100 * time.Millisecond
	for heardAfter, want := range map[time.Duration]bool{roundTrip / 2: false, 2 * roundTrip: true} {
		e := env.New([32]byte{}, left+4*roundTrip, epoch, nil, nil)
		g := newGoodput(e, &credit{copies: 1, env: e, load: &load{env: e, neighbourLag: peer.NewNeighbourLag(e, func() []*peer.Peer { return nil })}, unacked: ledger{bytes: 2 * mostOverdue}},
			func(*peer.Peer) bool { return false })
		firstHop := &peer.Peer{RTT: roundTrip, Heard: left + heardAfter}
		for range 2 * leastLoss / MaxSize {
			g.missed(miss{firstHop, left, &ownJob{votes: []*wire.Vote{{Data: make([]byte, MaxSize)}}}})
		}
		e.SetClock(e.Now()+loadPeriod, epoch)
		if g.congested() != want {
			t.Errorf("with a first hop last heard %v after the handoffs left, congested is %v", heardAfter, g.congested())
		}
	}
}

func TestACongestionEndsWithItsCauseThoughVotesComeInBursts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 0)
	voter := w.nodes[0]
	g := voter.relay.outbox.goodput
	for burst := range 25 {
		if burst == 10 {
			g.congestedUntil = voter.env.Now() + missMemory
		}
		for i := range 100 {
			_ = voter.cast(fmt.Sprintf("%64d%64d", burst, i)) // a congested uplink refuses some
		}
		w.run(200 * time.Millisecond)
	}
	if g.congested() {
		t.Error("the uplink is congested after 3 s without loss or delay")
	}
}
