package chain_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// burst offers blocks all at once, each with a Number as the API gives it.
func (n *node) burst(blocks int, numbered func() error) (reports []*chain.Progress) {
	n.turn(func() {
		for range blocks {
			p := new(chain.Progress)
			n.Publish(chain.Request{Body: n.world.body(100), Number: nextNumber, Numbered: numbered}, func(step chain.Progress) { *p = step })
			reports = append(reports, p)
		}
	})
	return reports
}

func unanswered(p *chain.Progress) bool { return p.Header == nil && p.Err == nil }

func (w *world) answered(reports []*chain.Progress) {
	w.t.Helper()
	w.until(5*time.Second, "all are answered", func() bool { return !slices.ContainsFunc(reports, unanswered) })
}

// wantOneChain checks that a node holds one version of each of its numbers, and that each names the one before.
func (n *node) wantOneChain(top uint64) {
	n.world.t.Helper()
	var before *block.Header
	for seq := uint64(1); seq <= top; seq++ {
		versions := n.Store.Headers(n.key, seq)
		if len(versions) != 1 || before != nil && !versions[0].Follows(before) {
			n.world.t.Fatalf("number %d has %d versions, or does not follow its predecessor", seq, len(versions))
		}
		before = versions[0]
	}
}

func TestWaitingDraftsShareTheirSyncsAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const blocks = 100
	w := newWorld(t, 4, 1)
	n, journalSyncs := w.nodes[0], 0
	w.run(2 * time.Second)
	n.sync = 100 * time.Millisecond
	began := w.clock.Now()
	reports := n.burst(blocks, func() error { journalSyncs++; return nil })
	w.answered(reports)
	if writes := (w.clock.Now() - began) / n.sync; writes > 3 || journalSyncs > 3 {
		t.Errorf("%d blocks took %d writes, and %d syncs of their numbers", blocks, writes, journalSyncs)
	}
	for i, p := range reports {
		if h := w.confirm(p); h.Seq != uint64(i+1) {
			t.Fatalf("draft %d became block %d", i+1, h.Seq)
		}
	}
	n.wantOneChain(blocks)
}

func TestPeersSaveHalfOfABurstWhileTheProducerSavesTheRest(t *testing.T) {
	t.Parallel()
	const blocks = 64
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	w.run(2 * time.Second)
	n.sync = time.Second
	reports := n.burst(blocks, nil)
	w.confirm(reports[blocks/2])
	if !unanswered(reports[blocks-1]) {
		t.Error("no block of the burst left before the last was saved")
	}
	w.confirm(reports[blocks-1])
	n.wantOneChain(blocks)
}

func TestAFailedSyncFailsEveryBlockOfItsGroupAndUsesNoNumber(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	w.run(2 * time.Second)
	n.sync = 100 * time.Millisecond
	reports := n.burst(10, nil)
	w.until(time.Second, "the first is saved", func() bool { return reports[0].Header != nil })
	n.disk.FailSyncs(1)
	w.answered(reports)
	for i, p := range reports[1:] {
		if !errors.Is(p.Err, syscall.EIO) {
			t.Errorf("draft %d got %+v", i+2, p)
		}
	}
	if h := n.publish(100); h.Seq != 2 {
		t.Errorf("the next block is %d", h.Seq)
	}
}

func TestNoDraftIsSignedUnlessItsNumberIsDurable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, refusal := w.nodes[0], errors.New("the journal has failed")
	reports := n.burst(10, func() error { return refusal })
	w.answered(reports)
	if slices.ContainsFunc(reports, func(p *chain.Progress) bool { return !errors.Is(p.Err, refusal) }) || n.Store.Latest(n.key) != nil {
		t.Error("a draft got past the journal's failure")
	}
}

func TestADraftThatIsNoNewBlockEndsItsGroup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, refusal := w.nodes[0], errors.New("refused")
	w.run(2 * time.Second)
	n.sync = 100 * time.Millisecond
	reports, twice := n.burst(1, nil), w.body(100)
	offer := func(r chain.Request) {
		p := new(chain.Progress)
		n.turn(func() { n.Publish(r, func(step chain.Progress) { *p = step }) })
		reports = append(reports, p)
	}
	offer(chain.Request{Body: twice, Number: nextNumber})
	offer(chain.Request{Body: bytes.Clone(twice), Number: func(hash ident.Hash, _ uint64, latest *block.Header, _ bool) (uint64, error) {
		if latest.Hash != hash {
			t.Error("a repeat was numbered before its first try was saved")
		}
		return latest.Seq, nil
	}})
	offer(chain.Request{Body: w.body(100), Number: nextNumber})
	offer(chain.Request{Body: w.body(100), Number: func(ident.Hash, uint64, *block.Header, bool) (uint64, error) { return 0, refusal }})
	offer(chain.Request{Body: w.body(100), Seq: 9})
	offer(chain.Request{Body: w.body(100), Seq: 4})
	offer(chain.Request{Body: w.body(100)})
	w.answered(reports)
	var got []uint64
	for _, p := range reports {
		if got = append(got, 0); p.Err == nil {
			got[len(got)-1] = p.Header.Seq
		}
	}
	if want := []uint64{1, 2, 2, 3, 0, 0, 4, 5}; !slices.Equal(got, want) {
		t.Errorf("the drafts became blocks %v, not %v", got, want)
	}
	n.wantOneChain(5)
}

func TestNoPowerCutInAGroupLosesOrReusesANumber(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.nodes[0]
	var saved []*block.Header
	for steps := range 40 {
		n.sync = 20 * time.Millisecond
		n.disk.CutPowerAfter(steps)
		reports := n.burst(8, nil)
		w.answered(reports)
		for _, p := range reports {
			if p.Header != nil {
				saved = append(saved, p.Header)
			}
		}
		n.kill()
		n.disk.PowerLoss(rand.New(rand.NewChaCha8(sha256.Sum256([]byte{byte(steps)}))))
		n.restart(nil)
		w.ready(n)
	}
	last := n.publish(100)
	w.spread(append(saved, last)...)
	n.wantOneChain(last.Seq)
}
