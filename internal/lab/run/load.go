package run

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	ps "github.com/shirou/gopsutil/v4/process"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/service/daemon"
)

// Beyond these a host is named as a limit. Each is about where it begins to show in a block's latency.
const (
	lateLimit    check.Seconds = 0.020 // at p99
	overdueLimit               = 0.01
	lostLimit                  = 0.001
	syncLimit    check.Seconds = 0.050 // at p99
	busyLimit                  = 0.85  // at p95
)

// useEvery is short beside the time that a block takes.
const useEvery = 100 * time.Millisecond

// maxStall bounds what a stalled host adds to the checker's tolerance, so that it excuses no real delay.
const maxStall = 500 * time.Millisecond

// loadMeter gathers how well this machine keeps up.
type loadMeter struct {
	mu sync.Mutex
	metered
	childCPU time.Duration
}

// metered is the part of a loadMeter that outlives a crash.
type metered struct {
	Load    record.Load
	Stall   time.Duration // the longest that a process was seen to lag
	Unseen  []record.Span
	Unready int // nodes, at the start of the warm-up
}

func (m *loadMeter) add(u *usage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Load.Add(&record.Load{
		Lateness: u.Shaper.Lateness, Overdue: u.Shaper.Overdue, Received: u.Shaper.Received, Lost: u.Shaper.Lost, Syncs: u.Syncs,
	})
	m.childCPU += u.CPU
}

func (m *loadMeter) stalled(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Stall = max(m.Stall, d)
}

// read returns a copy.
func (m *loadMeter) read() metered {
	m.mu.Lock()
	defer m.mu.Unlock()
	copied := metered{Stall: m.Stall, Unready: m.Unready, Unseen: slices.Clone(m.Unseen)}
	copied.Load.Add(&m.Load)
	return copied
}

// measureLoad samples memory and processors every second until the end of the plan.
func (l *Lab) measureLoad(ctx context.Context) {
	_, _ = cpu.Percent(0, false) // later calls measure from here
	then, used := time.Now(), daemon.CPUTime()
	defer func(began time.Time, before time.Duration) {
		l.say("the lab's own process used %.1f%% of a core while it measured", 100*float64(daemon.CPUTime()-before)/float64(time.Since(began)))
	}(then, used)
	for l.Now() < l.plan.End {
		due := min(l.Now()+time.Second, l.plan.End)
		if !l.until(ctx, due) {
			return
		}
		l.load.stalled(l.Now() - due)
		// The machine's own figure includes other programs; the lab's sees a limit on its processors.
		machine, _ := cpu.Percent(0, false) // empty where the system does not tell
		l.load.mu.Lock()
		now, usedNow := time.Now(), daemon.CPUTime()+l.load.childCPU
		busy := float64(usedNow-used) / float64(now.Sub(then)) / float64(runtime.NumCPU())
		if len(machine) == 1 {
			busy = max(busy, machine[0]/100)
		}
		l.load.Load.Busy = append(l.load.Load.Busy, float32(min(1, busy)))
		l.load.mu.Unlock()
		then, used = now, usedNow
		for _, m := range l.members {
			m.weigh()
		}
	}
}

// sampleUse records what the machine's processors do, until ctx ends. It records nothing where the system does not tell.
func (l *Lab) sampleUse(ctx context.Context) {
	first, _ := cpu.Times(false)
	for len(first) == 1 && clock.Sleep(ctx, useEvery) {
		times, _ := cpu.Times(false)
		if len(times) != 1 {
			return
		}
		a, b := first[0], times[0]
		ms := func(seconds float64) int32 { return int32(math.Round(seconds * 1000)) }
		use := record.Use{
			At: l.Now(), User: ms(b.User + b.Nice - a.User - a.Nice), Kernel: ms(b.System + b.Irq + b.Softirq - a.System - a.Irq - a.Softirq),
			Stolen: ms(b.Steal - a.Steal), Disk: ms(b.Iowait - a.Iowait), Idle: ms(b.Idle - a.Idle),
		}
		l.load.mu.Lock()
		l.load.Load.Uses = append(l.load.Load.Uses, use)
		l.load.mu.Unlock()
	}
}

// weigh keeps the greatest resident size. The kernel's own peak will not do: a child inherits its parent's.
func (m *member) weigh() {
	p, _ := m.awake()
	if p == nil {
		return
	}
	if memory, err := (&ps.Process{Pid: int32(p.cmd.Process.Pid)}).MemoryInfo(); err == nil {
		m.during(p, func(r *record.Recorder, _ time.Duration) { r.Cost.Memory = max(r.Cost.Memory, int64(memory.RSS)) })
	}
}

// host describes this machine.
func (l *Lab) host(m metered) record.Host {
	estimate := l.sync.Estimate()
	name := l.layout.Hosts[l.layout.Self].String()
	if own, err := os.Hostname(); err == nil && l.options.Span == nil {
		name = own
	}
	found := limits(check.SummarizeLoad(&m.Load))
	if m.Unready > 0 {
		found = append(found, fmt.Sprintf("%d of its nodes had not finished joining when the warm-up began (see --settle)", m.Unready))
	}
	return record.Host{
		Index: l.layout.Self, Name: name, ClockOffset: -estimate.Offset, ClockError: estimate.Error, ClockRoot: estimate.Root,
		Load: m.Load, Limits: found, Unseen: m.Unseen,
	}
}

func limits(l check.HostLoad) (found []string) {
	note := func(exceeded bool, format string, figure float64) {
		if exceeded {
			found = append(found, fmt.Sprintf(format, figure))
		}
	}
	note(l.BusyP95 > busyLimit, "its processors were %.0f%% busy at p95", float64(l.BusyP95)*100)
	note(l.LateP99 > lateLimit, "the shaper was %.0f ms late at p99", float64(l.LateP99)*1000)
	note(l.Overdue > overdueLimit, "%.1f%% of datagrams took longer in transit than their modelled delay", l.Overdue*100)
	note(l.Lost > lostLimit, "%.2f%% of the real packets to it were lost on the way or in a socket's buffer", l.Lost*100)
	note(l.SyncP99 > syncLimit, "its disk took %.0f ms to sync at p99", float64(l.SyncP99)*1000)
	return found
}
