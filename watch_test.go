package larkcast

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestAFloodOfLateBlocksIsCountedWholeAndLoggedInPart(t *testing.T) {
	const blocks = 5000
	var log strings.Builder
	e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.NewTextHandler(&log, nil)), nil)
	w := &watch{node: new(Node), env: e, latency: Histogram{Within: make([]uint64, len(latencyBounds))}}
	late := latency.Timing{Header: &block.Header{Producer: Key{1}}, Took: 2 * time.Hour}
	late.Spent[latency.Disk] = late.Took
	for range blocks {
		w.timed(late)
	}
	w.sumUpUnlogged()
	w.sumUpUnlogged()

	counts := w.lateBlocks()
	if w.latency.Count != blocks || w.latency.Within[len(latencyBounds)-1] != 0 || counts.ByCause["disk"] != blocks {
		t.Errorf("the histogram is %+v, and the counts are %+v", w.latency, counts)
	}
	if counts.NotLogged != blocks-lateLogBurst || strings.Count(log.String(), "\n") != lateLogBurst+1 || !strings.HasSuffix(log.String(), "not_logged=4950\n") {
		t.Errorf("%d were not logged, and the log is\n%s", counts.NotLogged, &log)
	}
	log.Reset()
	e.SetClock(time.Second, time.Time{})
	w.timed(late)
	if !strings.Contains(log.String(), "seconds=7200 cause=disk") {
		t.Errorf("a second later the log has %q", &log)
	}
}
