package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/larkcast/larkcast/internal/lab/check"
)

// row is one run's figures.
type row struct {
	*check.Result
	stolen float64 // in processors
}

// sideBySide prints a row for each result, with the latencies divided by slow. The last six columns show whether
// the machine, the fabric or a node's own queues held a run back.
func sideBySide(w io.Writer, slow int, results ...row) error {
	var text bytes.Buffer
	first, by := results[0], check.Seconds(slow)
	fmt.Fprintf(&text, "%q: %d real processes, seed %d, %d blocks, slow %d, floor p95 %.3f s\n",
		first.Scenario, first.Nodes, first.Seed, first.Blocks, slow, first.Latency.FloorP95/by)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tp50 s\tp95 s\tp99 s\tmissed\tupload\tCPU ms\tbusy p95\tstolen\tlate p99\tlost\tdrops")
	for _, r := range results {
		var drops uint64
		for name, count := range r.Counters {
			if strings.HasPrefix(name, "drop_") {
				drops += count
			}
		}
		l, host := &r.Latency, r.HostLoad
		fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%.3f\t%d\t%.2f\t%.0f\t%.0f%%\t%.1f\t%.0f ms\t%.2g%%\t%d\n", r.Strategy, l.P50/by, l.P95/by, l.P99/by,
			r.Missed, r.Upload.Mean, r.Cost.CPUMsPerNodeBlock, 100*host.BusyP95, r.stolen, 1000*host.LateP99, 100*host.Lost, drops)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, r := range results {
		for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
			// Gossipsub does not claim to confirm, so the want of it is not held against it.
			if rule != check.PublishRefused || !strings.HasPrefix(r.Strategy, gossipName) {
				fmt.Fprintf(&text, "%s broke the rule %q %d times\n", r.Strategy, rule, r.Broken[rule])
			}
		}
	}
	_, err := text.WriteTo(w)
	return err
}

// curves writes each result's latency percentiles, and the floor's, as CSV.
func curves(w io.Writer, results ...*check.Result) error {
	columns := [][]check.Seconds{results[0].Latency.FloorCurve}
	rows := [][]string{{"percentile", "floor"}}
	for _, r := range results {
		rows[0], columns = append(rows[0], r.Strategy), append(columns, r.Latency.Curve)
	}
	for percent := range slices.MinFunc(columns, func(a, b []check.Seconds) int { return len(a) - len(b) }) {
		row := []string{fmt.Sprint(percent)}
		for _, column := range columns {
			row = append(row, fmt.Sprintf("%.3f", column[percent]))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(w).WriteAll(rows)
}
