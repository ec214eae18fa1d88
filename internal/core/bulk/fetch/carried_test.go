package fetch

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// line is a downlink on which the pull asks for all that its rate allows. Rates are in Mbit/s.
type line struct {
	carried
	mbit, estimate float64
	policed        bool // it drops an excess, which else makes answers wait
	now            env.Time
	received       int
}

// pull returns the least and the greatest pace during some time.
func (l *line) pull(d time.Duration) (least, most float64) {
	least = 1e9
	for range d / carriedSpan {
		pace := l.correct(l.now, l.estimate*wire.Mbit) / wire.Mbit
		came := min(pace, l.mbit)
		least, most = min(least, pace), max(most, pace)
		switch {
		case l.policed:
			l.span.lost(int(1000*(1-came/pace)), 1000)
		case pace > 1.03*l.mbit:
			l.span.timed(50 * time.Millisecond)
		default:
			l.span.timed(0)
			l.span.timed(200 * time.Millisecond) // one peer has a queue of its own
		}
		l.now, l.received = l.now+carriedSpan, l.received+int(came*wire.Mbit*carriedSpan.Seconds())
		l.count(l.now, l.received, l.estimate*wire.Mbit)
	}
	return least, most
}

func TestArrivalsCorrectTheEstimateBothWays(t *testing.T) {
	for _, l := range []line{{mbit: 50, estimate: 100}, {mbit: 1000, estimate: 300}, {mbit: 1000, estimate: 300, policed: true}} {
		l.pull(2 * time.Second)
		if least, most := l.pull(30 * time.Second); least < 0.95*l.mbit || most > 1.1*l.mbit {
			t.Errorf("%v Mbit/s, estimated as %v: the pace is %.0f to %.0f", l.mbit, l.estimate, least, most)
		}
	}
}

func TestEarlierArrivalsHideNeitherAFallNorARecovery(t *testing.T) {
	for _, policed := range []bool{false, true} {
		l := line{policed: policed}
		for _, mbit := range []float64{300, 3, 300} {
			l.mbit, l.estimate = mbit, mbit
			l.pull(2 * time.Second)
			if least, most := l.pull(5 * time.Second); least < 0.95*mbit || most > 1.1*mbit {
				t.Errorf("%v Mbit/s, policed: %v: the pace is %.0f to %.0f", mbit, policed, least, most)
			}
		}
	}
}

func TestSlowPeersAreNotTakenForAFullLink(t *testing.T) {
	l := line{mbit: 20, estimate: 100}
	if least, _ := l.pull(5 * time.Second); least < 100 || l.full(l.now) {
		t.Errorf("the pace fell to %.0f Mbit/s", least)
	}
}
