// Command gossipsub runs go-libp2p's gossipsub and then Larkcast on one plan, over the same modelled
// links, and prints their figures side by side.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/fabric"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/report"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const gossipName = "gossipsub"

type commands struct {
	Compare compareCommand `cmd:"" default:"withargs" help:"Run each contender on a scenario, without its votes and churn. The default command."`
	Node    nodeCommand    `cmd:"" hidden:""`
}

type compareCommand struct {
	Scenario  string   `arg:"" type:"path" help:"Scenario file."`
	Nodes     int      `default:"100" help:"Nodes, in place of the scenario's."`
	Set       []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario, such as seed=2 or duration=30s. Repeatable."`
	Slow      int      `default:"1" placeholder:"N" help:"Run the network N times slower, so that the machine is not the limit. The table divides the times by N again."`
	Cores     int      `default:"2" placeholder:"N" help:"GOMAXPROCS of each node."`
	Gossipsub []string `sep:"none" default:"best" help:"The preset best, wide or plain, with any changes, such as plain,mesh=6,quic=true, or none to skip gossipsub. Each repeat is a run."`
	Larkcast  []string `enum:"striped,classic,none" default:"striped" help:"Larkcast's strategies to run: striped, classic, both with a comma, or none."`
	Out       string   `type:"path" placeholder:"DIR" help:"Write each run's record, comparison.html, latency.svg and latency.csv to this folder."`
	Scratch   string   `type:"existingdir" placeholder:"DIR" help:"Where the nodes' stores are made, and removed again. Default: the system's temporary folder."`
}

type nodeCommand struct{}

// Run is one node's process.
func (nodeCommand) Run(ctx context.Context) error { return serve(ctx, os.Stdin, os.Stdout) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	command := kong.Parse(&commands{}, kong.Name(gossipName), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}

// Run prints the runs that finished, also if a later one fails.
func (c *compareCommand) Run(ctx context.Context) error {
	s, p, err := c.plan()
	if err != nil {
		return err
	}
	contenders, err := c.contenders(p)
	if err != nil {
		return err
	}
	if c.Out != "" {
		if old, _ := os.ReadDir(c.Out); len(old) > 0 {
			return fmt.Errorf("%s is not empty: give --out a new folder", c.Out)
		}
		if err := os.MkdirAll(c.Out, 0o750); err != nil {
			return err
		}
	}
	debug.SetGCPercent(400) // this process carries the packets, and is late while it collects
	var rows []row
	for i, one := range contenders {
		fmt.Fprintf(os.Stderr, "running %s for about %v\n", one.Name, settle+p.Warmup+p.End)
		var r *record.Record
		var result *check.Result
		t := &trial{contender: one, scenario: s, plan: p, cores: c.Cores}
		if r, err = t.run(ctx, c.Scratch); err == nil {
			result, err = check.Run(p, r)
		}
		if err == nil {
			if rows = append(rows, row{result, t.stolen}); c.Out != "" {
				err = r.Write(filepath.Join(c.Out, fmt.Sprint("run", i+1)))
			}
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", one.Name, err)
			break
		}
	}
	if len(rows) == 0 {
		return err
	}
	return errors.Join(err, sideBySide(os.Stdout, c.Slow, rows...), c.draw(rows))
}

func (c *compareCommand) plan() (*scenario.Scenario, *plan.Plan, error) {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return nil, nil, err
	}
	s.Nodes, s.Votes.Rate, s.Churn.PerHour = c.Nodes, 0, 0
	for _, setting := range c.Set {
		if err := s.Override(setting); err != nil {
			return nil, nil, fmt.Errorf("--set: %w", err)
		}
	}
	if s.Nodes > fabric.MaxNodes {
		return nil, nil, fmt.Errorf("--nodes must be at most %d", fabric.MaxNodes)
	}
	if min(c.Slow, c.Cores) < 1 {
		return nil, nil, errors.New("--slow and --cores must be at least 1")
	}
	slowDown(s, c.Slow)
	p, err := plan.New(s)
	if err == nil && (len(p.Faults) > 0 || len(s.Events) > 0 || s.Votes.Rate > 0) {
		err = errors.New("the comparison runs no events, churn or votes: leave them out, as with --set event=[]")
	}
	return s, p, err
}

// slowDown divides every rate by n and multiplies every time, so that the same packets meet the same queues.
func slowDown(s *scenario.Scenario, n int) {
	for _, d := range []*scenario.Duration{&s.Warmup, &s.Duration, &s.Drain, &s.Blocks.Interval} {
		d.Duration *= time.Duration(n)
	}
	by := float64(n)
	for i := range s.Links {
		l := &s.Links[i]
		l.UpMbit, l.DownMbit = l.UpMbit/by, l.DownMbit/by
		l.AccessMs, l.JitterMs, l.QueueMs = l.AccessMs*by, l.JitterMs*by, l.QueueMs*by
	}
	for _, r := range s.Regions {
		for i := range r.RTTMs {
			r.RTTMs[i] *= by
		}
	}
}

func (c *compareCommand) contenders(p *plan.Plan) (all []contender, _ error) {
	for _, changes := range c.Gossipsub {
		if changes == "none" {
			continue
		}
		s, err := parseSettings(changes)
		if err != nil {
			return nil, fmt.Errorf("--gossipsub %q: %w", changes, err)
		}
		s.HeartbeatMs, s.SlowMbit = s.HeartbeatMs*c.Slow, s.SlowMbit/float64(c.Slow)
		if s.Servers > 0 && len(s.servers(p)) == 0 {
			return nil, fmt.Errorf("--gossipsub %q: no node is a server: lower slow_mbit, or use plain", changes)
		}
		name := gossipName
		if changes != "best" {
			name += " " + changes
		}
		all = append(all, contender{name, &s})
	}
	for _, strategy := range c.Larkcast {
		if strategy != "none" {
			all = append(all, contender{Name: strategy})
		}
	}
	if len(all) == 0 {
		return nil, errors.New("--gossipsub and --larkcast are both none")
	}
	return all, nil
}

func (c *compareCommand) draw(rows []row) error {
	if c.Out == "" {
		return nil
	}
	var results []*check.Result
	for _, r := range rows {
		results = append(results, r.Result)
	}
	for name, write := range map[string]func(io.Writer, ...*check.Result) error{
		"comparison.html": report.HTML, "latency.svg": report.SVG, "latency.csv": curves,
	} {
		var content bytes.Buffer
		if err := write(&content, results...); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(c.Out, name), content.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}
