package metrics

import (
	"encoding/binary"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/larkcast/larkcast"
)

type fixed larkcast.Status

func (f fixed) Status() (larkcast.Status, error) { return larkcast.Status(f), nil }

// scrape returns the metrics of a node that has one of everything.
func scrape(t *testing.T) string {
	heads := make([]larkcast.Head, maxHeads+1)
	for i := range heads {
		binary.BigEndian.PutUint16(heads[i].Producer[:], uint16(i))
	}
	answer := httptest.NewRecorder()
	Handler(fixed{
		Network: "a \"quoted\"\nname", Notes: []larkcast.Note{{Code: "nat"}, {Code: "damaged_file", Text: "one"}, {Code: "damaged_file", Text: "another"}}, Heads: heads,
		Peers:        larkcast.PeerStatus{Buckets: []int{20, 7}},
		Traffic:      larkcast.TrafficStatus{UpMbit: 8, SentBytes: map[string]uint64{"live": 5, "repair": 1}},
		BlockLatency: larkcast.Histogram{Count: 3, SumSeconds: 4, BoundsSeconds: []float64{1, 2}, Within: []uint64{1, 2}},
		LateBlocks:   larkcast.LateBlocks{ByCause: map[string]uint64{"disk": 2}, NotLogged: 1},
		Calls:        map[string]larkcast.Calls{"signer": {Count: 2, Slow: 1, SumSeconds: 1.5}},
		Drops:        map[string]uint64{"replay": 2, "vote_forged": 3, "log_line": 4},
		Events:       map[string]uint64{"reroutes": 9, "fetched_bytes": 5},
	}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if answer.Code != http.StatusOK {
		t.Fatal(answer.Body)
	}
	return answer.Body.String()
}

func TestAStatusBecomesWellFormedMetrics(t *testing.T) {
	text := scrape(t)
	for _, want := range []string{
		`network="a \"quoted\"\nname"`,
		`larkcast_note{code="damaged_file"} 1`,
		`larkcast_bucket_contacts{bucket="1"} 7`,
		`larkcast_sent_bytes_total{class="live"} 5`,
		`larkcast_link_bytes_per_second{direction="up"} 1e+06`,
		`larkcast_block_latency_seconds_bucket{le="2"} 2`,
		`larkcast_late_blocks_total{cause="disk"} 2`,
		`larkcast_late_blocks_not_logged_total 1`,
		`larkcast_drops_total{cause="replay"} 2`,
		`larkcast_events_total{event="reroutes"} 9`,
		`larkcast_dropped_votes_total{cause="vote_forged"} 3`,
		`larkcast_dropped_log_lines_total 4`,
		`larkcast_event_bytes_total{event="fetched_bytes"} 5`,
		`larkcast_drops_total{cause="malformed"} 0`,
		`larkcast_events_total{event="timer_loops"} 0`,
		`larkcast_heads 1001`,
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %s", want)
		}
	}
	if series := strings.Count(text, "larkcast_head_seq{"); series != maxHeads {
		t.Errorf("%d producers have a series", series)
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Error(problems, err)
	}
}

var (
	metricName = regexp.MustCompile(`\b(larkcast_[a-z_]*[a-z]|process_[a-z_]+)\b`)
	labelValue = regexp.MustCompile(`(?:cause|event|code|class)=~?\\?"([a-z_|]+)`)
)

func TestTheDashboardAlertsAndManualNameOnlyWhatExists(t *testing.T) {
	text, code, root := scrape(t), source(t, "*.go", "internal/[^l]*"), os.DirFS("../../..")
	for _, file := range []string{"deploy/dashboard.json", "deploy/alerts.yml", "docs/metrics.md"} {
		content, err := fs.ReadFile(root, file)
		names := metricName.FindAllString(string(content), -1)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s names no metric: %v", file, err)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(text) {
				t.Errorf("%s names the metric %s", file, name)
			}
		}
		for _, match := range labelValue.FindAllStringSubmatch(string(content), -1) {
			for value := range strings.SplitSeq(match[1], "|") {
				if !strings.Contains(code, `"`+value+`"`) && !strings.Contains(code, `"drop_`+value+`"`) {
					t.Errorf("%s names the label value %s", file, value)
				}
			}
		}
	}
}

// source returns the Go code in and below the repository's paths that match some patterns, without tests.
func source(t *testing.T, patterns ...string) string {
	var code strings.Builder
	root := os.DirFS("../../..")
	add := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(root, file)
		code.Write(content)
		return err
	}
	for _, pattern := range patterns {
		paths, _ := fs.Glob(root, pattern) // the patterns are well formed
		for _, path := range paths {
			if err := fs.WalkDir(root, path, add); err != nil {
				t.Fatal(err)
			}
		}
	}
	return code.String()
}
