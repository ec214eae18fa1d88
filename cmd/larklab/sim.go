package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/classic"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/sim"
)

const (
	// realNodes is the largest network that gets real cryptography unless --crypto says otherwise.
	realNodes = 32
	// heapPerNode is about what the heap grows to for each node, garbage included.
	heapPerNode = 1500 << 10
	// evenNodes is the size of network whose garbage may grow as large as its live heap.
	evenNodes = 5000
	// maxHugeNodes bounds the address space that is reserved for huge pages.
	maxHugeNodes = 10_000
	// progressEvery is the real time between two lines of progress.
	progressEvery = 5 * time.Second
)

// simCommand is `larklab sim`. Standard output depends on the scenario and the flags alone; what
// depends on the machine goes to standard error.
type simCommand struct {
	Scenario string `arg:"" type:"path" help:"The scenario file."`
	scenarioFlags
	outputFlags
	machineFlags
	Crypto      string `enum:"auto,real,stand-in" default:"auto" help:"real encodes, encrypts and signs; stand-in passes messages by reference; auto is real up to 32 nodes."`
	Workers     uint16 `placeholder:"N" help:"Processors to use (default: all). The result does not depend on it."`
	Counters    bool   `help:"Print the sum of every node's counters, link drops and sends by message type to standard error."`
	LogNode     *int   `placeholder:"INDEX" help:"Print one node's log to standard error."`
	CPUProfile  string `type:"path" placeholder:"FILE" help:"Write a CPU profile of the simulator."`
	HeapProfile string `type:"path" placeholder:"FILE" help:"Write a heap profile, taken as the run ends."`
}

// Run simulates the scenario and reports.
func (c *simCommand) Run(ctx context.Context) error {
	s, p, err := c.plan(c.Scenario)
	if err != nil {
		return err
	}
	machines, err := c.machines(p.End)
	if err != nil {
		return err
	}
	options := sim.Options{
		Machines: machines, CountSends: true,
		Real:    c.Crypto == "real" || c.Crypto == "auto" && len(p.Nodes) <= realNodes,
		Workers: int(c.Workers), Progress: progressPrinter(len(p.Initial()), p.End),
	}
	if c.Strategy == "classic" {
		options.Strategy = classic.New
	}
	if options.Log, err = c.logs(len(p.Nodes)); err != nil {
		return err
	}
	if c.Workers > 0 { // the garbage collector is to keep to them too
		runtime.GOMAXPROCS(min(int(c.Workers), runtime.NumCPU()))
	}
	tuneHeap(len(p.Nodes))
	stopProfile, writeHeap, err := c.profiles()
	if err != nil {
		return err
	}
	var memory runtime.MemStats
	options.Inspect = func(n *sim.Node) {
		if n.Index() == 0 { // every node is still in memory
			runtime.GC()
			runtime.ReadMemStats(&memory)
			writeHeap()
		}
	}
	began := time.Now()
	result, err := sim.Run(ctx, p, options)
	if err := errors.Join(err, stopProfile()); err != nil {
		return err
	}
	describeRun(os.Stderr, result, time.Since(began), memory.HeapAlloc)
	if c.Counters {
		printCounters(os.Stderr, result.Record)
	}
	result.Record.Scenario, result.Record.Strategy = s, c.Strategy
	return c.finish(p, result.Record)
}

// tuneHeap trades memory for speed in a small run, and the other way in a large one. GOGC overrides it.
func tuneHeap(nodes int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(min(max(100*evenNodes/nodes, 25), 200))
	}
	preferHugePages(min(nodes, maxHugeNodes) * heapPerNode)
}

func (c *simCommand) logs(nodes int) (func(int) slog.Handler, error) {
	if c.LogNode != nil && (*c.LogNode < 0 || *c.LogNode >= nodes) {
		return nil, fmt.Errorf("--log-node: must be from 0 to %d, not %d", nodes-1, *c.LogNode)
	}
	return func(node int) slog.Handler {
		if c.LogNode == nil || node != *c.LogNode {
			return nil
		}
		return slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})
	}, nil
}

// profiles creates the files before the run, so that a bad path does not cost a long one.
func (c *simCommand) profiles() (stop func() error, writeHeap func(), err error) {
	var cpu, heap *os.File
	var heapErr error
	stop = func() error {
		pprof.StopCPUProfile()
		errs := []error{heapErr}
		for _, f := range []*os.File{cpu, heap} {
			if f != nil {
				errs = append(errs, f.Close())
			}
		}
		return errors.Join(errs...)
	}
	if c.HeapProfile != "" {
		heap, err = os.Create(c.HeapProfile)
	}
	if err == nil && c.CPUProfile != "" {
		if cpu, err = os.Create(c.CPUProfile); err == nil {
			err = pprof.StartCPUProfile(cpu)
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, stop())
	}
	return stop, func() {
		if heap != nil {
			heapErr = pprof.WriteHeapProfile(heap)
		}
	}, nil
}

func progressPrinter(nodes int, end time.Duration) func(sim.Progress) {
	last := time.Now()
	return func(p sim.Progress) {
		if time.Since(last) < progressEvery {
			return
		}
		if last = time.Now(); p.Joining {
			fmt.Fprintf(os.Stderr, "joining: %d of %d nodes are ready after %v\n", p.Ready, nodes, p.At)
		} else {
			fmt.Fprintf(os.Stderr, "at %v of %v\n", p.At, end)
		}
	}
}

func describeRun(w io.Writer, result *sim.Result, took time.Duration, heap uint64) {
	var peers, flows []int
	var packets int64
	for _, n := range result.Record.Nodes {
		if packets += n.Traffic.Packets; n.Cost.Peers > 0 {
			peers = append(peers, n.Cost.Peers)
		}
		if n.Traffic.Flows > 0 {
			flows = append(flows, n.Traffic.Flows)
		}
	}
	fmt.Fprintf(w, "simulated in %v: %v of joining, %d measured datagrams, %d KB of heap a node\n",
		took.Round(time.Millisecond), result.Joining, packets, heap>>10/uint64(len(result.Record.Nodes)))
	spread := func(what string, counts []int) {
		if slices.Sort(counts); len(counts) > 0 {
			fmt.Fprintf(w, "%s: median %d, p95 %d, most %d\n", what, counts[len(counts)/2], counts[len(counts)*95/100], counts[len(counts)-1])
		}
	}
	spread("peers a node", peers)
	spread("flows a NAT, at its peak", flows)
	if n := len(result.Unready); n > 0 {
		fmt.Fprintf(w, "the warm-up began while %d nodes were not ready, such as node %d\n", n, result.Unready[0])
	}
}

func printCounters(w io.Writer, r *record.Record) {
	sums := map[string]uint64{}
	for _, n := range r.Nodes {
		for name, count := range n.Counters {
			sums[string(name)] += count
		}
		for cause, count := range n.Traffic.Drops {
			sums["link_drop_"+link.Drop(cause).String()] += uint64(count)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if sums[name] > 0 {
			fmt.Fprintf(w, "%14d  %s\n", sums[name], name)
		}
	}
}
