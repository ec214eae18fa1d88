package session_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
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

// twinsOf has so many nodes with one key dial a peer in turn.
func twinsOf(count int) (w *world, peer *node, twins []*node) {
	w, peer, first := newPair()
	for i := range count {
		twin := w.add(fmt.Sprintf("10.0.1.%d:1", i+1), "test")
		twin.key = first.key
		twin.start("test")
		twin.dial(peer)
		w.run(100 * time.Millisecond)
		twins = append(twins, twin)
	}
	return w, peer, twins
}

func TestTheLastEightRunsOfAKeyAreHeardUntilItsSessionIsClosed(t *testing.T) {
	_, peer, twins := twinsOf(10)
	heard := func(twin *node) bool {
		peer.got = nil
		peer.receive(twin.addr, twin.seal().Bytes)
		return len(peer.got) > 0
	}
	for i, twin := range twins {
		if got := heard(twin); got != (i >= 2) {
			t.Errorf("run %d is heard: %v", i, got)
		}
	}
	if peer.Close(peer.sessions[0]); slices.ContainsFunc(twins, heard) {
		t.Error("a run is heard after the session was closed")
	}
}

// Blocks, streams and topics need the open session: see journal/bugs/twins-shut-each-other-out.md.
func TestAPeerKeepsASessionWithEachTwin(t *testing.T) {
	knownbug.Expect(t, "has no session")
	_, peer, twins := twinsOf(2)
	for i, twin := range twins {
		if peer.SessionAt(twin.addr) == nil {
			t.Errorf("twin %d has no session", i)
		}
	}
}
