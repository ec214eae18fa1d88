package report_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/report"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const hostile = "<script>\x1b[2J"

// judged returns a run of the built-in scenario in which only the first block is published. It
// reaches the given number of nodes, each a step after the one before. With none, nothing happens.
func judged(t *testing.T, reached int, step time.Duration, hosts ...record.Host) *check.Result {
	s := scenario.Builtin()
	s.Name, s.Links[1].Name = hostile, hostile
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	const slot = 2 // the first that is measured
	h := &block.Header{Producer: p.Nodes[p.Slots[slot].Producer].Key, Seq: 1, Hash: ident.Hash{1}}
	whole := &record.Record{Mode: record.Real, Strategy: "striped", Scenario: s, Hosts: []record.Host{{Limits: []string{hostile}}}}
	if len(hosts) > 0 {
		whole.Hosts, whole.Machines = hosts, len(hosts)
	}
	schedule := p.Schedule()
	for i := range p.Nodes {
		r := record.NewRecorder(i, schedule)
		if i == p.Slots[slot].Producer && reached > 0 {
			r.Offered(0, slot, h.Hash)
			r.Saved(0, h)
		} else if i < reached {
			r.Saved(time.Duration(i+1)*step, h)
		}
		whole.Nodes = append(whole.Nodes, &r.Node)
	}
	result, err := check.Run(p, whole)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestJSONHasTheKeysThatScriptsRelyOn(t *testing.T) {
	var out bytes.Buffer
	var got map[string]any
	if err := errors.Join(report.JSON(&out, judged(t, 12, time.Millisecond)), json.Unmarshal(out.Bytes(), &got)); err != nil {
		t.Fatal(err)
	}
	for table, keys := range map[string]string{
		"":          "mode nodes blocks samples missed violations",
		"latency_s": "p50 p95 p99 floor_p95 delivery_p95 worst_block_p95 nodes_with_p95_over_1500ms",
		"publishes": "offered accepted confirmed",
		"upload":    "mean repair_mean relay_mean_worst_block max_relay max_producer by_link",
		"votes":     "accepted delivered worst_node p95_s upload",
		"cost":      "cpu_ms_per_node_block rss_mb_p95",
	} {
		in := got
		if table != "" {
			in, _ = got[table].(map[string]any)
		}
		for key := range strings.FieldsSeq(keys) {
			if _, ok := in[key]; !ok {
				t.Errorf("no %s in %q", key, table)
			}
		}
	}
}

func TestTextGivesEachVerdict(t *testing.T) {
	var out strings.Builder
	if err := report.Text(&out, judged(t, 12, time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"16 real processes", "p95 never", "OVER the 1.5 s limit", "Everyone gets it         BROKEN", "still lacks block 1", "No flooding              kept"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
	if strings.Contains(out.String(), "\x1b") {
		t.Error("a name's control character reached the terminal")
	}
}

func TestDrawingsHoldOnlyNumbersAndText(t *testing.T) {
	fast, slow, partial, empty := judged(t, 16, time.Millisecond), judged(t, 16, time.Second), judged(t, 9, time.Millisecond), judged(t, 0, 0)
	for _, results := range [][]*check.Result{{fast}, {slow}, {partial}, {empty}, {fast, slow, partial, empty}} {
		var page, curves bytes.Buffer
		if err := errors.Join(report.HTML(&page, results...), report.SVG(&curves, results...)); err != nil {
			t.Fatal(err)
		}
		for _, bad := range []string{"<script", "NaN", "Inf", "ZgotmplZ", "src="} {
			if strings.Contains(page.String()+curves.String(), bad) {
				t.Errorf("%q in a drawing of %d runs", bad, len(results))
			}
		}
		if got := strings.Count(page.String(), "<svg"); got != 4*len(results)+min(1, len(results)-1) {
			t.Errorf("%d charts for %d runs", got, len(results))
		}
		for d := xml.NewDecoder(&curves); ; {
			if _, err := d.Token(); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatal("the SVG is not XML:", err)
			}
		}
	}
}

func TestTheReportCountsViolationsOnSoundMachines(t *testing.T) {
	starved := record.Host{Index: 1, Load: record.Load{Uses: []record.Use{{User: 800, Stolen: 200}}}}
	result := judged(t, 1, 0, record.Host{}, starved)
	sound, all := result.OnSound[check.Lacking], result.Broken[check.Lacking]
	var out bytes.Buffer
	if err := report.Text(&out, result); err != nil {
		t.Fatal(err)
	}
	if 3*sound < all || 3*sound > 2*all || !strings.Contains(out.String(), fmt.Sprintf(`%d of the %d of the kind "lacking" were on sound`, sound, all)) {
		t.Errorf("%d of %d are on the sound one of two machines:\n%s", sound, all, &out)
	}
}
