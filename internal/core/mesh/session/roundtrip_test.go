package session_test

import (
	"testing"
	"time"
)

func TestAnOutageDuringAHandshakeIsNotTakenForItsRoundTrip(t *testing.T) {
	for name, lost := range map[string]func(f flight, caller *node) bool{
		"Hellos are lost":   func(f flight, caller *node) bool { return f.from == caller.addr },
		"Welcomes are lost": func(f flight, caller *node) bool { return f.Addr == caller.addr },
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := newPair()
			w.drop = func(f flight) bool { return lost(f, a) }
			a.dial(b)
			w.run(3 * time.Second)
			w.drop = nil
			a.Insist(b.addr)
			w.run(100 * time.Millisecond)
			mustTalk(t, a, b)
			for _, n := range []*node{a, b} {
				if rtt := n.sessions[0].RTT; rtt < 20*time.Millisecond || rtt > 520*time.Millisecond {
					t.Errorf("%v takes a round trip of 20 ms for %v", n.addr, rtt)
				}
			}
		})
	}
}
