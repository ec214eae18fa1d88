package record

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// SameRun reports whether two records have one scenario, size, seed, mode and strategy.
func (r *Record) SameRun(other *Record) bool {
	return r.Mode == other.Mode && r.Strategy == other.Strategy && reflect.DeepEqual(r.Scenario, other.Scenario)
}

// Merge joins the machines' parts of one run, and moves their times to the common clock. It takes
// over the parts' nodes. The tolerance grows by the error between the two worst clocks.
func Merge(parts []*Record) (*Record, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no records to merge")
	}
	whole := &Record{Mode: parts[0].Mode, Strategy: parts[0].Strategy, Scenario: parts[0].Scenario}
	var clockError time.Duration
	for _, part := range parts {
		if !whole.SameRun(part) {
			return nil, errors.New("the records are of different runs")
		}
		if len(part.Hosts) == 1 && len(parts) > 1 {
			clockError = max(clockError, part.Hosts[0].ClockError)
			for _, n := range part.Nodes {
				n.shift(-part.Hosts[0].ClockOffset)
			}
		}
		whole.Tolerance = max(whole.Tolerance, part.Tolerance)
		whole.Outside = append(whole.Outside, part.Outside...)
		whole.Hosts = append(whole.Hosts, part.Hosts...)
		whole.Nodes = append(whole.Nodes, part.Nodes...)
	}
	whole.Tolerance += 2 * clockError
	slices.SortFunc(whole.Nodes, func(a, b *Node) int { return cmp.Compare(a.Index, b.Index) })
	for i, n := range whole.Nodes {
		if n.Index < i {
			return nil, fmt.Errorf("node %d is in two records", n.Index)
		} else if n.Index > i {
			return nil, fmt.Errorf("node %d is in no record: a machine's file is missing", i)
		}
	}
	return whole, nil
}

func (n *Node) shift(by time.Duration) {
	if by == 0 {
		return
	}
	for i := range n.History {
		n.History[i].At += by
	}
	for i := range n.Failures {
		n.Failures[i].At += by
	}
	for i := range n.Readiness {
		n.Readiness[i].At += by
	}
	for i := range n.Publishes {
		n.Publishes[i].At += by
		n.Publishes[i].ConfirmedAt += by
	}
	for i := range n.Saves {
		n.Saves[i].At += by
	}
	for i := range n.Inventories {
		n.Inventories[i].At += by
	}
	for i := range n.Stream {
		n.Stream[i].At += by
	}
	var latency Histogram
	latency.Merge(n.Votes.Latency, by)
	n.Votes.Latency = latency
}
