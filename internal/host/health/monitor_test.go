package health

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestAFloodOfLateBlocksIsCountedWholeAndLoggedInPart(t *testing.T) {
	const blocks = 5000
	var log strings.Builder
	e := env.New([32]byte{}, 0, time.Time{}, slog.New(slog.NewTextHandler(&log, nil)), nil)
	m := NewMonitor(e, ident.Key{}, nil)
	late := latency.Timing{Header: &block.Header{Producer: ident.Key{1}}, Took: 2 * time.Hour}
	late.Spent[latency.Disk] = late.Took
	for range blocks {
		m.Timed(late)
	}
	m.sumUpUnlogged()
	m.sumUpUnlogged()

	counts := m.lateBlocks()
	if m.latency.Count != blocks || m.latency.Within[len(latencyBounds)-1] != 0 || counts.ByCause["disk"] != blocks {
		t.Errorf("the histogram is %+v, and the counts are %+v", m.latency, counts)
	}
	if counts.NotLogged != blocks-lateLogBurst || strings.Count(log.String(), "\n") != lateLogBurst+1 || !strings.HasSuffix(log.String(), "not_logged=4950\n") {
		t.Errorf("%d were not logged, and the log is\n%s", counts.NotLogged, &log)
	}
	log.Reset()
	e.SetClock(time.Second, time.Time{})
	m.Timed(late)
	if !strings.Contains(log.String(), "seconds=7200 cause=disk") {
		t.Errorf("a second later the log has %q", &log)
	}
}
