package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/block"
)

func TestOnlyTheSmallerSideOfAPartitionFindsItselfBehind(t *testing.T) {
	for name, c := range map[string]struct {
		side   []int // of ten nodes, those that are parted from both producers
		away   time.Duration
		behind bool
	}{
		"most":              {[]int{4, 5, 6, 7, 8, 9}, 20 * time.Second, false},
		"most, for minutes": {[]int{4, 5, 6, 7, 8, 9}, 4 * time.Minute, false},
		"half":              {[]int{5, 6, 7, 8, 9}, 20 * time.Second, false},
		"few":               {[]int{6, 7, 8, 9}, 20 * time.Second, true},
		"few, for minutes":  {[]int{6, 7, 8, 9}, 4 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10, 2)
			w.history(2, 1, 100)
			w.isolate(c.side...)
			var headers []*block.Header
			for i := range 200 {
				headers = append(headers, w.nodes[i%2].answer(w.body(2000), 0).Header)
			}
			w.run(c.away)
			w.isolate()
			w.spread(headers...)
			if times := w.nodes[9].count("became_unready"); times > 0 != c.behind {
				t.Errorf("it became unready %d times", times)
			}
		})
	}
}

func TestANodeThatStartedInsideAPartitionFindsItselfBehind(t *testing.T) {
	w := newWorld(t, 10, 2)
	w.isolate(6, 7, 8, 9)
	var headers []*block.Header
	for i := range 200 {
		headers = append(headers, w.nodes[i%2].answer(w.body(2000), 0).Header)
	}
	w.run(time.Second)
	n := w.nodes[9]
	n.restart(nil)
	w.run(20 * time.Second)
	w.ready(n)
	w.isolate()
	if w.spread(headers...); n.count("became_unready") == 0 {
		t.Error("it stayed ready")
	}
}

func TestPeersThatHaveRestartedAreNotTakenForTheOtherSide(t *testing.T) {
	w := newWorld(t, 10, 2)
	n := w.nodes[9]
	for _, other := range w.nodes[2:6] {
		other.kill()
	}
	w.run(8 * time.Second)
	for _, other := range w.nodes[2:6] {
		n.peers[other.index].Gone = true
		delete(n.peers, other.index)
		other.restart(nil)
	}
	w.isolate(0, 1)
	var headers []*block.Header
	for i := range 200 {
		headers = append(headers, w.nodes[i%2].answer(w.body(2000), 0).Header)
	}
	w.run(15 * time.Second)
	w.isolate()
	if w.spread(headers...); n.count("became_unready") > 0 {
		t.Error("it became unready")
	}
}
