package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/proto/wire"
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
	if took := w.clock.Now() - began; fetched < 2*time.Second || took < log.AnswerWait || took > max(fetched, log.AnswerWait)+time.Second {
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
