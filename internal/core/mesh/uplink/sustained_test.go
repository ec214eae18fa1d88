package uplink_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// drain sends a second's worth of the link, on a host that is ready for each next turn only after a time.
func (l *link) drain(turn time.Duration) {
	for range 1000 {
		l.Send(l.to, wire.Live, full)
	}
	for next := l.Pump(); l.Backlog(wire.Live) > 0; next = l.Pump() {
		l.Env.NewTimer(func() {}).Reset(next - l.Env.Now())
		l.Env.SetClock(max(next, l.Env.Now()+turn), time.Time{})
		l.Env.FireTimers()
	}
}

func TestTheSustainedRateIsWhatTheHostSendsWhileDataWaits(t *testing.T) {
	l := newLink()
	if l.drain(0); l.Sustained() != rate {
		t.Errorf("a punctual host sustains %.0f", l.Sustained())
	}

	l = newLink()
	l.drain(40 * time.Millisecond)
	if sent, got := rate/l.Env.Now().Seconds(), l.Sustained(); sent > rate/2 || got < sent*0.9 || got > sent*1.2 {
		t.Errorf("a host that sent %.0f bytes a second sustains %.0f", sent, got)
	}
	if l.Env.SetClock(l.Env.Now()+3*time.Minute, time.Time{}); l.Sustained() < 0.95*rate {
		t.Errorf("minutes later it still sustains only %.0f", l.Sustained())
	}
}

func TestALoneStallHardlyLowersTheSustainedRate(t *testing.T) {
	l := newLink()
	for range 200 {
		l.Send(l.to, wire.Live, full)
	}
	l.runUntil(100 * time.Millisecond)
	l.Env.SetClock(2*time.Second, time.Time{})
	if l.runUntil(3 * time.Second); l.Sustained() < 0.9*rate {
		t.Errorf("it sustains %.0f", l.Sustained())
	}
}
