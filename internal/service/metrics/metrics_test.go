package metrics

import (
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
	answer := httptest.NewRecorder()
	Handler(fixed{
		Network: "a \"quoted\"\nname", Notes: []larkcast.Note{{Code: "nat"}, {Code: "damaged_file", Text: "one"}, {Code: "damaged_file", Text: "another"}}, Heads: make([]larkcast.Head, 1),
		Peers:        larkcast.PeerStatus{Buckets: []int{20, 7}},
		Traffic:      larkcast.TrafficStatus{UpMbit: 8, SentBytes: map[string]uint64{"live": 5, "repair": 1}},
		BlockLatency: larkcast.Histogram{Count: 3, SumSeconds: 4, BoundsSeconds: []float64{1, 2}, Within: []uint64{1, 2}},
		LateBlocks:   larkcast.LateBlocks{ByCause: map[string]uint64{"disk": 2}, NotLogged: 1},
		Drops:        map[string]uint64{"replay": 2}, Events: map[string]uint64{"reroutes": 9},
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
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %s", want)
		}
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
	text, source, root := scrape(t), productSource(t), os.DirFS("../../..")
	for _, file := range []string{"deploy/dashboard.json", "deploy/alerts.yml", "docs/operations.md"} {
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
				if !strings.Contains(source, `"`+value+`"`) && !strings.Contains(source, `"drop_`+value+`"`) {
					t.Errorf("%s names the label value %s", file, value)
				}
			}
		}
	}
}

// productSource returns the code in which counters, classes and notes get their names.
func productSource(t *testing.T) string {
	var source strings.Builder
	root := os.DirFS("../../..")
	for _, pattern := range []string{"*.go", "internal/[^l]*/*/*.go", "internal/core/*.go", "internal/core/*/*/*.go"} {
		files, _ := fs.Glob(root, pattern) // the patterns are well formed
		for _, file := range files {
			content, err := fs.ReadFile(root, file)
			if err != nil {
				t.Fatal(err)
			} else if !strings.HasSuffix(file, "_test.go") {
				source.Write(content)
			}
		}
	}
	return source.String()
}
