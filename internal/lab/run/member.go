package run

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const (
	// thaw is how long a node that was paused gets to read what piled up, before it speaks for its host again.
	thaw = time.Second
	// snapshotLead takes an old disk's copy just before the first measured block.
	snapshotLead = stampLag
)

// member is one node and its application, over all the node's lives.
type member struct {
	lab     *Lab
	index   int
	node    *plan.Node
	disk    disk
	actions []plan.Action
	// arrive is the node's first start in a run on several machines.
	arrive func(context.Context) error

	// casting is held during a call that casts votes, so that no pause delays their signing.
	casting sync.Mutex

	mu       sync.Mutex
	recorder *record.Recorder
	cursor   larkcast.Cursor
	done     int      // how many of actions
	process  *process // nil while the node is down
	state    plan.State
	paused   bool
	thawed   time.Duration // on the lab's clock: when the last pause no longer shows
	ready    bool
	// failed is the first thing that went wrong by itself.
	failed error
}

func newMember(l *Lab, index int) *member {
	node := &l.plan.Nodes[index]
	m := &member{
		lab: l, index: index, node: node, disk: disk{l.Folder(index), node.Private},
		recorder: record.NewRecorder(index, l.schedule), thawed: -plan.Forever,
	}
	if node.Validator {
		m.recorder.PlayRounds(func(payload []byte) { go m.castInRound(payload) })
	}
	return m
}

// note runs f on the record, with the plan's time.
func (m *member) note(f func(r *record.Recorder, now time.Duration)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(m.recorder, m.lab.Now())
}

// fail records a failure that no event explains.
func (m *member) fail(err error) {
	m.note(func(r *record.Recorder, now time.Duration) {
		r.Failed(now, err.Error())
		if m.failed == nil {
			m.failed = err
		}
	})
}

// awake returns the node's process if it is up and not paused, and whether the node was last seen ready.
func (m *member) awake() (p *process, ready bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.paused || m.process == nil || m.process.ctx.Err() != nil {
		return nil, false
	}
	return m.process, m.ready
}

// acted returns how many actions the record has.
func (m *member) acted() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.recorder.History)
}

// perform carries out the node's actions at their times. An error means that the lab could not.
func (m *member) perform(ctx context.Context) error {
	if m.needsSnapshot() && m.lab.Now() < 0 && m.lab.until(ctx, -snapshotLead) {
		if err := m.snapshot(); err != nil {
			return err
		}
	}
	for m.done < len(m.actions) && m.pollBefore(ctx, m.actions[m.done]) && m.lab.until(ctx, m.actions[m.done].At) {
		if err := m.do(ctx, m.actions[m.done]); err != nil {
			return err
		}
		m.mu.Lock()
		m.done++
		m.mu.Unlock()
	}
	return nil
}

func (m *member) do(ctx context.Context, a plan.Action) error {
	switch a.Do {
	case plan.Start:
		m.stop() // it is down already, but its process may not have been collected
		if err := m.disk.prepare(a.Disk); err != nil {
			return err
		}
		m.did(a)
		return m.start(ctx)
	case plan.Kill:
		m.did(a)
		m.stop()
	case plan.Pause:
		m.casting.Lock()
		defer m.casting.Unlock()
		m.did(a)
		m.signal(syscall.SIGSTOP)
	case plan.Resume:
		m.did(a)
		m.signal(syscall.SIGCONT)
		if p, _ := m.awake(); p != nil && !m.lab.idle {
			go m.readAhead(p)
		}
	default:
		m.did(a)
	}
	return nil
}

// did records an action that is about to happen, and puts its state in force.
func (m *member) did(a plan.Action) {
	m.note(func(r *record.Recorder, now time.Duration) {
		r.Did(now, a)
		m.state = a.State
		switch a.Do {
		case plan.Start, plan.Kill:
			m.paused, m.ready = false, false
			if m.process != nil {
				m.process.cancel() // so that nothing more is heard of this life
			}
		case plan.Pause:
			m.paused = true
		case plan.Resume:
			m.paused, m.thawed = false, m.lab.clock.Now()+thaw
		}
	})
	m.tell()
}

// settings is called with mu held.
func (m *member) settings() settings {
	return settings{State: m.state, ClockOffset: m.lab.clock.Offset(), Measuring: m.lab.measuring.Load()}
}

// tell gives the node's process the current settings.
func (m *member) tell() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		m.process.tell(m.settings())
	}
}

func (m *member) signal(s syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		_ = m.process.cmd.Process.Signal(s) // if it has just died, its watcher says so
	}
}

func (m *member) needsSnapshot() bool {
	for _, a := range m.actions {
		if a.Disk == scenario.Old {
			return true
		}
	}
	return false
}

// snapshot copies the disk while the node stands still, so that the copy is one that a crash could leave.
func (m *member) snapshot() error {
	m.note(func(*record.Recorder, time.Duration) { m.thawed = m.lab.clock.Now() + thaw })
	m.signal(syscall.SIGSTOP)
	defer m.signal(syscall.SIGCONT)
	if err := m.disk.snapshot(); err != nil {
		return fmt.Errorf("copying the disk of node %d: %w", m.index, err)
	}
	return nil
}
