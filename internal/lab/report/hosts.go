package report

import (
	"fmt"
	"strings"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// hostsShown is how many machines, or limits, a note names. The JSON has them all.
const hostsShown = 10

// hostNotes says how well the machines kept up, which were lost, and how good their clocks were.
func hostNotes(r *check.Result) (notes []string) {
	l := r.HostLoad
	if l != nil && r.Mode == record.Simulated {
		if l.BusyMean > 0 {
			notes = append(notes, fmt.Sprintf("Hosts: CPU %.0f%% busy (%.0f%% at p95).", l.BusyP50*100, l.BusyP95*100))
		}
		if r.Plan.SharedLink.Nodes > 0 {
			notes = append(notes, fmt.Sprintf("Shared links: %.0f%% of datagrams delayed, by under %.0f ms at p99; %.3f%% of packets dropped.",
				l.Overdue*100, l.LateP99*1000, l.Lost*100))
		}
		return notes
	}
	if l != nil {
		notes = append(notes, fmt.Sprintf(
			"Hosts: CPU %.0f%% busy (%.0f%% at p95), shaper under %.0f ms late at p99, %.3f%% of packets lost, syncs under %.0f ms at p99.",
			l.BusyP50*100, l.BusyP95*100, l.LateP99*1000, l.Lost*100, l.SyncP99*1000))
	}
	var limits []string
	for _, h := range r.Hosts {
		for _, limit := range h.Limits {
			limits = append(limits, printable(fmt.Sprintf("The host %s was a limit: %s", h.Name, limit)))
		}
	}
	if len(limits) > hostsShown {
		limits = append(limits[:hostsShown], fmt.Sprintf("--json lists %d more such limits.", len(limits)-hostsShown))
	}
	if notes = append(notes, limits...); len(r.Hosts) > 1 {
		notes = append(notes, machineNotes(r.Hosts)...)
	}
	return notes
}

func machineNotes(hosts []check.Host) []string {
	var offset, clockError check.Seconds
	root := len(hosts)
	for _, h := range hosts {
		if !h.Missing {
			offset, clockError, root = max(offset, h.ClockOffset, -h.ClockOffset), max(clockError, h.ClockError), min(root, h.ClockRoot)
		}
	}
	notes := []string{fmt.Sprintf("%d machines; clock offsets of up to %.1f ms were corrected, to within %.1f ms.",
		len(hosts), offset*1000, clockError*1000)}
	note := func(what string, match func(check.Host) bool) {
		var indexes []string
		for _, h := range hosts {
			if match(h) {
				indexes = append(indexes, fmt.Sprint(h.Index))
			}
		}
		count := plural(len(indexes), "machine")
		if len(indexes) > hostsShown {
			indexes = append(indexes[:hostsShown], "...")
		}
		if len(indexes) > 0 {
			notes = append(notes, fmt.Sprintf("%s (%s) %s", count, strings.Join(indexes, ", "), what))
		}
	}
	note("sent no record. Their nodes count as dead, and as possible replicas in a confirmation.", func(h check.Host) bool { return h.Missing })
	note("crashed or started late. Their nodes count as dead meanwhile.", func(h check.Host) bool { return h.Crashed })
	note("never heard the common clock, and kept another.", func(h check.Host) bool { return !h.Missing && h.ClockRoot != root })
	return notes
}
