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

// sideBySide prints a row for each result. The last five columns show whether the machine, the fabric
// or a node's own queues held a run back.
func sideBySide(w io.Writer, results ...*check.Result) error {
	var text bytes.Buffer
	first := results[0]
	fmt.Fprintf(&text, "%q: %d real processes, seed %d, %d blocks, floor p95 %.3f s\n",
		first.Scenario, first.Nodes, first.Seed, first.Blocks, first.Latency.FloorP95)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tp50 s\tp95 s\tp99 s\tmissed\tupload\tCPU ms\tbusy p95\tlate p99\tlost\tdrops")
	for _, r := range results {
		var drops uint64
		for name, count := range r.Counters {
			if strings.HasPrefix(name, "drop_") {
				drops += count
			}
		}
		l, host := &r.Latency, r.HostLoad
		fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%.3f\t%d\t%.2f\t%.0f\t%.0f%%\t%.0f ms\t%.2g%%\t%d\n", r.Strategy, l.P50, l.P95, l.P99,
			r.Missed, r.Upload.Mean, r.Cost.CPUMsPerNodeBlock, 100*host.BusyP95, 1000*host.LateP99, 100*host.Lost, drops)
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
