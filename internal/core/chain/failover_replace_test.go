package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// staleReplacement has a primary replace its block 2 while it is cut off, and die. Its standby's block 2 is then confirmed,
// and the primary comes back. Node 2 is a second standby.
func staleReplacement(t *testing.T) (w *world, primary, standby *node, confirmed chain.Request) {
	w, primary, standby = sharedKey(t)
	w.nodes[2].signers = standby.signers
	w.nodes[2].restart(nil)
	w.ready(w.nodes...)
	w.isolate(primary.index)
	primary.submit(chain.Request{Body: w.body(100)})
	stale := primary.submit(chain.Request{Seq: 2, Body: w.body(100), Replace: true}).Header
	primary.kill()
	w.run(2 * time.Second)
	confirmed = chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100)}
	later := w.confirm(standby.submit(confirmed))
	w.isolate()
	primary.restart(nil)
	w.ready(primary)
	w.spread(stale, later)
	return w, primary, standby, confirmed
}

// wantGoneOn checks that a key has a next block confirmed through a node, and that every stream has that and an earlier one.
func (n *node) wantGoneOn(confirmed chain.Request) {
	w := n.world
	w.t.Helper()
	next := w.confirm(n.submit(chain.Request{Producer: confirmed.Producer, Body: w.body(100)}))
	w.wantOnEveryStream(crypto.Sum(confirmed.Body), next.Hash)
}

func TestAStandbyKeepsItsConfirmedBlockAgainstAnEarlierReplacement(t *testing.T) {
	t.Parallel()
	w, _, standby, confirmed := staleReplacement(t)
	w.confirm(standby.submit(confirmed))
	standby.wantGoneOn(confirmed)
}

func TestAPrimaryKeepsAConfirmedBlockAgainstItsEarlierReplacement(t *testing.T) {
	t.Parallel()
	_, primary, _, confirmed := staleReplacement(t)
	primary.wantGoneOn(confirmed)
}

func TestAThirdNodeKeepsAConfirmedBlockAgainstAnEarlierReplacement(t *testing.T) {
	t.Parallel()
	w, _, _, confirmed := staleReplacement(t)
	w.nodes[2].wantGoneOn(confirmed)
}

func TestAPrimaryKeepsAReplacementThatItsPeersSavedBeforeALaterBlock(t *testing.T) {
	t.Parallel()
	wantReplacementKept(t, true)
}

func TestAPrimaryKeepsAReplacementThatWasConfirmedAfterALaterBlockSpread(t *testing.T) {
	t.Parallel()
	wantReplacementKept(t, false)
}

// wantReplacementKept has a primary replace its block 2 and die. A standby's own block 2 spreads, and it has the replacement
// confirmed. Every stream must have that when the primary goes on, whichever of the two its peers have saved first.
func wantReplacementKept(t *testing.T, replacementFirst bool) {
	w, primary, standby := sharedKey(t)
	w.isolate(primary.index)
	primary.submit(chain.Request{Body: w.body(100)})
	confirmed := chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100), Replace: true}
	replacement := primary.submit(confirmed).Header
	primary.kill()
	w.isolate(standby.index)
	w.run(2 * time.Second)
	failedBody := w.body(100)
	failed := standby.submit(chain.Request{Producer: primary.key, Body: failedBody}).Header
	bodies := map[*block.Header][]byte{replacement: confirmed.Body, failed: failedBody}
	order := []*block.Header{failed, replacement}
	if replacementFirst {
		slices.Reverse(order)
	}
	for _, h := range order {
		for _, n := range w.nodes[2:] {
			n.push(h, bodies[h])
		}
		w.run(time.Second)
	}
	w.isolate()
	w.spread(replacement, failed)
	w.confirm(standby.submit(confirmed))
	primary.restart(nil)
	w.ready(primary)
	primary.wantGoneOn(confirmed)
}

func TestARepeatSucceedsThoughItsBlockWasConfirmedUnheardInAnEarlierRun(t *testing.T) {
	t.Parallel()
	w, primary, standby, failed, confirmed := failedOver(t, "")
	w.isolate()
	w.spread(failed.Header)
	standby.restart(nil)
	w.ready(standby)
	w.wantOnEveryStream(w.confirmBeside(standby.submit(confirmed), failed.Header).Hash)
	w.confirmBeside(primary.submit(confirmed), failed.Header)
}

func TestALongerBranchThatFailedDoesNotDisplaceAConfirmedBlock(t *testing.T) {
	t.Parallel()
	w, primary, standby, failed, confirmed := failedOver(t, "")
	third := primary.answer(w.body(100), 0).Header
	w.isolate()
	w.spread(failed.Header, third)
	standby.wantGoneOn(confirmed)
}

func TestAReplacementBeneathAConfirmedBlockIsDeliveredBesideItsOriginal(t *testing.T) {
	t.Parallel()
	w, primary, standby := sharedKey(t)
	w.alterAll(withoutReceipts)
	original := chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100)}
	w.spread(primary.submit(original).Header)
	w.isolate(primary.index)
	w.alterAll(nil)
	replacement := primary.replace(2)
	third := w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)}))
	w.isolate()
	w.confirm(replacement)
	w.wantOnEveryStream(replacement.Header.Hash, third.Prev, third.Hash)
	w.confirmBeside(standby.submit(original), replacement.Header)
}

func (w *world) alterAll(alter func(wire.Message) wire.Message) {
	for _, n := range w.nodes {
		n.alter = alter
	}
}
