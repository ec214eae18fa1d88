package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/report"
)

const pageName = "report.html"

// reportCommand is `larklab report`.
type reportCommand struct {
	Dirs []string `arg:"" name:"dir" type:"existingdir" help:"Folders that --out wrote. The parts of one run are merged."`
	JSON bool     `name:"json" help:"Print each run's report as one JSON object."`
	HTML string   `name:"html" type:"path" placeholder:"FILE" help:"Where to write the HTML report (default: report.html in the first folder, or comparison.html for several runs)."`
	SVG  string   `name:"svg" type:"path" placeholder:"FILE" help:"Also write the latency curves alone."`

	Partition []string `sep:"none" placeholder:"MACHINES@FROM..TO" help:"A partition of whole machines that was made from outside, such as 0-9,12@10s..40s. Times are Unix seconds, or have a unit and count from the start of measuring. End with /one-way if only what those machines sent was lost. Repeatable."`
}

// Run merges, checks and prints the records.
func (c *reportCommand) Run(context.Context) error {
	runs, err := record.ReadRuns(c.Dirs)
	if err != nil {
		return err
	}
	var results []*check.Result
	for _, parts := range runs {
		result, err := c.judge(parts)
		if err != nil {
			return err
		}
		results = append(results, result)
	}
	name := pageName
	if len(results) > 1 {
		name = "comparison.html"
	}
	stored := store(cmp.Or(c.HTML, filepath.Join(c.Dirs[0], name)), report.HTML, results...)
	if c.SVG != "" {
		stored = errors.Join(stored, store(c.SVG, report.SVG, results...))
	}
	return cmp.Or(stored, printResults(os.Stdout, c.JSON, results...))
}

func (c *reportCommand) judge(parts []*record.Record) (*check.Result, error) {
	if parts[0].Scenario == nil {
		return nil, errors.New("the record names no scenario")
	}
	p, err := plan.New(parts[0].Scenario)
	if err != nil {
		return nil, fmt.Errorf("the record's scenario: %w", err)
	}
	whole, err := record.Merge(append(parts, record.Missing(parts, len(p.Nodes))...))
	if err != nil {
		return nil, err
	}
	for _, partition := range c.Partition {
		if err := whole.DeclarePartition(partition); err != nil {
			return nil, err
		}
	}
	return check.Run(p, whole)
}

func store(path string, draw func(io.Writer, ...*check.Result) error, results ...*check.Result) error {
	var content bytes.Buffer
	if err := draw(&content, results...); err != nil {
		return err
	}
	if err := os.WriteFile(path, content.Bytes(), 0o644); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "wrote", path)
	return nil
}

// printResults returns errBroken if any run broke a promise.
func printResults(w io.Writer, asJSON bool, results ...*check.Result) error {
	write := report.Text
	if asJSON {
		write = report.JSON
	}
	for i, result := range results {
		if i > 0 && !asJSON {
			fmt.Fprintln(w)
		}
		if err := write(w, result); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(results, func(r *check.Result) bool { return len(r.Violations) > 0 }) {
		return errBroken
	}
	return nil
}
