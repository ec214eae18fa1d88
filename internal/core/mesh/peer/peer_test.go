package peer

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTimeoutCoversJitterAndNotMore(t *testing.T) {
	var steady, jittery Peer
	for i := range 100 {
		steady.ObserveRTT(100 * ms)
		sample := 100*ms + time.Duration(i*37%200)*ms
		if i > 10 && sample > jittery.Timeout() {
			t.Errorf("sample %d of %v came after the timeout of %v", i, sample, jittery.Timeout())
		}
		jittery.ObserveRTT(sample)
	}
	if got := steady.Timeout(); got != 100*ms+granularity {
		t.Errorf("the timeout of a steady 100 ms is %v", got)
	}
	if jittery.RTT > 130*ms {
		t.Errorf("jitter moved a peer 100 ms away to %v", jittery.RTT)
	}
}

func TestScoreFallsFastAndComesBackSlowly(t *testing.T) {
	var p Peer
	p.Blame(time.Minute)
	for range 1000 {
		p.Credit(time.Minute + 500*ms)
	}
	if got := p.Score(time.Minute + 500*ms); got > 0.3 {
		t.Errorf("a burst of credits raised the score to %.2f", got)
	}
	if got := p.Score(time.Minute + 5*forgiveness); got < 0.95 {
		t.Errorf("ten minutes later the score is %.2f", got)
	}
	for i := range 4 {
		p.Credit(time.Minute + time.Duration(i+1)*creditGap)
	}
	if got := p.Score(time.Minute + 4*creditGap); got < 0.95 {
		t.Errorf("after four seconds of work the score is %.2f", got)
	}
}

func TestAForgerCostsOneVerificationForEachRefill(t *testing.T) {
	var p Peer
	verified := 0
	for now := time.Hour; now < time.Hour+time.Minute; now += ms {
		if !p.Banned(now) {
			verified++
			p.Forged(now)
		}
	}
	if most := forgeryTokens + int(time.Minute/forgeryRefill); verified > most || verified < most-1 {
		t.Errorf("%d forgeries were verified in a minute, want %d", verified, most)
	}
	if p.Banned(time.Hour + time.Minute + forgeryRefill) {
		t.Error("the ban outlasts a refill")
	}
}

func TestALoadThatLastsLeavesTheLeastRoundTrip(t *testing.T) {
	p := &Peer{RTT: time.Millisecond}
	for range 1000 {
		p.ObserveRTT(50 * time.Millisecond)
	}
	if p.LeastRTT() != time.Millisecond {
		t.Errorf("the least round trip is %v", p.LeastRTT())
	}
}
