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

func TestUnansweredPollsShowAJamOnlyUnderAQueueAndItEnds(t *testing.T) {
	clock := envtest.NewClock(time.Hour)
	neighbourLag := telling(clock, make([]time.Duration, 40)...)[0].NeighbourLag
	neighbourLag.Ping = func(*Peer) {}
	jams := func(answered bool) bool {
		for range 2 * jamSamples {
			clock.Run(time.Second)
			neighbourLag.ObservePoll(answered)
		}
		return neighbourLag.Jammed()
	}
	if jams(false) {
		t.Error("a partition is a jam")
	}
	if neighbourLag.ObserveQueue(80 * time.Millisecond); !jams(false) {
		t.Error("a queue that drops is no jam")
	}
	if neighbourLag.SettleQueue(80 * time.Millisecond); jams(true) {
		t.Error("the jam outlasts the loss")
	}
}

func TestSlowAnswersShowAJamThatStampsDoNot(t *testing.T) {
	clock := envtest.NewClock(time.Hour)
	p := telling(clock, make([]time.Duration, 40)...)[0]
	neighbourLag := p.NeighbourLag
	jams := func(took time.Duration) bool {
		for range 2 * jamSamples {
			neighbourLag.ObserveAnswer(p, p.RTT+took)
		}
		return neighbourLag.Jammed()
	}
	if jams(2 * time.Second) {
		t.Error("it is a jam though no block has met a queue")
	}
	jams(0)
	neighbourLag.Ping = func(*Peer) {}
	if neighbourLag.ObserveQueue(lateBy); jams(jammedQueue) || !jams(2*time.Second) {
		t.Error("the verdict does not follow the answers")
	}
}

func TestNothingStandsInQueuesThatHaveLongBeenEmpty(t *testing.T) {
	clock := envtest.NewClock(time.Hour)
	p := telling(clock, make([]time.Duration, 40)...)[0]
	lag := p.NeighbourLag
	lag.Ping = func(*Peer) {}
	lag.ObserveQueue(maxQueueDelay)
	for _, took := range []time.Duration{p.RTT + maxQueueDelay, p.RTT} {
		for range 4 {
			clock.Run(time.Second)
			lag.ObserveAnswer(p, took)
		}
		if queued := lag.Queued(5); (queued > 0) != (took > p.RTT) || lag.QueueDelay() != maxQueueDelay {
			t.Errorf("with answers after %v, a message may have stood for %v, and the delay is %v", took, queued, lag.QueueDelay())
		}
	}
}
