package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	psnet "github.com/shirou/gopsutil/v4/net"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/fabric"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const (
	nodePort = 7400
	// patience bounds the wait for all nodes to be ready, and that for their records.
	patience = time.Minute
	// settle lets meshes and tables form between the last node's readiness and the warm-up.
	settle = 5 * time.Second
	// stampLag is the time between an event and its stamp on a machine that is not overloaded.
	stampLag = 50 * time.Millisecond
	// busyEvery is short enough to see the peak within one block's spread.
	busyEvery = 250 * time.Millisecond
)

// trial is one contender's run of a plan, with one process and one namespace for each node.
type trial struct {
	contender
	scenario *scenario.Scenario
	plan     *plan.Plan
	cores    int
	children []*child
	fabric   *fabric.Fabric
	stolen   float64 // processors that the machine's host kept from it, on average
}

type child struct {
	program *exec.Cmd
	orders  *json.Encoder
	answers *json.Decoder
}

// run leaves no process, namespace or file behind.
func (t *trial) run(ctx context.Context, scratch string) (*record.Record, error) {
	folder, err := os.MkdirTemp(scratch, "gossipsub-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	ctx, stop := context.WithCancelCause(ctx) // which kills the children
	defer func() {
		stop(nil)
		for _, c := range t.children {
			_ = c.program.Wait() // it was killed
		}
	}()
	if err := t.start(ctx); err != nil {
		return nil, err
	}
	defer t.fabric.Close()
	watchdog := time.AfterFunc(patience, func() { stop(fmt.Errorf("no answer for %v", patience)) })
	defer watchdog.Stop()
	addresses := make([]netip.AddrPort, len(t.children))
	for i := range addresses {
		addresses[i] = netip.AddrPortFrom(fabric.AddressOf(i), nodePort)
	}
	if err := t.each(ctx, func(i int, c *child) error {
		return c.orders.Encode(setup{t.contender, t.scenario, i, addresses, filepath.Join(folder, fmt.Sprint(i))})
	}, func(_ int, c *child) error { return c.answers.Decode(new(bool)) }); err != nil {
		return nil, fmt.Errorf("waiting for the nodes to be ready: %w", err)
	}
	origin := time.Now().Add(settle + t.plan.Warmup).UTC()
	watchdog.Reset(time.Until(origin) + t.plan.End + patience)
	if err := t.each(ctx, func(_ int, c *child) error { return c.orders.Encode(origin) }); err != nil {
		return nil, err
	}
	return t.measure(ctx, origin)
}

func (t *trial) start(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var devices []io.ReadWriteCloser
	for i := range t.plan.Nodes {
		program := exec.CommandContext(ctx, self, "node")
		program.Env, program.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", t.cores)), os.Stderr
		control, errIn := program.StdinPipe()
		reports, errOut := program.StdoutPipe()
		var device io.ReadWriteCloser
		if err = errors.Join(errIn, errOut); err == nil {
			device, err = fabric.StartIsolated(program, kernelOf(t.plan, i, t.Settings))
		}
		if err != nil {
			for _, opened := range devices {
				opened.Close()
			}
			return err
		}
		devices = append(devices, device)
		t.children = append(t.children, &child{program, json.NewEncoder(control), json.NewDecoder(reports)})
	}
	t.fabric = fabric.New(t.plan.Topology(), devices)
	t.fabric.Start()
	return nil
}

// each takes every child through a step before it begins the next.
func (t *trial) each(ctx context.Context, steps ...func(int, *child) error) error {
	for _, step := range steps {
		for i, c := range t.children {
			if err := step(i, c); err != nil {
				return fmt.Errorf("node %d: %w", i, errors.Join(context.Cause(ctx), err))
			}
		}
	}
	return nil
}

// measure counts from origin to the plan's end, and then gathers the record.
func (t *trial) measure(ctx context.Context, origin time.Time) (*record.Record, error) {
	r := &record.Record{Mode: record.Real, Strategy: t.Name, Scenario: t.scenario, Tolerance: stampLag, Machines: 1, Origin: origin}
	before, after := make([]usage, len(t.children)), make([]usage, len(t.children))
	into := func(all []usage) func(int, *child) error {
		return func(i int, c *child) (err error) {
			all[i], err = c.usage()
			return err
		}
	}
	clock.Sleep(ctx, time.Until(origin)-bodyLead)
	if err := t.each(ctx, into(before)); err != nil {
		return nil, err
	}
	clock.Sleep(ctx, time.Until(origin))
	t.fabric.Take()
	var busy []float32
	first, errFirst := cpu.Times(false)
	for time.Since(origin) < t.plan.End-busyEvery/2 && ctx.Err() == nil {
		percent, err := cpu.Percent(busyEvery, false)
		if err != nil {
			return nil, err
		}
		// The idle drain would thin out the figure.
		if time.Since(origin) < t.plan.Duration {
			busy = append(busy, float32(percent[0]/100))
		}
	}
	traffic, load := t.fabric.Take()
	last, err := cpu.Times(false)
	if err := errors.Join(errFirst, err); err != nil {
		return nil, err
	}
	load.Busy, t.stolen = busy, (last[0].Steal-first[0].Steal)/time.Since(origin).Seconds()
	err = t.each(ctx, into(after), func(i int, c *child) error {
		n := new(record.Node)
		err := c.answers.Decode(n)
		n.Traffic, n.Cost.CPU, n.Cost.Memory = traffic[i], after[i].cpu-before[i].cpu, after[i].memory
		r.Nodes, load.Lost = append(r.Nodes, n), load.Lost+after[i].unread-before[i].unread
		return err
	})
	r.Hosts = []record.Host{{Name: "this machine", Load: load}}
	return r, err
}

type usage struct {
	cpu    time.Duration
	memory int64
	unread int64 // packets that the kernel dropped because the fabric did not read them in time
}

func (c *child) usage() (usage, error) {
	p := process.Process{Pid: int32(c.program.Process.Pid)}
	times, errTimes := p.Times()
	memory, errMemory := p.MemoryInfo()
	devices, errDevices := psnet.IOCountersByFile(false, fmt.Sprintf("/proc/%d/net/dev", p.Pid))
	if err := errors.Join(errTimes, errMemory, errDevices); err != nil {
		return usage{}, err
	}
	return usage{time.Duration((times.User + times.System) * float64(time.Second)), int64(memory.RSS), int64(devices[0].Dropout)}, nil
}
