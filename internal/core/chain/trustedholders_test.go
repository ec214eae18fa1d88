package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// withFiveTrusted has two of them among the first four nodes, and a key with one block.
func withFiveTrusted(t *testing.T) (*world, *block.Header) {
	w := newWorld(t, 12, 1)
	trusting(1, 2, 5, 6, 7)(w)
	return w, w.history(1, 1, 100)[0]
}

func TestTrustedHolders_SpreadAConfirmedBlockAfterTheSeal(t *testing.T) {
	t.Parallel()
	for name, retires := range map[string]bool{"former": false, "retired at an earlier block": true} {
		t.Run(name, func(t *testing.T) {
			w, first := withFiveTrusted(t)
			w.isolate(0, 1, 2, 3)
			last, removal := w.nodes[0].publish(100), removing
			if w.run(15 * time.Second); retires {
				removal = retiringAt(first)
			}
			w.setNetwork(w.nodes, removal)
			w.stopWhile(w.nodes[:4], func() { w.run(2 * window) })
			w.until(time.Minute, "all have the confirmed block", func() bool {
				return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.holds(last) })
			})
		})
	}
}

func TestTrustedHolders_OfUnequalEndsSpreadWhatBothHold(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "lacks the confirmed block")
	w, first := withFiveTrusted(t)
	w.isolate(0, 1, 2, 3)
	confirmed := w.nodes[0].publish(100)
	w.isolate(0, 1)
	w.nodes[2].kill()
	w.nodes[3].kill()
	w.extend(confirmed, 1, w.nodes[:2])
	w.setNetwork(slices.Concat(w.nodes[:2], w.nodes[4:]), retiringAt(first))
	w.isolate()
	w.redial()
	w.nodes[2].restart(nil)
	if w.run(time.Minute); !w.nodes[11].holds(confirmed) {
		t.Error("a node lacks the confirmed block")
	}
}

// forgeAmong has some nodes take a thief's block long after the others have removed its key, and then gives them the same lists.
func forgeAmong(t *testing.T, unaware int, removal func(ends ...*block.Header) func(*network.Network)) {
	t.Parallel()
	w, last := withFiveTrusted(t)
	w.isolate([]int{0, 1, 2}[:unaware]...)
	w.setNetwork(w.nodes[unaware:], removal(last))
	w.run(2 * window)
	forged := w.extend(last, 1, w.nodes[:unaware])[0]
	w.setNetwork(w.nodes[1:unaware], func(*network.Network) {})
	w.isolate()
	w.redial()
	if w.run(time.Minute); w.nodes[5].holds(forged) || w.nodes[11].holds(forged) {
		t.Error("the thief's block has spread")
	}
}

func asFormer(...*block.Header) func(*network.Network) { return removing }

func TestTrustedHolders_OneIsNotEnough(t *testing.T) { forgeAmong(t, 2, asFormer) }

func TestTrustedHolders_TwoPassNoListedSeal(t *testing.T) { forgeAmong(t, 3, sealingAt) }

// They hold the same if the key's owner has had that block confirmed.
func TestTrustedHolders_TwoThatLagSpreadNoForgedBlock(t *testing.T) {
	knownbug.Expect(t, "the thief's block")
	forgeAmong(t, 3, asFormer)
}
