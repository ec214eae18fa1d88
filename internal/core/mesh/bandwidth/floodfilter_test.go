package bandwidth

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// receive has bytes come at a rate, after a pause.
func (g *floodFilter) receive(pause time.Duration, bytes int, rate float64) {
	for g.add(g.at+pause, 0, 0); bytes > 0; bytes -= fullDatagram {
		g.add(g.at+uplink.Duration(fullDatagram, rate), fullDatagram, fullDatagram)
	}
}

func (g *floodFilter) barAfter(bytes int) {
	g.receive(3*time.Second, bytes, 1000*wire.Mbit)
	g.sent(g.at + leastBar)
	g.add(g.at+2*leastBar, fullDatagram, fullDatagram)
}

func TestOnlyABarAfterTheLargestBurstSetsALastingLimit(t *testing.T) {
	var g floodFilter
	for i, want := range []time.Duration{briefFilter, briefFilter, longestHold, lastPause, briefFilter} {
		if want == briefFilter {
			g.receive(3*time.Second, 2e6, 1000*wire.Mbit)
		}
		if g.barAfter(1e6); g.until-g.at != want {
			t.Errorf("bar %d sets a limit for %v, not %v", i, g.until-g.at, want)
		}
	}
}

func TestAFiltersLimitMakesRoomForTheLoad(t *testing.T) {
	const load = 20 * wire.Mbit
	var g floodFilter
	g.barAfter(600_000)
	for range 30 {
		rate := min(g.limit(), load)
		g.receive(0, int(rate), rate)
	}
	if g.limit() < 1.5*load {
		t.Errorf("the limit is %.0f Mbit/s", g.limit()/wire.Mbit)
	}
}

func TestOnlyAFirstBarLeavesRoomForABacklog(t *testing.T) {
	const backlog = 60_000_000
	var g floodFilter
	for bar, room := range []bool{true, false} {
		g.barAfter(1e6)
		if g.allowFor(backlog << (2 * bar)); (uplink.Duration(backlog<<(2*bar), g.limit()) <= backlogTime) != room {
			t.Errorf("after bar %d the limit is %.0f Mbit/s", bar, g.limit()/wire.Mbit)
		}
	}
}

func TestOnlyBarsInARowAfterSmallBurstsSetALimit(t *testing.T) {
	var g floodFilter
	for range 3 {
		g.receive(longestBar, fullDatagram, wire.Mbit)
		if g.barAfter(300_000); g.until > 0 {
			t.Fatal("one outage after a small block has set a limit")
		}
	}
	if g.barAfter(300_000); g.until == 0 {
		t.Error("two bars in a row have set none")
	}
}

func TestTheSilenceOfALoneContactIsNoFilter(t *testing.T) {
	for _, contacts := range []int{1, 2} {
		r := newRig(1, 0, pipe{mbit: 1000, queue: 2 << 20})
		r.contacts = r.contacts[:contacts]
		r.floodFilter.receive(time.Second, 1e6, 1000*wire.Mbit)
		r.floodFilter.sent(r.floodFilter.at + leastBar)
		if r.heedFilter(r.floodFilter.at+2*leastBar, wire.TypeShred, fullDatagram); r.Congestion().Filtered != (contacts > 1) {
			t.Errorf("with %d contacts: %+v", contacts, r.Congestion())
		}
	}
}
