package overlay

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

const wholeDay = 24 * time.Hour

// wantOnTCP plays a day in which a node lacks one more block in each second of trouble, and none once that has ended.
func wantOnTCP(t *testing.T, least, most time.Duration, trouble func(now time.Duration, onTCP bool) bool) {
	t.Helper()
	var (
		lacked uint64
		onTCP  time.Duration
	)
	s := starvation{arrears: func() uint64 { return lacked }}
	e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.DiscardHandler), nil)
	for now := time.Duration(0); now < wholeDay; now += time.Second {
		if lacked++; !trouble(now, s.prefer) {
			lacked = 0
		}
		e.SetClock(now, time.Time{})
		if s.revise(e, s.starves(e), s.prefer); s.prefer {
			onTCP += time.Second
		}
	}
	if onTCP < least || onTCP > most {
		t.Errorf("it was on TCP for %v, in %d trials", onTCP, e.Counts()["tcp_trials"])
	}
}

// hourly is trouble on both transports.
func hourly(span time.Duration) func(time.Duration, bool) bool {
	return func(now time.Duration, _ bool) bool { return now%time.Hour < span }
}

func TestTCPIsPreferredOnlyWhileItHelps(t *testing.T) {
	wantOnTCP(t, 0, 24*time.Minute, hourly(25*time.Second))
	wantOnTCP(t, 0, 5*time.Minute, hourly(time.Hour))
	wantOnTCP(t, wholeDay-5*time.Minute, wholeDay, func(_ time.Duration, onTCP bool) bool { return !onTCP })
}

func TestCongestionThatEndsAsATrialBeginsIsNotTCPsDoing(t *testing.T) {
	knownbug.Expect(t, "it was on TCP for 4h0m")
	wantOnTCP(t, 0, 24*time.Minute, hourly(18*time.Second))
}
