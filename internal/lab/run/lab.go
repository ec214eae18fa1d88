// Package run carries out a plan on real processes, one for each node, and records what their clients
// saw. A Lab is one machine's share of the run, which by default is all of it.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/shaper"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// Options says how to run a plan. The zero value runs the default strategy on this machine, silently.
type Options struct {
	// Scenario is what the plan was made from, if anything, for the record.
	Scenario *scenario.Scenario
	Classic  bool
	// Scratch is the folder in which the lab makes its own. The default is the system's.
	Scratch string
	// Logs, if set, is a folder that gets each node's log.
	Logs string
	// SocketBuffer is as in larkcast.Config.
	SocketBuffer int
	// HostMTU is the largest IP packet that the real network carries. The default is 1,500.
	HostMTU int
	// BasePort is the first of this machine's UDP ports. On one machine the default is a free range.
	BasePort int
	// Join is the time over which the nodes' first starts are spread.
	Join time.Duration
	// Span, if set, makes this machine one of several.
	Span     *Span
	Progress io.Writer
}

// Span is a machine's place in a run on several. Only Index differs between them.
type Span struct {
	Hosts []netip.Addr
	Index int
	// Start is when the joins begin. The warm-up begins Options.Join and Settle later.
	Start  time.Time
	Settle time.Duration
	// KeepWarm, if not zero, is how often each other machine is sent a packet.
	KeepWarm time.Duration
	// Out is the folder for this machine's record, which is also written while the run goes on.
	Out string
}

const (
	// ipOverhead is the most that IP and UDP add to a real packet.
	ipOverhead = 48
	maxHostMTU = 65535
	// resumeGrace is how long after a run's end a crashed machine's data waits for its lab to come back.
	resumeGrace = 5 * time.Minute
	// unknown is the origin of a run on one machine until its nodes are ready.
	unknown = plan.Forever
)

// Lab is one machine's processes and scratch data.
type Lab struct {
	options  Options
	plan     *plan.Plan
	schedule *plan.Schedule
	topology *link.Topology
	layout   layout
	program  string
	scratch  string
	members  []*member

	zero  time.Time
	clock *clock.Clock
	sync  *clock.Sync
	// origin is the clock's reading at the start of measuring.
	origin    atomic.Int64
	measuring atomic.Bool
	// idle is set by Up, which may go on for ever and so records nothing.
	idle bool

	janitor *janitor
	load    loadMeter
	tasks   sync.WaitGroup
}

// Open checks the options, and claims ports and a scratch folder. The program that calls it must
// offer NodeCommand and SweepCommand. The caller calls Run or Up once, and then Close.
func Open(p *plan.Plan, o Options) (*Lab, error) {
	o.HostMTU = cmp.Or(o.HostMTU, 1500)
	o.Progress = cmp.Or(o.Progress, io.Discard)
	if err := refuse(p, &o); err != nil {
		return nil, err
	}
	l := &Lab{options: o, plan: p, schedule: p.Schedule(), topology: p.Topology(), zero: time.Now().Round(0)}
	l.layout = layout{Hosts: []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}, BasePort: o.BasePort, Nodes: len(p.Nodes)}
	l.origin.Store(int64(unknown))
	if span := o.Span; span != nil {
		l.layout.Hosts, l.layout.Self, l.zero = span.Hosts, span.Index, span.Start
		l.origin.Store(int64(o.Join + span.Settle + p.Warmup))
	}
	l.clock = clock.New(l.zero)
	if err := l.claimPorts(); err != nil {
		return nil, err
	}
	if err := l.prepare(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func refuse(p *plan.Plan, o *Options) error {
	for _, f := range p.Faults {
		switch f.Kind {
		case scenario.PowerLoss, plan.ClockJump, plan.FullDisk, plan.BitRot, plan.AppCrash:
			return fmt.Errorf("the event %q cannot be done to a real process: use `larklab sim`", f.Kind)
		}
	}
	if p.SharedLink.Nodes > 0 {
		return errors.New("real processes cannot have a [shared_link]: use `larklab sim`")
	}
	if least := shaper.MinPacket + ipOverhead; o.HostMTU < least || o.HostMTU > maxHostMTU {
		return fmt.Errorf("--host-mtu must be from %d to %d", least, maxHostMTU)
	}
	if o.Join < 0 {
		return errors.New("--join cannot be negative")
	}
	switch span := o.Span; {
	case span == nil:
	case span.Index < 0 || span.Index >= len(span.Hosts):
		return fmt.Errorf("--index must be from 0 to %d, for %d hosts", len(span.Hosts)-1, len(span.Hosts))
	case len(span.Hosts) > len(p.Nodes):
		return fmt.Errorf("there are %d hosts for %d nodes: list fewer, or raise --nodes", len(span.Hosts), len(p.Nodes))
	case o.BasePort == 0 || span.Out == "":
		return errors.New("a run on several machines needs --base-port and --out")
	case span.Settle < 0:
		return errors.New("--settle cannot be negative")
	case span.KeepWarm != 0 && span.KeepWarm < time.Second:
		return errors.New("--keep-warm must be at least 1s")
	}
	return nil
}

func (l *Lab) prepare() (err error) {
	if l.program, err = os.Executable(); err != nil {
		return err
	}
	parent, err := filepath.Abs(cmp.Or(l.options.Scratch, os.TempDir()))
	if err != nil {
		return err
	}
	// The name is the same when the same command is started again, and differs between runs.
	l.scratch = filepath.Join(parent, fmt.Sprintf("%s%x-%d", scratchPrefix, l.zero.UnixMicro(), l.layout.BasePort+l.layout.Self))
	var keepUntil time.Time
	if l.options.Span != nil {
		keepUntil = l.zero.Add(time.Duration(l.origin.Load()) + l.plan.End + resumeGrace)
	}
	if l.janitor, err = startJanitor(l.program, l.scratch, keepUntil); err != nil {
		return err
	}
	for _, dir := range []string{l.scratch, l.poolFolder(), l.options.Logs} {
		if dir == "" {
			continue
		}
		if err := durable.MakeDir(dir); err != nil {
			return err
		}
	}
	text, err := l.plan.NetworkFile(l.layout.Address)
	if err != nil {
		return err
	}
	if err := durable.Replace(l.networkFile(), text); err != nil {
		return err
	}
	l.gather()
	return nil
}

// gather makes a member of each of this machine's nodes.
func (l *Lab) gather() {
	for node := range l.plan.Nodes {
		if l.layout.mine(node) {
			l.members = append(l.members, newMember(l, node))
		}
	}
	for _, a := range l.plan.Actions() {
		if l.layout.mine(a.Node) {
			m := l.members[a.Node/len(l.layout.Hosts)]
			m.actions = append(m.actions, a)
		}
	}
}

// Folder returns the data folder of one of this machine's nodes.
func (l *Lab) Folder(node int) string { return filepath.Join(l.scratch, fmt.Sprint("node", node)) }

func (l *Lab) networkFile() string { return filepath.Join(l.scratch, "network.toml") }

// Close kills the nodes and removes the scratch folder.
func (l *Lab) Close() error {
	l.each(func(m *member) { m.stop() })
	err := l.sync.Close()
	l.tasks.Wait()
	if l.janitor != nil {
		err = errors.Join(err, l.janitor.finish())
	}
	return err
}

// each calls f for all members at once, and waits.
func (l *Lab) each(f func(*member)) {
	var all sync.WaitGroup
	for _, m := range l.members {
		all.Go(func() { f(m) })
	}
	all.Wait()
}

// Now returns the plan's time. On one machine it stands at the start of the warm-up until the nodes are ready.
func (l *Lab) Now() time.Duration { return l.planTime(l.clock.Now()) }

func (l *Lab) planTime(reading time.Duration) time.Duration {
	origin := time.Duration(l.origin.Load())
	if origin == unknown {
		return -l.plan.Warmup
	}
	return reading - origin
}

// until waits for a time of the plan, and reports whether ctx is still alive.
func (l *Lab) until(ctx context.Context, at time.Duration) bool {
	// No sleep is long, since the clock's offset may be corrected meanwhile.
	for left := at - l.Now(); left > 0; left = at - l.Now() {
		if !clock.Sleep(ctx, min(left, time.Second)) {
			break
		}
	}
	return ctx.Err() == nil
}
