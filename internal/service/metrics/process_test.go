package metrics

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

func TestTheProcessHasTheMetricsThatThePrometheusClientGives(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("most of them need /proc")
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	ours, err := parser.TextToMetricFamilies(strings.NewReader(scrape(t)))
	if err != nil {
		t.Fatal(err)
	}
	theirs, err := prometheus.DefaultGatherer.Gather()
	if err != nil || len(theirs) == 0 {
		t.Fatal(theirs, err)
	}
	steady := []string{"go_gc_gogc_percent", "go_gc_gomemlimit_bytes", "process_max_fds", "process_start_time_seconds", "process_virtual_memory_max_bytes"}
	for _, want := range theirs {
		got := ours[want.GetName()]
		if got == nil || got.GetType() != want.GetType() {
			t.Errorf("%s is not a %v among %v", want.GetName(), want.GetType(), slices.Sorted(maps.Keys(ours)))
			continue
		}
		value, wanted := got.GetMetric()[0].GetGauge().GetValue(), want.GetMetric()[0].GetGauge().GetValue()
		if slices.Contains(steady, want.GetName()) && math.Abs(value-wanted) > 1 {
			t.Errorf("%s is %v, want %v", want.GetName(), value, wanted)
		}
	}
	parts := 0.0
	for _, part := range []string{"heap", "stack", "mspan", "mcache", "buck_hash", "gc", "other"} {
		parts += ours["go_memstats_"+part+"_sys_bytes"].GetMetric()[0].GetGauge().GetValue()
	}
	if total := ours["go_memstats_sys_bytes"].GetMetric()[0].GetGauge().GetValue(); total == 0 || parts != total {
		t.Errorf("the parts of %v bytes come to %v", total, parts)
	}
}
