package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	pollEvery = 100 * time.Millisecond
	// bodyLead is how long before its slot a body is made, so that making it is not timed.
	bodyLead = 200 * time.Millisecond
)

// contender is one side of the comparison.
type contender struct {
	Name     string
	Settings *settings // nil for Larkcast, whose Name is its strategy
}

// node is a running node of either kind. It tells its member of what it saves and delivers.
type node interface {
	ready() bool
	// publish returns nil for a confirmed block, and with an error still names a block that it accepted.
	publish(ctx context.Context, body []byte) (record.Block, error)
	fetch(record.Block) ([]byte, error)
	status() (peers int, counters map[env.Counter]uint64)
	io.Closer
}

// setup is what a node's process is told first.
type setup struct {
	contender
	Scenario  *scenario.Scenario
	Node      int
	Addresses []netip.AddrPort
	Folder    string
}

// member is a node's application, which is the same for every contender.
type member struct {
	setup
	plan *plan.Plan

	mu       sync.Mutex
	clock    *clock.Clock // nil until the run begins
	recorder *record.Recorder
}

// serve is the program of a node's process. Each side speaks JSON in turn: it reads a setup, writes true
// when the node is ready, reads the time at which measuring starts, and writes its record after the
// plan's end. It stops when control ends.
func serve(ctx context.Context, control io.Reader, reports io.Writer) error {
	orders, answers, m := json.NewDecoder(control), json.NewEncoder(reports), new(member)
	err := orders.Decode(&m.setup)
	if err != nil || m.Scenario == nil {
		return errors.Join(errors.New("only the comparison starts this command"), err)
	}
	if m.plan, err = plan.New(m.Scenario); err != nil {
		return err
	}
	m.recorder = record.NewRecorder(m.Node, m.plan.Schedule())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	origins := make(chan time.Time, 1)
	go func() {
		defer stop()
		for origin := (time.Time{}); orders.Decode(&origin) == nil; {
			origins <- origin
		}
	}()
	start := startLarkcast
	if m.Settings != nil {
		start = startGossip
		debug.SetGCPercent(m.Settings.GOGC) // it allocates each message anew, and memory is not what is compared
	}
	n, err := start(ctx, m)
	if err != nil {
		return err
	}
	defer n.Close()
	for !n.ready() && clock.Sleep(ctx, pollEvery) {
	}
	if err := answers.Encode(true); err != nil {
		return err
	}
	select {
	case origin := <-origins:
		m.run(ctx, n, origin)
	case <-ctx.Done():
	}
	m.note(func(r *record.Recorder, _ time.Duration) { err = answers.Encode(&r.Node) })
	<-ctx.Done() // others may still be reading back
	return err
}

func (m *member) self() *plan.Node { return &m.plan.Nodes[m.Node] }

func (m *member) run(ctx context.Context, n node, origin time.Time) {
	m.note(func(r *record.Recorder, now time.Duration) {
		r.Ready(now, true)
		m.clock = clock.New(origin)
	})
	traffic, end := context.WithDeadline(ctx, origin.Add(m.plan.End))
	defer end()
	var calls sync.WaitGroup
	for i, slot := range m.plan.Slots {
		if slot.Producer == m.Node && m.until(traffic, slot.At-bodyLead) {
			calls.Go(func() { m.offer(traffic, n, i) })
		}
	}
	<-traffic.Done()
	calls.Wait()
	m.conclude(n)
}

func (m *member) until(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, at-m.clock.Now())
}

func (m *member) offer(ctx context.Context, n node, slot int) {
	body := m.plan.Slots[slot].Body()
	sent := sha256.Sum256(body)
	if !m.until(ctx, m.plan.Slots[slot].At) {
		return
	}
	m.note(func(r *record.Recorder, now time.Duration) { r.Offered(now, slot, sent) })
	answer, err := n.publish(ctx, body)
	m.note(func(r *record.Recorder, now time.Duration) {
		if err == nil {
			r.Confirmed(now, slot, answer)
			return
		}
		r.Accepted(slot, answer)
		r.Refused(slot, err)
	})
}

// conclude reads back every block that the node said it had saved.
func (m *member) conclude(n node) {
	var (
		at    time.Duration
		saves []record.Save
		held  []record.Block
	)
	m.note(func(r *record.Recorder, now time.Duration) { at, saves = now, slices.Clone(r.Saves) })
	for _, save := range saves {
		if body, err := n.fetch(save.Block); err == nil {
			save.Hash = sha256.Sum256(body)
			held = append(held, save.Block)
		}
	}
	peers, counters := n.status()
	m.note(func(r *record.Recorder, _ time.Duration) {
		r.Holds(at, held)
		r.AddCounters(counters)
		r.Cost.Peers = peers
	})
}

// note runs f on the record, with the plan's time.
func (m *member) note(f func(r *record.Recorder, now time.Duration)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.clock == nil {
		f(m.recorder, -m.plan.Warmup)
	} else {
		f(m.recorder, m.clock.Now())
	}
}

func (m *member) saved(h *block.Header) {
	m.note(func(r *record.Recorder, now time.Duration) { r.Saved(now, h) })
}

func (m *member) delivered(b record.Block, got ident.Hash) {
	m.note(func(r *record.Recorder, now time.Duration) { r.Delivered(now, b, got) })
}

func (m *member) count(name env.Counter) {
	m.note(func(r *record.Recorder, _ time.Duration) { r.AddCounters(map[env.Counter]uint64{name: 1}) })
}

// fail records an error, unless it is nil.
func (m *member) fail(err error) {
	if err != nil {
		m.note(func(r *record.Recorder, now time.Duration) { r.Failed(now, err.Error()) })
	}
}
