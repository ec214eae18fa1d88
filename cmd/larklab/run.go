package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/larkcast/larkcast/internal/host/rawio"
	"github.com/larkcast/larkcast/internal/lab/run"
)

// joinEach is the default time between two nodes' first starts.
const joinEach = 20 * time.Millisecond

// processFlags say how nodes run as real processes.
type processFlags struct {
	Scratch      string `type:"path" placeholder:"DIR" help:"Where the nodes' data folders are made, and removed again. Default: the system's temporary folder."`
	Logs         string `type:"path" placeholder:"DIR" help:"Write each node's log to this folder."`
	SocketBuffer int    `placeholder:"BYTES" help:"Kernel buffer that each node asks for. Linux doubles it, so 106496 gives its usual 208 KB. 0 is the node's default, and -1 the host's."`
	BasePort     int    `placeholder:"PORT" help:"First UDP port. A machine uses one more than it has nodes. Default on one machine: a free range."`
}

func (f *processFlags) options(strategy string, nodes int) run.Options {
	return run.Options{
		Classic: strategy == "classic", Scratch: f.Scratch, Logs: f.Logs, SocketBuffer: f.SocketBuffer,
		BasePort: f.BasePort, Join: time.Duration(nodes) * joinEach, Progress: os.Stderr,
	}
}

// spanFlags make a run span machines.
type spanFlags struct {
	Hosts    string        `and:"span" placeholder:"LIST" help:"Every machine's name or address, separated by commas, or @FILE with one a line. The first four keep the time."`
	Index    *int          `and:"span" placeholder:"I" help:"This machine's place in the list, from 0."`
	Start    string        `and:"span" placeholder:"TIME" help:"When the nodes begin to join, as Unix seconds or RFC 3339. Start all commands before it."`
	Settle   time.Duration `default:"20s" help:"Time between the last join and the warm-up."`
	KeepWarm time.Duration `placeholder:"TIME" help:"Send each other machine a packet this often, where idle paths go slow."`
	HostMTU  int           `name:"host-mtu" default:"1500" help:"Largest IP packet that the real network carries. A larger one lets datagrams share packets."`
}

// runCommand is `larklab run`.
type runCommand struct {
	Scenario string `arg:"" optional:"" type:"path" help:"Scenario file. Default: a small built-in network."`
	scenarioFlags
	outputFlags
	processFlags
	Join *time.Duration `placeholder:"TIME" help:"Time over which the nodes' first starts are spread. Default: 20ms for each node."`
	Span spanFlags      `embed:"" group:"On several machines (also needs --base-port and --out)"`
}

// Run runs this machine's share. With all nodes here it reports; else it leaves that to `larklab report`.
func (c *runCommand) Run(ctx context.Context) error {
	s, p, err := c.plan(c.Scenario)
	if err != nil {
		return err
	}
	o := c.options(c.Strategy, s.Nodes)
	o.Scenario, o.HostMTU = s, c.Span.HostMTU
	if c.Join != nil {
		o.Join = *c.Join
	}
	if o.Span, err = c.Span.resolve(ctx, c.Out); err != nil {
		return err
	}
	lab, err := run.Open(p, o)
	if err != nil {
		return err
	}
	part, err := lab.Run(ctx)
	if err == nil && o.Span != nil {
		if err = part.Write(c.Out); err == nil { // while the checkpoint still stands for it
			fmt.Fprintf(os.Stderr, "this machine's record is in %s; collect all, and run `larklab report` on them\n", c.Out)
		}
	}
	closed := lab.Close()
	if err != nil || o.Span != nil {
		return errors.Join(err, closed)
	}
	return errors.Join(c.finish(p, part), closed)
}

func (f *spanFlags) resolve(ctx context.Context, out string) (span *run.Span, err error) {
	if f.Index == nil {
		return nil, nil
	}
	span = &run.Span{Index: *f.Index, Settle: f.Settle, KeepWarm: f.KeepWarm, Out: out}
	if span.Start, err = run.ParseStart(f.Start); err != nil {
		return nil, fmt.Errorf("--start: %w", err)
	}
	if span.Hosts, err = run.ResolveHosts(ctx, f.Hosts); err != nil {
		return nil, fmt.Errorf("--hosts: %w", err)
	}
	return span, nil
}

// nodeCommand is one node's process.
type nodeCommand struct{}

// Run serves until the lab goes.
func (nodeCommand) Run(ctx context.Context) error { return run.Serve(ctx, os.Stdin, rawio.OwnStdout()) }

// sweepCommand is the process that clears up after a lab that was killed.
type sweepCommand struct {
	KeepUntil time.Time
	Folder    string `arg:""`
}

// Run waits for the lab to go.
func (c *sweepCommand) Run(context.Context) error { return run.Sweep(os.Stdin, c.Folder, c.KeepUntil) }
