// Package report presents the checker's results as text, JSON, HTML and SVG.
package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/record"
)

var promiseNames = [check.Promises]string{
	"Saved means saved", "Everyone gets it", "Once, in order, no gaps", "No flooding", "Bursts and votes",
}

// verdict is the outcome for one promise.
type verdict struct {
	Number   int
	Name     string
	Breaches int
	Outcome  string
	Details  []string
}

// detailsShown is how many violations of one rule a reader is shown. The JSON has more.
const detailsShown = 3

func verdicts(r *check.Result) []verdict {
	all := make([]verdict, check.Promises)
	for i := range all {
		all[i] = verdict{Number: i + 1, Name: promiseNames[i], Breaches: r.Breaches(i + 1), Outcome: "kept"}
		if n := all[i].Breaches; n > 0 {
			all[i].Outcome = "BROKEN: " + plural(n, "violation")
		}
	}
	shown := map[check.Rule]int{}
	for _, v := range r.Violations {
		details := &all[v.Promise-1].Details
		if shown[v.Rule]++; shown[v.Rule] <= detailsShown {
			*details = append(*details, v.Detail)
		} else if shown[v.Rule] == detailsShown+1 {
			*details = append(*details, fmt.Sprintf("and %d more of the kind %q", r.Broken[v.Rule]-detailsShown, v.Rule))
		}
	}
	for _, rule := range largestFirst(r.Broken) {
		if details := &all[rule.Promise()-1].Details; r.Mode == record.Real {
			*details = append(*details, fmt.Sprintf("%d of the %d of the kind %q were on sound machines", r.OnSound[rule], r.Broken[rule], rule))
		}
	}
	return all
}

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// title names a run.
func title(r *check.Result) string {
	mode := "simulated nodes"
	if r.Mode == record.Real {
		mode = "real processes"
	}
	return fmt.Sprintf("%s, %s: %d %s, seed %d", printable(cmp.Or(r.Scenario, "a plan")), printable(r.Strategy), r.Nodes, mode, r.Seed)
}

// printable keeps control characters in a user's names away from the terminal.
func printable(name string) string {
	quoted := fmt.Sprintf("%q", name)
	return quoted[1 : len(quoted)-1]
}

// figure is one line of the summary that text and HTML share.
type figure struct{ Name, Value string }

func figures(r *check.Result) []figure {
	l, u, v, p, c := &r.Latency, &r.Upload, &r.Votes, &r.Publishes, &r.Cost
	standing := "within"
	if l.P95 > check.LatencyLimit {
		standing = "OVER"
	}
	latency, votes, voteSpeed := "no samples", "none", "none"
	if r.Samples > 0 {
		latency = fmt.Sprintf("p50 %s, p95 %s, p99 %s: %s the %v s limit", secs(l.P50), secs(l.P95), secs(l.P99), standing, check.LatencyLimit)
	}
	if v.Offered > 0 {
		votes = fmt.Sprintf("%d offered, %s accepted, %s delivered, %s at the worst node",
			v.Offered, percent(v.Accepted), percent(v.Delivered), percent(v.WorstNode))
		if v.Unready > 0 {
			votes += fmt.Sprintf("; %d more refused while catching up", v.Unready)
		}
		voteSpeed = fmt.Sprintf("p95 %s, upload %.2f times the signed bytes", secs(v.P95), v.Upload)
	}
	cost := fmt.Sprintf("%.0f peers (at most %d), %.0f sends a second", c.PeersMean, c.PeersMax, c.SendsPerNodeSecond)
	if r.Mode == record.Real {
		cost += fmt.Sprintf(", %.1f ms of CPU a block, %.0f MB resident at p95", c.CPUMsPerNodeBlock, c.RSSMBP95)
	}
	all := []figure{
		{"Blocks", fmt.Sprintf("%d offered, %d accepted, %d confirmed, %d skipped", p.Offered, p.Accepted, p.Confirmed, p.Skipped)},
		{"Arrivals", fmt.Sprintf("%s, %d missed", plural(r.Samples, "sample"), r.Missed)},
		{"Latency", latency},
		{"Other p95s", fmt.Sprintf("floor %s, delivery %s, worst block %s, %s over %v s",
			secs(l.FloorP95), secs(l.DeliveryP95), secs(l.WorstBlockP95), plural(l.SlowNodes, "node"), check.LatencyLimit)},
		{"Other p99s", tails(r)},
		{"Upload", fmt.Sprintf("%.2f block sizes a node, of which repair %.2f and control %.2f", u.Mean, u.RepairMean, u.ByClass["control"])},
		{"Relays", fmt.Sprintf("mean %.2f in the worst block (%d allowed), busiest %.1f, busiest producer %.1f",
			u.RelayMeanWorstBlock, r.Beta+2, u.MaxRelay, u.MaxProducer)},
		{"Votes", votes},
		{"Vote cost", voteSpeed},
		{"Excused", strings.Join(r.Excused.Lines(), "; ")},
		{"Operator", fmt.Sprintf("%d forced ready, %d replaced", r.Operator.ForcedReady, r.Operator.Replaced)},
		{"Each node", cost},
		{"Sends", rates(c.SendsByType)},
		{"Link drops", counts(r.Drops, "")},
		{"Node drops", counts(r.Counters, "drop_")},
	}
	if o := r.Rounds; o != nil {
		all = append(all, figure{"Rounds", fmt.Sprintf("median %s, p95 %s; %s, %d of %d commits missing, %s refused",
			secs(o.Median), secs(o.P95), plural(o.Voters, "voter"), o.Unfinished, o.Samples, plural(o.Refused, "vote"))})
	}
	return all
}

// tails lists the p99 of each class of link, and of the worst node.
func tails(r *check.Result) string {
	if r.Samples == 0 {
		return "no samples"
	}
	var text strings.Builder
	for _, class := range r.Plan.Classes {
		if l, ok := r.Latency.ByLink[class.Name]; ok {
			fmt.Fprintf(&text, "%s %s, ", printable(class.Name), secs(l.P99))
		}
	}
	worst := r.Latency.Worst
	class := r.Plan.Classes[r.Plan.Nodes[worst.WorstNode].Class]
	return fmt.Sprintf("%sworst node %s (node %d on %s)", &text, secs(worst.WorstNodeP99), worst.WorstNode, printable(class.Name))
}

func secs(s check.Seconds) string {
	if s == check.Never {
		return "never"
	}
	return fmt.Sprintf("%.3f s", s)
}

// percent shows 100% only for the whole.
func percent(share float64) string {
	if share == 1 {
		return "100%"
	}
	return fmt.Sprintf("%.4f%%", min(100*share, 99.9999))
}

// rates lists those that do not round to zero, largest first.
func rates(all map[string]float64) string {
	var parts []string
	for _, name := range largestFirst(all) {
		if all[name] >= 0.05 {
			parts = append(parts, fmt.Sprintf("%s %.1f", printable(name), all[name]))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "not counted by type")
}

func largestFirst[K ~string, N cmp.Ordered](all map[K]N) []K {
	names := slices.Sorted(maps.Keys(all))
	slices.SortStableFunc(names, func(a, b K) int { return cmp.Compare(all[b], all[a]) })
	return names
}

// counts lists those above zero whose names have a prefix, largest first.
func counts[N int64 | uint64](all map[string]N, prefix string) string {
	var parts []string
	for _, name := range largestFirst(all) {
		if short, ok := strings.CutPrefix(name, prefix); ok && all[name] > 0 {
			parts = append(parts, fmt.Sprint(printable(short), " ", all[name]))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
