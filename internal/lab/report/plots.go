package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

const rowHeight = 22

func uploadScale(results []*check.Result) scale {
	var high float64
	for _, r := range results {
		high = max(high, float64(r.Beta+2), r.Upload.RelayMeanWorstBlock)
		for _, mean := range r.Upload.ByLink {
			high = max(high, mean)
		}
	}
	return scale{high: high * 1.15}
}

func uploadBars(r *check.Result, sizes scale) *chart {
	type bar struct {
		name, colour string
		value        float64
	}
	var bars []bar
	for i, class := range r.Plan.Classes {
		if mean, ok := r.Upload.ByLink[class.Name]; ok {
			bars = append(bars, bar{printable(class.Name), colour(i), mean})
		}
	}
	bars = append(bars, bar{"all nodes", ink, r.Upload.Mean}, bar{"of that, repair", faint, r.Upload.RepairMean},
		bar{"relays, worst block", ink, r.Upload.RelayMeanWorstBlock})
	bound := key{fmt.Sprintf("the bound on the relays' mean: %d", r.Beta+2), limitKey.stroke}
	c := newChart("Upload", rowHeight*float64(len(bars)), bound)
	x := c.xAxis(sizes, 130, "mean upload for each block, in block sizes")
	for i, b := range bars {
		y := c.top + rowHeight*(float64(i)+0.5)
		c.line(stroke{Colour: b.colour, Width: rowHeight - 8}, point{x(0), y}, point{x(b.value), y})
		c.text(point{x(0) - 8, y + 4}, "end", ink, b.name)
		c.text(point{x(b.value) + 6, y + 4}, "start", ink, fmt.Sprintf("%.2f", b.value))
	}
	at := x(float64(r.Beta + 2))
	c.line(bound.stroke, point{at, c.bottom - rowHeight - 3}, point{at, c.bottom + 3})
	return c
}

// maxFaultRows is how many events a timeline has room for.
const maxFaultRows = 24

// timeline draws each block's latency above the faults of its time.
func timeline(r *check.Result) *chart {
	events, churn := episodes(r.Plan)
	const height = 150
	p50, p95 := key{"a block's p50", dot(colour(4))}, key{"its p95", dot(ink)}
	missed := key{"p95, with a miss", dot(warning)}
	rows := len(events) + min(1, len(churn))
	c := newChart("Blocks and faults over time", height+8+(rowHeight+6)*float64(rows), p50, p95, missed, limitKey)
	x := c.xAxis(scale{high: r.Plan.End.Seconds(), unit: " s"}, plotLeft, "time from the start of measuring")
	var times []check.Seconds
	for _, b := range r.PerBlock {
		times = append(times, b.P50, b.P95)
	}
	y := c.yAxis(timeScale(times), c.top+height)
	c.line(limitKey.stroke, point{plotLeft, y(limit)}, point{plotRight, y(limit)})
	for _, b := range r.PerBlock {
		if b.Samples == 0 {
			continue
		}
		s := p95.stroke
		if b.Missed > 0 {
			s = missed.stroke
		}
		s.Tip = fmt.Sprintf("block %d of node %d: p50 %s, p95 %s, %d missed", b.Seq, b.Producer, secs(b.P50), secs(b.P95), b.Missed)
		c.dots(p50.stroke, point{x(float64(b.At)), y(float64(b.P50))})
		c.dots(s, point{x(float64(b.At)), y(float64(b.P95))})
	}
	row := c.top + height + 8
	caption := func(from float64, text string) float64 {
		row += rowHeight + 6
		c.text(point{max(plotLeft, min(from, plotRight-letterWidth*float64(len(text)))), row - 13}, "start", ink, text)
		return row - 6
	}
	for _, e := range events {
		from := x(e.from.Seconds())
		y := caption(from, e.text)
		c.line(stroke{Colour: colour(5), Width: 6}, point{from, y}, point{max(from+2, x(e.to.Seconds())), y})
	}
	if len(churn) > 0 {
		y := caption(plotLeft, "churn: "+plural(len(churn), "node")+" left or joined")
		var points []point
		for _, at := range churn {
			points = append(points, point{x(at.Seconds()), y})
		}
		c.dots(stroke{Colour: colour(5), Width: 4}, points...)
	}
	return c
}

// episode is one row of a timeline.
type episode struct {
	from, to time.Duration
	text     string
}

// episodes returns a plan's events in order, and the times of its churn.
func episodes(p *plan.Plan) (events []episode, churn []time.Duration) {
	for _, f := range p.Faults {
		if f.Churn {
			churn = append(churn, f.At)
		} else if f.At < p.End {
			events = append(events, episode{f.At, f.Until(), describe(&f)})
		}
	}
	for i, phase := range p.Votes.Phases {
		if phase.Rate != p.Votes.Phases[0].Rate {
			events = append(events, episode{phase.From, p.PhaseEnd(i), fmt.Sprintf("votes: %v a second", phase.Rate)})
		}
	}
	slices.SortStableFunc(events, func(a, b episode) int { return cmp.Compare(a.from, b.from) })
	if more := len(events) - maxFaultRows; more > 0 {
		events = append(events[:maxFaultRows], episode{events[maxFaultRows].from, p.End, plural(more, "more event")})
	}
	return events, churn
}

func describe(f *plan.Fault) string {
	text := fmt.Sprintf("%s: %s", f.Kind, plural(len(f.Nodes), "node"))
	if f.OneWay {
		text += ", one way"
	}
	if f.Disk != "" && f.For > 0 {
		text += fmt.Sprintf(", disk %s", f.Disk)
	}
	return text
}

// spread draws when one block reached each part of the ID space.
func spread(r *check.Result) *chart {
	arrivals := r.Spread.Arrivals
	if len(arrivals) == 0 {
		return newChart("No block had samples", 0)
	}
	b := r.PerBlock[r.Spread.Block]
	var legend []key
	for i, class := range r.Plan.Classes {
		legend = append(legend, key{printable(class.Name), dot(colour(i))})
	}
	origin := key{"producer", stroke{Colour: ink, Width: 1.5, Dashed: true}}
	c := newChart(fmt.Sprintf("A typical block (at %.0f s) over the ID space", b.At), 230, append(legend, origin)...)
	high := 0.01
	for _, a := range arrivals {
		if a.Latency != check.Never {
			high = max(high, float64(a.Latency))
		}
	}
	title := "node ID, as a share of the ID space"
	if slices.ContainsFunc(arrivals, func(a check.Arrival) bool { return a.Latency == check.Never }) {
		title += "; nodes on the top edge never got the block"
	}
	x, y := c.xAxis(scale{high: 1, step: 0.125}, plotLeft, title), c.yAxis(scale{high: high * 1.1, unit: " s"}, c.bottom)
	place := func(node int) float64 { return x(float64(r.Plan.Nodes[node].Key.ID().Top()) / math.MaxUint64) }
	byClass := make([][]point, len(r.Plan.Classes))
	for _, a := range arrivals {
		class := r.Plan.Nodes[a.Node].Class
		byClass[class] = append(byClass[class], point{place(a.Node), y(float64(a.Latency))})
	}
	size := math.Round(min(7, max(2, 120/math.Sqrt(float64(len(arrivals))))))
	for i, points := range byClass {
		c.dots(stroke{Colour: colour(i), Width: size}, points...)
	}
	c.line(origin.stroke, point{place(b.Producer), c.top}, point{place(b.Producer), c.bottom})
	return c
}
