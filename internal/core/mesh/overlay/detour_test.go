package overlay

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestOnlyANodeThatNeedsASilentAddressCallsItFromNewPorts(t *testing.T) {
	for name, c := range map[string]struct {
		seeds            int
		hidden, detoured bool
	}{
		"its only bootstrap node": {seeds: 1, detoured: true},
		"one of two sentries":     {seeds: 2, hidden: true, detoured: true},
		"one of three":            {seeds: 3},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t)
			n.found(c.seeds)
			node, detours := n.add(false), 0
			node.configure = func(config *Config) { config.BehindSentries = c.hidden }
			n.tap = func(from *testNode, d wire.Datagram) {
				if from == node && d.Detour {
					detours++
				}
			}
			node.start()
			if n.run(time.Minute); detours > 0 {
				t.Fatal("it made a detour while all answered")
			}
			n.nodes[0].Crash()
			if n.run(time.Minute); detours > 0 != c.detoured || detours > 30 {
				t.Errorf("it made %d detours", detours)
			}
		})
	}
}
