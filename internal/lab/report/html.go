package report

import (
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"io"

	"github.com/larkcast/larkcast/internal/lab/check"
)

//go:embed page.html
var pageText string

var templates = template.Must(template.New("page").Parse(pageText))

var errNoResults = errors.New("there is no run to report")

type page struct {
	Comparison *chart
	Runs       []column
}

// column is one run. Every column has the same rows, so that they line up.
type column struct {
	Title     string
	Headlines []headline
	Verdicts  []verdict
	Charts    []*chart
	Figures   []figure
	Notes     []string
}

type headline struct {
	figure
	Bad bool
}

// HTML writes one page, which needs no other file and no script, with the runs side by side.
func HTML(w io.Writer, results ...*check.Result) error {
	if len(results) == 0 {
		return errNoResults
	}
	var p page
	if len(results) > 1 {
		p.Comparison = curvesByRun(results)
	}
	times, sizes := latencyScale(results), uploadScale(results)
	for _, r := range results {
		p.Runs = append(p.Runs, column{
			Title: title(r), Headlines: headlines(r), Verdicts: verdicts(r), Figures: figures(r), Notes: hostNotes(r),
			Charts: []*chart{curvesByLink(r, times), uploadBars(r, sizes), timeline(r), spread(r)},
		})
	}
	return templates.Execute(w, p)
}

// SVG writes the latency curves alone: by link class for one run, and one for each of several.
func SVG(w io.Writer, results ...*check.Result) error {
	switch len(results) {
	case 0:
		return errNoResults
	case 1:
		return templates.ExecuteTemplate(w, "chart", curvesByLink(results[0], latencyScale(results)))
	default:
		return templates.ExecuteTemplate(w, "chart", curvesByRun(results))
	}
}

func headlines(r *check.Result) []headline {
	p95, votes := "none", "none"
	if r.Samples > 0 {
		p95 = secs(r.Latency.P95)
	}
	if r.Votes.Offered > 0 {
		votes = percent(r.Votes.Delivered)
	}
	return []headline{
		{figure{"block latency, p95", p95}, r.Latency.P95 > check.LatencyLimit},
		{figure{"block sizes of upload", fmt.Sprintf("%.2f", r.Upload.Mean)}, r.Upload.Mean > float64(r.Beta+2)},
		{figure{"blocks missed", fmt.Sprint(r.Missed)}, r.Missed > 0},
		{figure{"votes delivered", votes}, r.Broken[check.VotesLost] > 0},
	}
}
