package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// overtaken has a primary replace its block 2 while it is cut off, and die. Its standby's block 2 is then confirmed,
// and the primary comes back. Node 2 is a second standby.
func overtaken(t *testing.T) (w *world, primary, standby *node, confirmed chain.Request) {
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

func wantBuiltOn(t *testing.T, next *block.Header, confirmed chain.Request) {
	t.Helper()
	if next.Prev != crypto.Sum(confirmed.Body) {
		t.Error("the next block does not name the confirmed one")
	}
}

func TestAStandbyKeepsItsConfirmedBlockAgainstAnEarlierReplacement(t *testing.T) {
	w, primary, standby, confirmed := overtaken(t)
	w.confirm(standby.submit(confirmed))
	wantBuiltOn(t, w.confirm(standby.submit(chain.Request{Producer: primary.key, Body: w.body(100)})), confirmed)
}

func TestAPrimaryGivesUpAReplacementThatALaterBlockHasOvertaken(t *testing.T) {
	_, primary, _, confirmed := overtaken(t)
	wantBuiltOn(t, primary.publish(100), confirmed)
}

func TestAThirdNodeKeepsAConfirmedBlockAgainstAnEarlierReplacement(t *testing.T) {
	knownbug.Expect(t, "does not name the confirmed one")
	w, primary, _, confirmed := overtaken(t)
	wantBuiltOn(t, w.confirm(w.nodes[2].submit(chain.Request{Producer: primary.key, Body: w.body(100)})), confirmed)
}

func TestAPrimaryKeepsAReplacementThatItsPeersSavedBeforeALaterBlock(t *testing.T) {
	wantReplacementKept(t, true)
}

func TestAPrimaryKeepsAReplacementThatWasConfirmedAfterALaterBlockSpread(t *testing.T) {
	knownbug.Expect(t, "does not name the confirmed one")
	wantReplacementKept(t, false)
}

// wantReplacementKept has a primary replace its block 2 and die. A standby's own block 2 fails, and it has the replacement
// confirmed. The primary must then build on that, whichever of the two its peers have saved first.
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
	wantBuiltOn(t, primary.publish(100), confirmed)
}
