package peer

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env/envtest"
)

func TestAClaimedQueueCountsAtOnceAndUntilPromptPongsRefuteIt(t *testing.T) {
	neighbourLag := telling(envtest.NewClock(time.Hour), make([]time.Duration, 40)...)[0].NeighbourLag
	var pinged []*Peer
	neighbourLag.Ping = func(p *Peer) { pinged = append(pinged, p) }
	const claim = 300 * time.Millisecond
	neighbourLag.ObserveQueue(claim)
	if len(pinged) != maxProbes || neighbourLag.QueueDelay() != claim {
		t.Fatalf("%d were pinged, and the delay is %v", len(pinged), neighbourLag.QueueDelay())
	}
	for _, p := range pinged[:maxProbes*2/3] { // a hostile third stays silent
		p.ObserveRTT(p.RTT)
	}
	neighbourLag.ObserveQueue(claim)
	if len(pinged) != maxProbes || neighbourLag.QueueDelay() != 0 {
		t.Errorf("after a repeated lie %d were pinged, and the delay is %v", len(pinged), neighbourLag.QueueDelay())
	}
}
