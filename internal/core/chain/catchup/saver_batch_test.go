package catchup

import (
	"testing"
	"time"
)

type disk struct {
	sync time.Duration
	rate float64 // bytes a second
}

// saturate writes full batches of blocks of 500 KB, and returns how long the last took. Every third has three syncs.
func (d disk) saturate(s *batchSize, writes int) (took time.Duration) {
	const size = 500_000
	for i := range writes {
		blocks, syncs := (s.most()+size-1)/size, 1+2*(i%3%2)
		if i == 0 {
			blocks = 1
		}
		took = time.Duration(syncs)*d.sync + time.Duration(float64(blocks*size)/d.rate*float64(time.Second))
		s.wrote(blocks, blocks*size, took)
	}
	return took
}

func TestBatchesGrowWhereSyncsAreSlowAndNotWhereBytesAre(t *testing.T) {
	var s batchSize
	slowSyncs, slowBytes, fast := disk{400 * time.Millisecond, 1e9}, disk{time.Millisecond, 10e6}, disk{2 * time.Millisecond, 1e9}
	for range 2 { // and so after each of the others
		if took := fast.saturate(&s, 100); took > 15*time.Millisecond || s.most() < 4<<20 {
			t.Errorf("a fast disk takes batches of %d bytes, in %v", s.most(), took)
		}
		if slowSyncs.saturate(&s, 4); s.most() != mostBatch {
			t.Errorf("after four slow syncs a batch has %d bytes", s.most())
		}
		if took := slowBytes.saturate(&s, 100); took > 300*time.Millisecond {
			t.Errorf("at 10 MB a second a live block waits for %v", took)
		}
	}
}
