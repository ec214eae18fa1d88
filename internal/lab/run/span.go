package run

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// offsetEvery is how often the nodes are told a new offset of the clock.
const offsetEvery = 500 * time.Millisecond

// enter makes this machine part of a run on several, whether it comes in time, late, or back from a
// crash. It gives each member its way to arrive, and returns the time from which traffic is its to send.
func (l *Lab) enter(ctx context.Context, abort func(error)) (from time.Duration, err error) {
	last, err := l.readCheckpoint()
	crashed := err == nil
	if !crashed && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if crashed {
		l.clock.SetOffset(last.Offset)
	}
	switch from = l.Now(); {
	case from < -l.plan.Warmup:
		for _, m := range l.members {
			m.arrive = m.arriveInTime
		}
		l.tasks.Go(func() { l.countUnready(ctx) })
	case crashed:
		l.say("resuming after a crash; the record is whole up to %.1f s", last.At.Seconds())
		l.restore(last, from)
	case from >= l.plan.End:
		return 0, fmt.Errorf("by this machine's clock the run ended %v ago: choose a later --start", (from - l.plan.End).Round(time.Second))
	default:
		l.say("the warm-up began %v ago; this machine's nodes count as dead until now", (from + l.plan.Warmup).Round(time.Second))
		l.restore(l.blankCheckpoint(), from)
	}
	l.tasks.Go(func() { l.sync.Run(ctx) })
	l.tasks.Go(func() { l.passOnOffset(ctx) })
	l.tasks.Go(func() {
		if err := l.keepCheckpoints(ctx); err != nil {
			abort(err)
		}
	})
	if period := l.options.Span.KeepWarm; period > 0 {
		l.tasks.Go(func() { l.sync.KeepWarm(ctx, period) })
	}
	return from, nil
}

// countUnready notes the nodes that the warm-up did not wait for, as it would on one machine.
func (l *Lab) countUnready(ctx context.Context) {
	l.until(ctx, -l.plan.Warmup)
	unready := 0
	for _, m := range l.members {
		_, ready := m.awake()
		unready += count(!ready && !m.node.Joiner)
	}
	l.load.mu.Lock()
	defer l.load.mu.Unlock()
	l.load.Unready = unready
}

func (l *Lab) passOnOffset(ctx context.Context) {
	for told := l.clock.Offset(); clock.Sleep(ctx, offsetEvery); {
		if offset := l.clock.Offset(); offset != told {
			told = offset
			l.tellAll()
		}
	}
}

// arriveInTime starts a bootstrap node at once, so that it is up before any other, and the rest at their turn.
func (m *member) arriveInTime(ctx context.Context) error {
	if m.node.Joiner || !m.node.Bootstrap && !m.lab.until(ctx, m.lab.planTime(m.joinsAt())) {
		return nil
	}
	return m.boot(ctx)
}

// restore takes up the record from a checkpoint. The nodes count as dead from then until now.
func (l *Lab) restore(c *checkpoint, now time.Duration) {
	c.crash(now)
	l.load.metered = c.Metered
	for i, m := range l.members {
		kept := c.Members[i]
		m.recorder.Node, m.cursor, m.done = *kept.Node, kept.Cursor, kept.Done
		found := scenario.Keep
		if c.At == -plan.Forever {
			found = scenario.Empty
		}
		m.arrive = func(ctx context.Context) error { return m.arriveLate(ctx, now, found) }
	}
}

// arriveLate does at once the sum of the actions that the node has missed.
func (m *member) arriveLate(ctx context.Context, now time.Duration, found scenario.Disk) error {
	up, paused, done := !m.node.Joiner, false, 0
	last := plan.Action{Node: m.index, Do: plan.Set}
	for i := range m.actions {
		a := &m.actions[i]
		if a.Disk == scenario.Old && now > -snapshotLead {
			a.Disk = scenario.Empty // the copy was never made, or never synced
		}
		if a.At > now {
			continue
		}
		switch a.Do {
		case plan.Start, plan.Kill:
			up, paused = a.Do == plan.Start, false
		case plan.Pause, plan.Resume:
			paused = a.Do == plan.Pause
		}
		if i >= m.done && a.Disk == scenario.Empty {
			found = scenario.Empty
		}
		last.State, done = a.State, i+1
	}
	m.note(func(*record.Recorder, time.Duration) { m.done = done })
	if now >= m.lab.plan.End {
		return nil
	}
	if up {
		last.Do, last.Disk = plan.Start, found
	}
	if err := m.do(ctx, last); err != nil || !paused {
		return err
	}
	last.Do, last.Disk = plan.Pause, ""
	return m.do(ctx, last)
}
