package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestEveryReplacementThatIsConfirmedOnAnySideOfACutIsHandedOver(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct{ sideOf, replacements []int }{
		{[]int{0, 1, 1, 1, 1, 1, 0}, []int{13, 15}},
		{[]int{0, 1, 2, 0, 1, 2}, []int{15, 15, 15}},
		{[]int{0, 1, 2, 3, 0, 1, 2, 3}, []int{11, 11, 11, 11}},
	} {
		w := idleWorld(t, len(c.sideOf), 1)
		w.network.Confirmations = 1
		a := w.nodes[0]
		for _, n := range w.nodes {
			n.signers = []signer.Signer{signer.Of(a.private)}
			n.start()
		}
		w.ready(w.nodes...)
		w.spread(a.publish(100))
		w.run(time.Second)
		w.parted = func(a, b int) bool { return c.sideOf[a] != c.sideOf[b] }
		w.run(2 * oneWay)
		var confirmed []ident.Hash
		for side, want := range c.replacements {
			for i := range publish.MaxSigned {
				p := w.nodes[side].submit(chain.Request{Producer: a.key, Seq: 1, Body: w.body(100), Replace: true})
				if i >= want && p.Err != nil {
					break
				}
				confirmed = append(confirmed, w.confirm(p).Hash)
			}
		}
		w.isolate()
		w.wantOnEveryStream(confirmed...)
		if capped := a.Status().Capped; len(capped) > 0 {
			t.Errorf("the status names %v", capped)
		}
	}
}

// apartAtSites has one key publish a block, and then cuts off from each other some sites at which it signs. The first few sentries are listed as trusted.
func apartAtSites(t *testing.T, sites, trusted int) (w *world, heal func()) {
	w = idleWorld(t, 2*sites, 1)
	w.network.Confirmations, w.seed = 1, w.nodes[sites]
	w.trust(w.nodes[sites : sites+trusted]...)
	a := w.nodes[0]
	for i, n := range w.nodes[:sites] {
		n.signers, n.sentry, n.nat = []signer.Signer{signer.Of(a.private)}, w.nodes[sites+i], true
	}
	cut := false
	w.parted = func(a, b int) bool { return a%sites != b%sites && (cut || min(a, b) < sites) }
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.spread(a.publish(100))
	w.run(time.Second)
	cut = true
	return w, func() { cut = false }
}

// replaceAtSites has one key sign all the replacements that it can at some sites that are cut off from each other.
// Each is a node behind a sentry, and so takes its side for the network. It checks that all reach every stream.
func replaceAtSites(t *testing.T, sites int) *world {
	w, heal := apartAtSites(t, sites, 0)
	a := w.nodes[0]
	var confirmed []ident.Hash
	for range publish.MaxSigned - 1 {
		calls := make([]chain.Progress, sites)
		for i, n := range w.nodes[:sites] {
			r := chain.Request{Producer: a.key, Seq: 1, Body: w.body(100), Replace: true}
			n.turn(func() { n.Publish(r, func(p chain.Progress) { calls[i] = p }) })
		}
		for i := range calls {
			confirmed = append(confirmed, w.confirm(&calls[i]).Hash)
		}
	}
	heal()
	w.until(time.Minute, "every node has every version", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.Store.Headers(a.key, 1)) <= len(confirmed) })
	})
	w.wantOnEveryStream(confirmed...)
	return w
}

func TestEveryReplacementThatIsConfirmedBehindASentryIsHandedOver(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	replaceAtSites(t, 4)
	replaceAtSites(t, 15)
}

func TestEveryReplacementOfAKeyAtSixteenSitesIsHandedOver(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "every node has every version")
	replaceAtSites(t, 16)
}

func TestAPlainPrintShowsACrowdedNumberAsAFullSet(t *testing.T) {
	t.Parallel()
	w := replaceAtSites(t, 4)
	n, asker, told := w.nodes[4], w.nodes[5], false
	n.alter = func(m wire.Message) wire.Message {
		heads, ok := m.(*wire.Heads)
		told = told || ok && len(heads.Heads) > 0 && heads.Heads[0].Tip == uint32(log.Mix(1))
		return m
	}
	n.receive(asker, &wire.Digest{Nonce: 0})
	w.until(time.Minute, "a head has the fingerprint of a full set", func() bool { return told })
}

func TestTheStatusNamesANumberWhoseVersionsAreLeftOutUntilItExpires(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, further := cappedWorld(t)
	n := w.nodes[5]
	n.restart(nil)
	if capped := n.Status().Capped; len(capped) != 1 || capped[0].Producer != further.Producer || capped[0].Seq != further.Seq {
		t.Errorf("the status names %v", capped)
	}
	if w.run(2 * (window + grace + time.Minute)); len(n.Status().Capped) > 0 {
		t.Error("the status still names it")
	}
}

// Each site signs all the replacements that it is allowed. With 16 listed, every site can have its own confirmed.
func TestEveryReplacementOfAKeyAtSixteenSitesIsHandedOverWhereTrustedNodesAreListed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const sites = 16
	for _, trusted := range []int{5, sites} {
		w, heal := apartAtSites(t, sites, trusted)
		var calls []*chain.Progress
		for range publish.MaxSigned - 1 {
			for _, n := range w.nodes[:sites] {
				call, r := new(chain.Progress), chain.Request{Producer: w.nodes[0].key, Seq: 1, Body: w.body(100), Replace: true}
				n.turn(func() { n.Publish(r, func(p chain.Progress) { *call = p }) })
				calls = append(calls, call)
			}
			w.run(6 * time.Second)
		}
		heal()
		var confirmed []ident.Hash
		for _, call := range calls {
			if !errors.Is(call.Err, chain.ErrNotReady) {
				confirmed = append(confirmed, w.confirm(call).Hash)
			}
		}
		if len(confirmed) <= sites {
			t.Fatalf("only %d replacements were signed", len(confirmed))
		}
		w.run(10 * time.Second)
		w.wantOnEveryStream(confirmed...)
	}
}
