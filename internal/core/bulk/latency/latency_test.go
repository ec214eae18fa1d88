package latency

import (
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAPathFindsQueuesAndIgnoresRestarts(t *testing.T) {
	base := uint32(math.MaxUint32 - 10) // so that the offsets wrap around
	p := newPath(0, base+5)
	for _, step := range []struct {
		name   string
		at     time.Duration
		offset uint32
		want   time.Duration
	}{
		{"an emptier path", time.Second, 0, 0},
		{"a queue", 10 * time.Second, 3000, 3 * time.Second},
		{"the queue in the next window", 70 * time.Second, 3000, 3 * time.Second},
		{"a delay that has lasted two windows", 140 * time.Second, 3000, 0},
		{"a restart of the peer", 141 * time.Second, 900_000, 0},
		{"a queue after it", 142 * time.Second, 900_200, 200 * time.Millisecond},
		{"drift over a long silence", time.Hour, 900_700, 0},
	} {
		got := p.queued(step.at, base+step.offset)
		if got != step.want {
			t.Errorf("%s: queued for %v, want %v", step.name, got, step.want)
		}
	}
}

func TestOnePeerHasOneVoteHoweverOftenItSpeaks(t *testing.T) {
	for _, falseAge := range []uint32{0, 3_600_000, wire.NoAge - 1, wire.NoAge} {
		const now = time.Minute
		m := NewMeter(env.New([32]byte{}, now, time.Time{}, nil, nil))
		trace, liar := &Trace{Heard: now}, new(peer.Peer)
		for range 2 * maxReports {
			m.Hear(liar, wire.Stamp{AgeMs: falseAge}, 0, trace)
		}
		for range 2 {
			m.Hear(&peer.Peer{RTT: 200 * time.Millisecond}, wire.Stamp{AgeMs: 900}, 2*time.Second, trace)
		}
		published := trace.Estimate(-env.Never).At
		if now-published != 3*time.Second {
			t.Errorf("beside a claim of %d ms the block is %v old, want 3 s", falseAge, now-published)
		}
	}
}

func TestOnlyACorroboratedPredecessorBoundsAnAge(t *testing.T) {
	const now = time.Hour
	for witnesses, want := range map[int]time.Duration{outvoting - 1: time.Minute, outvoting: 0} {
		m := NewMeter(env.New([32]byte{}, now, time.Time{}, nil, nil))
		before := &block.Header{Seq: 1}
		m.Remember(before, Estimate{At: now - 3*time.Second, Witnesses: witnesses})
		trace := &Trace{Heard: now}
		m.Hear(new(peer.Peer), wire.Stamp{AgeMs: 60_000}, 0, trace)
		age := now - trace.Estimate(m.Earliest(&block.Header{Parent: before.Lineage()})).At
		if age != want {
			t.Errorf("after a block with %d witnesses the age is %v, want %v", witnesses, age, want)
		}
	}
}

func TestATraceKeepsBoundedReports(t *testing.T) {
	var trace Trace
	for i := range 10 * maxReports {
		trace.add(report{new(peer.Peer), env.Time(i)})
	}
	if len(trace.reports) != maxReports {
		t.Errorf("it has %d reports", len(trace.reports))
	}
}

// underQuota returns a meter whose node has run for 10 ms in each 100, for some seconds, with datagrams always waiting.
func underQuota(seconds int) *Meter {
	e := env.New([32]byte{}, 0, time.Time{}, nil, nil)
	m := NewMeter(e)
	for range 10 * seconds {
		e.After(10*time.Millisecond, func() {})
		e.SetClock(e.Now()+100*time.Millisecond, time.Time{})
		m.Waited(90 * time.Millisecond)
		e.FireTimers()
	}
	return m
}

func TestTimeSpentWaitingForAProcessorIsPutDownToIt(t *testing.T) {
	const now = 10 * time.Second
	for name, trace := range map[string]Trace{
		"a slow transfer": {Heard: now - 2*time.Second, whole: now},
		"a slow save":     {Heard: now - 2*time.Second, whole: now - 2*time.Second},
	} {
		timing := underQuota(10).Time(nil, ViaPush, &trace, Estimate{At: trace.Heard}, false)
		if timing.Cause() != CPU {
			t.Errorf("%s under a quota was put down to %v", name, timing.Cause())
		}
	}
	// A node that lagged a moment ago, and then waited for nothing but its disk.
	m := underQuota(10)
	m.env.SetClock(now+2*time.Second, time.Time{})
	timing := m.Time(nil, ViaPush, &Trace{Heard: now, whole: now}, Estimate{At: now}, false)
	if timing.Cause() != Disk {
		t.Errorf("a slow disk was put down to %v", timing.Cause())
	}
}
