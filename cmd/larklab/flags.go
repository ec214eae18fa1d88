package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/report"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// scenarioFlags vary a scenario. Both labs embed them.
type scenarioFlags struct {
	Nodes    *int     `placeholder:"N" help:"Nodes at the start, in place of the scenario's."`
	Seed     *uint64  `placeholder:"S" help:"Seed, in place of the scenario's."`
	Strategy string   `enum:"striped,classic" default:"striped" help:"How blocks are pushed: striped, or classic (textbook Kadcast)."`
	Set      []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario, such as duration=15s or votes.rate=0. Repeatable."`
}

// outputFlags say where the results of a run go.
type outputFlags struct {
	Out  string `type:"path" placeholder:"DIR" help:"Write the raw record and report.html to this folder."`
	JSON bool   `name:"json" help:"Print the report as one JSON object."`
}

// plan loads a scenario, or the built-in one if path is empty, and applies the flags to it.
func (f *scenarioFlags) plan(path string) (s *scenario.Scenario, p *plan.Plan, err error) {
	if path == "" {
		s = scenario.Builtin()
	} else if s, err = scenario.Load(path); err != nil {
		return nil, nil, err
	}
	for _, setting := range f.Set {
		if err := s.Override(setting); err != nil {
			return nil, nil, fmt.Errorf("--set: %w", err)
		}
	}
	if f.Nodes != nil {
		s.Nodes = *f.Nodes
	}
	if f.Seed != nil {
		s.Seed = *f.Seed
	}
	p, err = plan.New(s)
	return s, p, err
}

// finish checks, stores and prints the record of a whole run. A folder that cannot be written does
// not cost the report, nor a record that cannot be checked the folder.
func (f *outputFlags) finish(p *plan.Plan, r *record.Record) error {
	var stored error
	if f.Out != "" {
		stored = r.Write(f.Out)
	}
	result, err := check.Run(p, r)
	if err != nil {
		return errors.Join(err, stored)
	}
	if f.Out != "" && stored == nil {
		stored = store(filepath.Join(f.Out, pageName), report.HTML, result)
	}
	return cmp.Or(stored, printResults(os.Stdout, f.JSON, result))
}
