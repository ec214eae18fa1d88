package check_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/report"
)

func TestEachReportNamesTheWorstNode(t *testing.T) {
	w := newWorld(t)
	dsl := w.plan.Classes[0]
	dsl.Name = "dsl"
	w.plan.Classes, w.plan.Nodes[5].Class = append(w.plan.Classes, dsl), 1
	w.delay(4, 5, 12*sec)
	w.delay(4, 6, 11*sec)
	r := w.expect()
	var out bytes.Buffer
	if err := errors.Join(report.Text(&out, r), report.HTML(&out, r), report.JSON(&out, r)); err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]int{
		"fibre 2.000 s, dsl 3.000 s, worst node 3.000 s (node 5 on dsl)": 2,
		`"worst_node":5,"worst_node_p99":3`:                              2, // of all, and of its class
		`"worst_node":6,"worst_node_p99":2`:                              1,
	} {
		if got := strings.Count(out.String(), text); got != want {
			t.Errorf("%s comes %d times, want %d", text, got, want)
		}
	}
}
