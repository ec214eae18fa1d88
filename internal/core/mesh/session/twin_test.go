package session_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Two nodes with one key take each other's sessions. One that always came just after the other left it with none.
func TestATwinDoesNotShutTheOtherOut(t *testing.T) {
	w, first, second := newPair()
	second.key = first.key
	second.start("test")
	twins := []*node{first, second}
	var peers []*node
	for _, addr := range []string{"10.0.1.1:1", "10.0.2.1:1", "10.0.3.1:1", "10.0.4.1:1"} {
		peers = append(peers, w.add(addr, "test"))
	}
	for _, twin := range twins {
		for _, p := range peers {
			twin.dial(p)
		}
		w.run(100 * time.Millisecond)
	}
	const step, window = 10 * time.Millisecond, 5 * time.Second
	for range 6 {
		heard := map[*node]time.Duration{}
		for range window / step {
			for _, twin := range twins {
				for _, s := range twin.sessions {
					d, _ := twin.Seal(s, &wire.Ping{}, nil)
					twin.emit(d)
				}
				if slices.ContainsFunc(peers, func(p *node) bool { return p.SessionAt(twin.addr) != nil }) {
					heard[twin] += step
				}
			}
			w.run(step)
		}
		if least := min(heard[first], heard[second]); least < window/4 {
			t.Fatalf("in the %v until %v, one had a peer for only %v", window, w.now, least)
		}
	}
}
