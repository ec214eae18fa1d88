package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/wire"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestStart_TheWaitForASilentPeerPassesBesideTheFetch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.nodes[5]
	n.kill()
	missed := w.history(1, 4, 200_000)
	w.run(15 * time.Second)
	w.nodes[4].kill()
	for _, holder := range w.nodes[:4] {
		holder.up = 60_000
	}
	n.restart(nil)
	began := w.clock.Now()
	w.until(time.Minute, "it has the blocks", func() bool { return n.holds(missed...) })
	fetched := w.clock.Now() - began
	w.ready(n)
	if took := w.clock.Now() - began; fetched < 2*time.Second || took < log.AnswerWait || took > max(fetched, log.AnswerWait)+2*time.Second {
		t.Errorf("it had the blocks after %v, and was ready after %v", fetched, took)
	}
}

func TestStart_APeerThatIsCalledLateHasItsWholeWait(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Second
	for silentIsLate, want := range map[bool]time.Duration{true: delay + log.AnswerWait, false: log.AnswerWait} {
		w := newWorld(t, 6, 1)
		n := w.nodes[5]
		w.nodes[4].kill()
		n.restart(nil)
		began := w.clock.Now()
		for n.crawlDelay < delay {
			w.run(log.ReviewEvery)
			n.crawlDelay, n.lastCall = n.crawlDelay+log.ReviewEvery, n.env.Now()
		}
		if !silentIsLate {
			n.lastCall = 0
		}
		w.ready(n)
		if took := w.clock.Now() - began; (took - want).Abs() > time.Second/2 {
			t.Errorf("it was ready after %v, want %v", took, want)
		}
	}
}

func TestStart_AllNodesWaitForASilentOneOnlyOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	w.nodes[5].alter = func(wire.Message) wire.Message { return nil }
	for _, n := range w.nodes[:5] {
		n.kill()
	}
	for _, n := range w.nodes[:5] {
		n.restart(nil)
	}
	began := w.clock.Now()
	w.ready(w.nodes[:5]...)
	if took := w.clock.Now() - began; took < log.AnswerWait || took > log.AnswerWait+time.Second/2 {
		t.Errorf("they were ready after %v", took)
	}
}

func TestStart_AHolderThatItsOwnFetchDrownsHasItsWaitAfterwards(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		session bool
		quiet   time.Duration // after the fetch
	}{
		"that is heard and cannot answer": {session: true, quiet: 3 * time.Second},
		"that answers the next call":      {quiet: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 6, 2)
			holder, n := w.nodes[1], w.nodes[5]
			n.kill()
			missed := w.history(1, 4, 300_000)
			w.run(15 * time.Second)
			w.isolate(holder.index)
			offer := holder.answer(w.body(100), 0)
			w.run(2 * time.Second)
			only := offer.Header
			for _, other := range w.nodes[:5] {
				other.up = 50_000
			}
			holder.alter = func(m wire.Message) wire.Message {
				if c.session {
					return &wire.Hint{}
				}
				return nil
			}
			w.parted = func(a, b int) bool { return (a == holder.index || b == holder.index) && max(a, b) != n.index }
			n.restart(nil)
			w.until(time.Minute, "it has the others' blocks", func() bool { return n.holds(missed...) })
			w.run(c.quiet)
			early := n.Ready()
			holder.alter = nil
			if w.ready(n); early || !n.holds(only) {
				t.Error("it was ready without the holder's block")
			}
		})
	}
}

// The node loses its processor in the turn in which it has its quorum, so its last call to the silent peer leaves late.
func TestStart_ALongTurnTakesNothingFromASilentPeersWait(t *testing.T) {
	w := newWorld(t, 6, 1)
	n := w.nodes[1]
	n.kill()
	w.nodes[5].kill()
	n.restart(nil)
	var called time.Duration
	n.crawling = func() {
		w.clock.SetClock(w.clock.Now()+700*time.Millisecond, time.Time{})
		called, n.crawling = w.clock.Now(), nil
	}
	w.ready(n)
	if waited := w.clock.Now() - called; called == 0 || waited < 5*time.Second {
		t.Errorf("the node is ready %v after it called the silent peer", waited)
	}
}

// Each write takes longer than the time between two blocks, so there is always a new header to record.
func TestStart_EndsThoughHeadersComeFasterThanTheDiskWrites(t *testing.T) {
	w := newWorld(t, 5, 1)
	producer, n := w.nodes[0], w.nodes[4]
	w.setNetwork(w.nodes, withConfirmations(1))
	n.sync = time.Second
	n.restart(memfs.New())
	for began := w.clock.Now(); !n.Ready(); w.run(100 * time.Millisecond) {
		if producer.offer(w.body(100), 0); w.clock.Now()-began > 20*time.Second {
			t.Fatalf("after 20 s it still waits for %s", n.Status().Awaited)
		}
	}
}
