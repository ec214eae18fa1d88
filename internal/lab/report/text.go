package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/larkcast/larkcast/internal/lab/check"
)

// JSON writes a result as one object on one line.
func JSON(w io.Writer, r *check.Result) error { return json.NewEncoder(w).Encode(r) }

// Text writes a result's figures, and then the verdict on each promise.
func Text(w io.Writer, r *check.Result) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s\n\n", title(r))
	for _, f := range figures(r) {
		fmt.Fprintf(&text, "%-11s %s\n", f.Name, f.Value)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "\nLink\tsamples\tp50\tp95\tp99\tworst node's p99\tupload\n")
	for _, class := range r.Plan.Classes {
		if l, ok := r.Latency.ByLink[class.Name]; ok {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%.2f\n",
				printable(class.Name), l.Samples, secs(l.P50), secs(l.P95), secs(l.P99), secs(l.WorstNodeP99), r.Upload.ByLink[class.Name])
		}
	}
	writeTimeline(table, r.Timeline)
	if err := table.Flush(); err != nil {
		return err
	}
	text.WriteByte('\n')
	for _, note := range hostNotes(r) {
		fmt.Fprintln(&text, note)
	}
	for _, v := range verdicts(r) {
		fmt.Fprintf(&text, "Promise %d  %-24s %s\n", v.Number, v.Name, v.Outcome)
		for _, detail := range v.Details {
			fmt.Fprintf(&text, "    %s\n", detail)
		}
	}
	_, err := text.WriteTo(w)
	return err
}
