package run

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/service/daemon"
)

const (
	// readyPatience is how long the nodes on one machine get to become ready after the last has started.
	readyPatience = time.Minute
	// leadIn lets the first slot be prepared once all nodes are ready.
	leadIn = 2 * bodyLead
	// lastCallPatience bounds each of the calls to a node at the end of a run.
	lastCallPatience = 2 * time.Minute
	// stampLag is the time between an event and its stamp on a machine that is not overloaded.
	stampLag = 50 * time.Millisecond
)

// errStopped is the cause with which a run's tasks are ended when it is over.
var errStopped = errors.New("the run is over")

// Run carries out the plan and returns this machine's part of the record.
func (l *Lab) Run(ctx context.Context) (*record.Record, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(errStopped)
	l.tasks.Go(func() { l.showProgress(ctx) })
	daemon.RelaxTimers()
	threads := newThreads(runtime.NumCPU(), len(l.members))
	runtime.GOMAXPROCS(threads.count)
	from := -plan.Forever
	if l.options.Span == nil {
		if err := l.form(ctx); err != nil {
			return nil, err
		}
		l.origin.Store(int64(l.clock.Now() + leadIn + l.plan.Warmup))
	} else {
		var err error
		if from, err = l.enter(ctx, abort); err != nil {
			return nil, err
		}
	}

	l.tasks.Go(func() { threads.keepUp(ctx) })
	traffic, endTraffic := context.WithCancel(ctx)
	defer endTraffic()
	var busy sync.WaitGroup
	busy.Go(func() {
		if err := l.fillPools(traffic); err != nil {
			abort(err)
		}
	})
	for _, m := range l.members {
		busy.Go(func() {
			if err := m.live(ctx); err != nil {
				abort(err)
			}
		})
		busy.Go(func() { m.produce(traffic, from) })
		busy.Go(func() { m.vote(traffic, from) })
	}
	if l.until(ctx, 0) {
		l.setMeasuring(true)
		busy.Go(func() { l.sampleUse(traffic) })
		l.measureLoad(ctx)
		l.setMeasuring(false)
	}
	endTraffic()
	busy.Wait()
	l.conclude(ctx)
	if err := context.Cause(ctx); err != nil {
		return nil, fmt.Errorf("the run was stopped: %w", err)
	}
	abort(errStopped)
	l.each(func(m *member) { m.stop() })
	l.tasks.Wait()
	whole := l.record(l.load.read())
	for _, m := range l.members {
		whole.Nodes = append(whole.Nodes, &m.recorder.Node)
	}
	return whole, nil
}

// form starts the first nodes on a single machine, and waits until they are ready.
func (l *Lab) form(ctx context.Context) error {
	l.each(func(m *member) {
		if !m.node.Joiner && clock.Sleep(ctx, m.joinsAt()) {
			if err := m.boot(ctx); err != nil {
				m.fail(err)
			}
		}
	})
	for deadline := time.Now().Add(readyPatience); ; {
		var waiting []*member
		for _, m := range l.members {
			m.mu.Lock()
			failed, ready := m.failed, m.ready
			m.mu.Unlock()
			if failed != nil {
				return fmt.Errorf("node %d: %w", m.index, failed)
			} else if !ready && !m.node.Joiner {
				waiting = append(waiting, m)
			}
		}
		if len(waiting) == 0 || time.Now().After(deadline) {
			for _, m := range waiting {
				m.fail(fmt.Errorf("not ready %v after it started", readyPatience))
			}
			return nil
		}
		if !clock.Sleep(ctx, retryEvery) {
			return context.Cause(ctx)
		}
	}
}

// joinsAt returns how long after the joins begin the node first starts.
func (m *member) joinsAt() time.Duration {
	if m.node.Bootstrap {
		return 0
	}
	return m.lab.options.Join / time.Duration(len(m.lab.plan.Nodes)) * time.Duration(m.index+1)
}

// boot is the first start of a node that the plan counts as up from the beginning.
func (m *member) boot(ctx context.Context) error {
	if err := m.disk.prepare(scenario.Keep); err != nil {
		return err
	}
	return m.start(ctx)
}

// live does all that is still to be done to the node.
func (m *member) live(ctx context.Context) error {
	if m.arrive != nil {
		if err := m.arrive(ctx); err != nil {
			return err
		}
	}
	return m.perform(ctx)
}

func (l *Lab) setMeasuring(on bool) {
	l.measuring.Store(on)
	l.tellAll()
}

func (l *Lab) tellAll() {
	for _, m := range l.members {
		m.tell()
	}
}

// conclude asks every running node for its last counters and its blocks. Reading them all back is
// heavy, so it waits until the other machines have surely stopped measuring.
func (l *Lab) conclude(ctx context.Context) {
	if l.options.Span != nil {
		clock.Sleep(ctx, time.Second)
	}
	turns := make(chan struct{}, runtime.NumCPU())
	l.each(func(m *member) {
		turns <- struct{}{}
		defer func() { <-turns }()
		p, _ := m.awake()
		if p == nil {
			return
		}
		hung := time.AfterFunc(lastCallPatience, func() {
			m.fail(fmt.Errorf("no answer for %v at the end of the run", lastCallPatience))
			m.stop()
		})
		defer hung.Stop()
		if status, err := m.lastPoll(p); err == nil {
			m.takeInventory(p, l.Now(), status.Heads)
		}
	})
	clock.Sleep(ctx, usageEvery) // for each child's last measured report
}

// record returns this machine's record without its nodes.
func (l *Lab) record(m metered) *record.Record {
	r := &record.Record{
		Mode: record.Real, Strategy: "striped", Scenario: l.options.Scenario,
		Tolerance: stampLag + min(m.Stall, maxStall), StatusLag: statusEvery + retryEvery, Hosts: []record.Host{l.host(m)},
		Machines: len(l.layout.Hosts), Origin: l.zero.Add(time.Duration(l.origin.Load())).UTC(),
	}
	if l.options.Classic {
		r.Strategy = "classic"
	}
	return r
}

// Up starts the nodes, calls ready once they are, and keeps them running until ctx ends. It sends no
// traffic and does none of the plan's events.
func (l *Lab) Up(ctx context.Context, ready func()) error {
	l.idle = true
	if err := l.form(ctx); err != nil {
		return err
	}
	for ready(); clock.Sleep(ctx, time.Second); {
		for _, m := range l.members {
			m.mu.Lock()
			failed := m.failed
			m.failed = nil
			m.mu.Unlock()
			if failed != nil {
				l.say("node %d: %v", m.index, failed)
			}
		}
	}
	return nil
}
