package health

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestTwin_OnlyARecentBlockShowsOne(t *testing.T) {
	for took, want := range map[time.Duration]int{time.Second: 1, 90 * time.Minute: 0} {
		m := &Monitor{env: env.New([32]byte{}, 2*time.Hour, time.Time{}, nil, nil)}
		if m.noteTwin(latency.Timing{Header: new(block.Header), Took: took}); len(m.twinNotes()) != want {
			t.Errorf("after a block that took %v the notes are %v", took, m.twinNotes())
		}
	}
}
