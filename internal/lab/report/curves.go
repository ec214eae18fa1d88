package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/record"
)

const limit = float64(check.LatencyLimit)

var (
	limitKey = key{fmt.Sprintf("%v s limit", limit), stroke{Colour: warning, Width: 1.5, Dashed: true}}
	floorKey = key{"floor", stroke{Colour: faint, Width: 1.5, Dashed: true}}
)

// timeScale holds the limit and all finite times. It is logarithmic once the limit would be cramped.
func timeScale(times []check.Seconds) scale {
	high := limit
	for _, t := range times {
		if t != check.Never {
			high = max(high, float64(t))
		}
	}
	if high > 3*limit {
		return scale{low: 0.02, high: roundUp(high), log: true, unit: " s"}
	}
	return scale{high: high * 1.07, unit: " s"}
}

// latencyScale is shared by runs that stand side by side. It reaches the p99 of every link class.
func latencyScale(results []*check.Result) scale {
	var times []check.Seconds
	for _, r := range results {
		for _, l := range r.Latency.ByLink {
			times = append(times, l.Curve[:100]...)
		}
	}
	return timeScale(times)
}

type curve struct {
	key
	percentiles []check.Seconds
}

// curves draws the share of samples within each time. A curve stops short where blocks never came.
func curves(title string, times scale, all []curve) *chart {
	var legend []key
	for _, one := range all {
		legend = append(legend, one.key)
	}
	c := newChart(title, 250, append(legend, limitKey)...)
	x := c.xAxis(times, plotLeft, "time from the publish call to the block being on a node's disk")
	y := c.yAxis(scale{high: 100, step: 25, unit: "%"}, c.bottom)
	c.line(stroke{Colour: faint, Width: 0.5}, point{plotLeft, y(95)}, point{plotRight, y(95)})
	c.text(point{plotRight - 2, y(95) + 12}, "end", faint, "p95")
	c.line(limitKey.stroke, point{x(limit), c.top}, point{x(limit), c.bottom})
	for _, one := range all {
		var points []point
		for percent, t := range one.percentiles {
			if float64(t) <= times.high {
				points = append(points, point{x(float64(t)), y(float64(percent))})
			}
		}
		c.line(one.stroke, points...)
	}
	return c
}

func curvesByLink(r *check.Result, times scale) *chart {
	var all []curve
	for i, class := range r.Plan.Classes {
		if l, ok := r.Latency.ByLink[class.Name]; ok {
			all = append(all, curve{key{printable(class.Name), stroke{Colour: colour(i), Width: 1.6}}, l.Curve})
		}
	}
	all = append(all, curve{key{"all", stroke{Colour: ink, Width: 2.6}}, r.Latency.Curve}, curve{floorKey, r.Latency.FloorCurve})
	return curves("Latency by link class", times, all)
}

// curvesByRun draws each run, and the floor of the first.
func curvesByRun(results []*check.Result) *chart {
	var all []curve
	for i, name := range shortNames(results) {
		l := &results[i].Latency
		all = append(all, curve{key{fmt.Sprintf("%s: p95 %s", name, secs(l.P95)), stroke{Colour: colour(i), Width: 2.4}}, l.Curve})
	}
	floor := curve{floorKey, results[0].Latency.FloorCurve}
	if slices.ContainsFunc(results, func(r *check.Result) bool { return !slices.Equal(r.Latency.FloorCurve, floor.percentiles) }) {
		floor.name = "floor of the first"
	}
	return curves("Latency of each run", latencyScale(results), append(all, floor))
}

// shortNames names runs by what differs between them.
func shortNames(results []*check.Result) []string {
	names := make([]string, len(results))
	for _, trait := range []func(*check.Result) string{
		func(r *check.Result) string { return r.Scenario },
		func(r *check.Result) string { return r.Strategy },
		func(r *check.Result) string { return plural(r.Nodes, "node") },
		func(r *check.Result) string {
			return map[record.Mode]string{record.Real: "real", record.Simulated: "simulated"}[r.Mode]
		},
		func(r *check.Result) string { return fmt.Sprint("seed ", r.Seed) },
	} {
		if slices.ContainsFunc(results, func(r *check.Result) bool { return trait(r) != trait(results[0]) }) {
			for i, r := range results {
				if names[i] != "" {
					names[i] += ", "
				}
				names[i] += printable(trait(r))
			}
		}
	}
	for i := range names {
		names[i] = cmp.Or(names[i], fmt.Sprint("run ", i+1))
	}
	return names
}
