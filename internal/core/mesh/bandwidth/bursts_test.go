package bandwidth

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAFullDownlinkIsMeasuredOftenOnlyIfAnswersComeFasterThanItsEstimate(t *testing.T) {
	const rate, answer = 2 * wire.Mbit, 16
	for speedup, want := range map[float64]int{1: 2, 4: 16} {
		var b bursts
		trains := 0
		for i := range 2 * calmBytes / fullDatagram {
			asked := time.Hour + uplink.Duration((i-i%answer)*fullDatagram, rate)
			b.add(asked+uplink.Duration(i%answer*fullDatagram, speedup*rate), fullDatagram, rate)
			if (i+1)*fullDatagram%fullBytes == 0 && b.worthATrain() {
				trains++
			}
		}
		if trains != want {
			t.Errorf("%d trains on a link of %v times its estimate, want %d", trains, speedup, want)
		}
	}
}

func TestOnlyLossBelowTheLimitIsPutDownToChance(t *testing.T) {
	const now, limit = time.Hour, 1_000_000
	for offered, want := range map[int]bool{limit / 2: true, 3 * limit / 2: false} {
		g := gauge{found: limit, until: now + time.Minute, usual: 0.17}
		for range mostUnprovoked {
			g.overrun = overrun{sample: sample{load: load{bytes: offered, span: time.Second}, sent: 100, lost: 20}}
			g.putDownToChance(now)
		}
		if lifted := !g.limits(now) && g.chance == g.usual; lifted != want {
			t.Errorf("at %d bytes a second, lifted is %v", offered, lifted)
		}
	}
}
