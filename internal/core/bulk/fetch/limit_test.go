package fetch

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// rounds feeds a limit with rounds of 200 ms, each of whose requests were sent after the last.
type rounds struct {
	limit
	now      env.Time
	received int
}

func newRounds(mbit float64) *rounds {
	r := &rounds{limit: limit{rate: mbit * wire.Mbit}, now: time.Hour}
	r.restart(r.now, 0)
	return r
}

// pass has a round in which the answers of the given peers wait, and returns the rate after it in Mbit/s.
func (r *rounds) pass(mbit float64, lostPercent int, waiting ...*source) float64 {
	sent := r.now
	r.now, r.received = r.now+200*time.Millisecond, r.received+int(mbit*wire.Mbit/5)
	if len(waiting) == 0 {
		r.timed(r.now, new(source), 0, r.rate)
	}
	for _, s := range waiting {
		r.timed(r.now, s, 300*time.Millisecond, r.rate)
	}
	r.settled(r.now, sent, 100, lostPercent, r.received, r.rate)
	return r.rate / wire.Mbit
}

func TestALinkThatHasFallenIsNotJudgedByEarlierPushes(t *testing.T) {
	r := newRounds(1000)
	r.pass(800, 0)
	f := &Fetcher{Config: Config{Received: func() int { return r.received }}, limit: r.limit}
	f.link.asked = r.now
	r.now += 3 * time.Second
	f.spend(r.now, time.Millisecond)
	r.limit = f.limit
	if mbit := r.pass(2.5, 80); r.now >= r.until || mbit > 3 {
		t.Errorf("the pace is held to %.1f Mbit/s", mbit)
	}
}

func TestAPeerThatDiesInMidAnswerDoesNotSlowTheLink(t *testing.T) {
	r := newRounds(100)
	r.pass(60, 0)
	if mbit := r.pass(0.1, 98); mbit < 50 {
		t.Errorf("the pace fell to %.1f Mbit/s", mbit)
	}
}

func TestOnlyAQueueThatSeveralPeersShareHoldsThePaceToTheArrivals(t *testing.T) {
	a, b := new(source), new(source)
	for want, waiting := range map[float64][]*source{55: {a}, 50: {a, b}} {
		r := newRounds(55)
		for range 20 {
			r.pass(50, 0, waiting...)
		}
		if mbit := r.rate / wire.Mbit; mbit < want-1 || mbit > want+1 {
			t.Errorf("with %d peers the pace is %.1f Mbit/s", len(waiting), mbit)
		}
	}
}

func TestALinkThatRecoversIsFilledWithinTwoSecondsDespiteRandomLoss(t *testing.T) {
	r := newRounds(300)
	mbit := r.pass(2.5, 90)
	for range 10 {
		mbit = r.pass(0.8*min(mbit, 300), 20)
	}
	if mbit < 300 {
		t.Errorf("the pace is %.1f Mbit/s", mbit)
	}
}
