package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestOnePeersFalseAgeDoesNotTakeABlockOutOfTheWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	producer, liar, n := w.nodes[0], w.nodes[1], w.nodes[4]
	n.kill()
	h := producer.answer(w.body(100), 0).Header
	w.spread(h)
	w.run(20 * time.Second)

	honestAgain := w.clock.Now() + time.Second // so the liar's answer comes first
	for _, other := range w.nodes[:4] {
		other.alter = func(m wire.Message) wire.Message {
			headers, ok := m.(*wire.Headers)
			switch {
			case ok && other == liar:
				for i := range headers.Entries {
					headers.Entries[i].AgeMs = uint32((window - time.Second).Milliseconds())
				}
			case ok && w.clock.Now() < honestAgain:
				return nil
			}
			return m
		}
	}
	n.restart(nil)
	w.spread(h)
	w.run(time.Minute)
	if n.Store.WindowStart(producer.key, n.env.Now()) != 1 {
		t.Error("joiners are told to skip a block that is under two minutes old")
	}
}

func TestATrueAgeIsKeptThoughOnlyOnePeerHasTheBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	producer, n := w.nodes[0], w.nodes[5]
	for _, other := range w.nodes[1:] {
		other.kill()
	}
	h := producer.answer(w.body(100), 0).Header
	w.run(3 * time.Minute)
	n.restart(nil)
	w.spread(h)
	if age, _ := n.Store.Age(h, n.env.Now()); age < 3*time.Minute {
		t.Errorf("catch-up has reset the age to %v", age)
	}
}

func TestAnOnlyHoldersFalseAgeMakesNoJoinerSkipALiveBlock(t *testing.T) {
	t.Parallel()
	joinAfterAFalseAge(t, 0, 0)
}

func TestANewNodeThatRepeatsAFalseAgeDoesNotBearItOut(t *testing.T) {
	t.Parallel()
	joinAfterAFalseAge(t, 0, 1)
}

func TestAFalseAgeThatNoNodeCanDisproveMakesNoJoinerSkipALiveBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "every node has the blocks")
	joinAfterAFalseAge(t, window, 0)
}

// joinAfterAFalseAge has a block's only holder call it old, to nodes that were stopped for some time before it was published.
// Some new nodes take its word first.
func joinAfterAFalseAge(t *testing.T, stopped time.Duration, newcomers int) {
	w := newWorld(t, 6+newcomers, 1)
	liar, joiner := w.nodes[0], w.nodes[5]
	for _, n := range w.nodes[1:] {
		n.kill()
	}
	if stopped > 0 {
		w.run(stopped)
		liar.turn(liar.ForceReady)
	}
	h := liar.answer(w.body(100), 0).Header
	liar.alter = func(m wire.Message) wire.Message {
		if headers, ok := m.(*wire.Headers); ok {
			for i := range headers.Entries {
				headers.Entries[i].AgeMs = uint32((window - time.Second).Milliseconds())
			}
		}
		return m
	}
	for _, n := range w.nodes[6:] {
		n.bootstrap = chain.BootstrapAt(liar.address())
		n.restart(memfs.New())
		w.until(10*time.Second, "the new node has the block", func() bool { return n.holds(h) })
	}
	for _, n := range w.nodes[1:5] {
		n.start()
	}
	w.spread(h)
	liar.kill()
	w.run(20 * time.Second)
	joiner.bootstrap = chain.BootstrapAt(w.nodes[1].address())
	joiner.restart(memfs.New())
	w.ready(joiner)
	w.spread(h)
}

func TestABacklogThatItsOnlyHolderShowsPieceByPieceAsNewComesAtOnce(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has the backlog")
	w, late, missed := backlogWorld(t)
	late.restart(memfs.New())
	late.turn(late.ForceReady)
	body, err := w.nodes[0].Store.Read(missed[0])
	if err != nil {
		t.Fatal(err)
	}
	late.push(missed[0], body)
	w.meetsALyingMinority(late, missed)
}

// Its last run saved nothing, so the true ages of its backlog count as downtime.
func TestATightDiskKeepsUpAfterARestartDuringCatchUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 5, 1)
	n := w.nodes[4]
	for minute := range 150 {
		switch minute {
		case 1:
			n.kill()
			n.disk.SetCapacity(n.disk.Used() + 102*100_000)
		case 55:
			n.start()
			n.kill()
			n.start()
		}
		h := w.nodes[0].publish(100_000)
		if w.run(time.Minute); minute > 55 && !n.holds(h) {
			t.Fatalf("it lacks the block of minute %d", minute)
		}
	}
}
