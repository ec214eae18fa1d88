package overlay

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

func TestTCPIsPreferredForLongOnlyIfItHelpsAgain(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		behind      func(now time.Duration, onTCP bool) bool
		least, most time.Duration // on TCP, in a day
		trials      uint64        // at most
	}{
		"congestion for 25 s in each hour": {func(now time.Duration, _ bool) bool { return now%time.Hour < 25*time.Second }, 0, 24 * time.Minute, 24},
		"policed UDP":                      {func(_ time.Duration, onTCP bool) bool { return !onTCP }, day - 5*time.Minute, day, 12},
		"a slow link":                      {func(time.Duration, bool) bool { return true }, 0, 5 * time.Minute, 12},
	} {
		var (
			s      starvation
			lacked uint64
			onTCP  time.Duration
		)
		s.arrears = func() uint64 { return lacked }
		e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.DiscardHandler), nil)
		for now := time.Duration(0); now < day; now += time.Second {
			if lacked++; !c.behind(now, s.prefer) {
				lacked = 0
			}
			e.SetClock(now, time.Time{})
			if s.revise(e, s.starves(e), s.prefer); s.prefer {
				onTCP += time.Second
			}
		}
		if trials := e.Counts()["tcp_trials"]; onTCP < c.least || onTCP > c.most || trials > c.trials {
			t.Errorf("%s: %v on TCP, in %d trials", name, onTCP, trials)
		}
	}
}
