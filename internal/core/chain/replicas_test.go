package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
)

// sharedSentryWorld has five nodes, of which some validators are behind one sentry. Node 0 produces, and needs three replicas.
func sharedSentryWorld(t *testing.T, sentry int, validators ...int) *world {
	w := idleWorld(t, 5, 1)
	w.network.Confirmations = 3
	w.seed = w.nodes[sentry]
	for _, i := range validators {
		w.nodes[i].sentry, w.nodes[i].nat = w.nodes[sentry], true
	}
	w.parted = func(a, b int) bool {
		return a != sentry && b != sentry && (w.nodes[a].sentry != nil || w.nodes[b].sentry != nil)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	return w
}

func TestValidatorsCountAsReplicas(t *testing.T) {
	t.Parallel()
	for _, w := range []*world{sharedSentryWorld(t, 1, 0, 2, 3), sharedSentryWorld(t, 0, 1, 2, 3)} { // for each other, and for their sentry
		p := w.nodes[0].answer(w.body(100), 0)
		w.wantCopiesWhenConfirmed(p, p.Header)
	}
}

func TestValidatorsCountAsReplicasForANodeAtAnotherSite(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "not within 10s: the block is confirmed")
	w := sharedSentryWorld(t, 1, 2, 3)
	w.confirm(w.nodes[0].offer(w.body(100), 0))
}

func TestValidatorsAreNoReplicasWhileTheirSentryHasEnoughContacts(t *testing.T) {
	t.Parallel()
	w := sharedSentryWorld(t, 1, 0, 2)
	w.network.Confirmations = 2
	w.nodes[3].alter, w.nodes[4].alter = withoutReceipts, withoutReceipts
	p := w.nodes[0].answer(w.body(100), 0)
	if w.run(15 * time.Second); p.Confirmed {
		t.Error("the block is confirmed by its own site")
	}
}

func TestAValidatorSaysThatItIsShortOfReceipts(t *testing.T) {
	t.Parallel()
	w := sharedSentryWorld(t, 1, 0)
	validator := w.nodes[0]
	w.nodes[3].kill()
	w.nodes[4].kill()
	pending := validator.offer(w.body(100), 0)
	w.until(15*time.Second, "it says so", func() bool { return validator.Status().ShortOfReceipts })
	w.nodes[4].restart(nil)
	w.confirm(pending)
	if validator.Status().ShortOfReceipts {
		t.Error("it still says so")
	}
}

// cutOffSite has a sentry, node 1, that has been cut off with the primary and some more validators. The primary's block 2
// has stayed pending there, and that of a standby outside has been confirmed. heal ends the cut.
func cutOffSite(t *testing.T, validators int) (w *world, primary *node, confirmed chain.Request, heal func()) {
	const public = 4
	w = idleWorld(t, 1+validators+public, 1)
	primary, sentry, standby := w.nodes[0], w.nodes[1], w.nodes[1+validators]
	w.seed, standby.signers = standby, []signer.Signer{signer.Of(primary.private)}
	for _, n := range slices.Concat(w.nodes[:1], w.nodes[2:standby.index]) {
		n.sentry, n.nat = sentry, true
	}
	cut := false
	w.parted = func(a, b int) bool {
		hidden := a != sentry.index && b != sentry.index && (w.nodes[a].sentry != nil || w.nodes[b].sentry != nil)
		return hidden || cut && min(a, b) < standby.index && max(a, b) >= standby.index
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(primary.publish(100))
	cut = true
	failed := primary.submit(chain.Request{Body: w.body(100)})
	confirmed = chain.Request{Producer: primary.key, Seq: 2, Body: w.body(100)}
	w.confirm(standby.submit(confirmed))
	if w.run(3 * time.Second); failed.Confirmed {
		t.Fatal("a site that is cut off has confirmed a block by itself")
	}
	return w, primary, confirmed, func() { cut = false }
}

func TestTheValidatorsOfASiteThatWasCutOffDoNotOutvoteAConfirmedBlock(t *testing.T) {
	t.Parallel()
	w, primary, confirmed, heal := cutOffSite(t, 6)
	primary.kill()
	heal()
	w.run(10 * time.Second)
	primary.restart(nil)
	w.ready(primary)
	primary.wantGoneOn(confirmed)
}

func TestAValidatorThatStartsAsItsSiteHealsWaitsForARival(t *testing.T) {
	t.Parallel()
	w, primary, confirmed, heal := cutOffSite(t, 1)
	primary.kill()
	primary.sentry.sync = 8 * time.Second
	heal()
	primary.restart(nil)
	w.ready(primary)
	if primary.Store.FindHeader(primary.key, confirmed.Seq, crypto.Sum(confirmed.Body)) == nil {
		t.Error("it is ready without the confirmed block")
	}
}

func TestAReplicaThatGetsANewKeyCountsOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	renamed, absent := w.nodes[2], w.nodes[3]
	absent.kill()
	pending := w.nodes[0].answer(w.body(100), 0)
	w.run(3 * time.Second)
	renamed.kill()
	renamed.private = keyOf(len(w.nodes))
	renamed.key = ident.KeyOf(renamed.private)
	for _, n := range w.nodes[:renamed.index] {
		n.peers[renamed.index].Gone = true
		delete(n.peers, renamed.index)
	}
	renamed.restart(nil)
	if w.run(10 * time.Second); pending.Confirmed {
		t.Fatal("two machines have given three confirmations")
	}
	absent.restart(nil)
	w.confirm(pending)
}
