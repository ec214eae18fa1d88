package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestBlocksThatWerePendingBeyondRetentionSpreadAndCanBeRepeated(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, 12, 1)
	n, body := w.nodes[0], w.body(100)
	w.isolate(0)
	first, last := n.answer(body, 1), n.answer(w.body(100), 2)
	w.run(window + grace + 10*time.Minute)
	w.isolate()
	w.until(40*time.Second, "both are confirmed", func() bool { return first.Confirmed && last.Confirmed })
	w.spread(first.Header, last.Header)
	w.run(window - time.Minute)
	w.confirm(n.answer(body, 1))
	w.until(10*time.Minute, "the producer prunes them", func() bool { return n.Store.Count(last.Header.Producer) == 0 })
}

func TestADamagedBlockOfARemovedKeyReadsAsOnItsWayOnlyIfItIs(t *testing.T) {
	t.Parallel()
	unlisting := func(n *network.Network) { n.Producers = nil }
	for name, c := range map[string]struct {
		remove   func(*network.Network)
		restarts bool
		want     chain.Absence
	}{
		"former":              {removing, false, chain.Fetching},
		"former, restarted":   {removing, true, chain.Fetching},
		"unlisted":            {unlisting, false, chain.Excluded},
		"unlisted, restarted": {unlisting, true, chain.Excluded},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 1)
			n, h := w.nodes[2], w.history(1, 3, 5000)[0]
			w.setNetwork(w.nodes, c.remove)
			if c.restarts {
				n.restart(nil)
				w.ready(n)
			}
			n.disk.Flip("0000000000000001.seg", 1000)
			if _, err := n.Store.Read(h); err == nil {
				t.Fatal("the damage was not found")
			}
			for range 100 {
				if why := n.lacking(h); !n.holds(h) && why != c.want {
					t.Fatalf("it lacks the block for the reason %v", why)
				}
				w.run(100 * time.Millisecond)
			}
			if n.holds(h) != (c.want == chain.Fetching) {
				t.Errorf("it holds the block: %v", n.holds(h))
			}
		})
	}
}

func TestABlockOfAnUnlistedKeyThatFailsToReadOnceIsNotCalledExcluded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, h := w.nodes[2], w.history(1, 3, 5000)[0]
	w.setNetwork(w.nodes, func(n *network.Network) { n.Producers = nil })
	move := func(from, to string) {
		if err := n.disk.Rename(from, to); err != nil {
			t.Fatal(err)
		}
	}
	move("0000000000000001.seg", "away")
	if _, err := n.Store.Read(h); err == nil {
		t.Fatal("it read a file that is away")
	}
	w.run(3 * time.Second)
	if why := n.lacking(h); why != chain.Fetching {
		t.Errorf("it lacks the block for the reason %v", why)
	}
	move("away", "0000000000000001.seg")
	w.spread(h)
}

func TestBlocksThatWaitForRoomCountAsBacklog(t *testing.T) {
	t.Parallel()
	w, producer, others := greedyWorld(t, 100)
	n := others[1]
	n.disk.SetCapacity(1 << 20)
	var last *block.Header
	for range 20 {
		last = producer.publish(100_000)
	}
	w.run(10 * time.Second)
	for range 100 {
		if got, want := n.Status().BacklogBlocks, last.Seq-n.Store.Count(last.Producer); got != want {
			t.Fatalf("it lacks %d blocks, and counts %d", want, got)
		}
		w.run(700 * time.Millisecond)
	}
}

func TestABlockThatWasPendingBeyondRetentionCanBeRepeatedAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	w.isolate(0)
	n.answer(body, 1)
	last := n.answer(w.body(100), 2)
	w.run(window + grace + 10*time.Minute)
	w.isolate()
	w.until(40*time.Second, "both are confirmed", func() bool { return last.Confirmed })
	n.restart(nil)
	w.ready(n)
	w.run(2 * time.Minute)
	w.confirm(n.answer(body, 1))
}

func TestABlockThatWasPendingAcrossARestartAndBeyondRetentionCanBeRepeated(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n, body := w.nodes[0], w.body(100)
	w.isolate(0)
	n.answer(body, 1)
	last := n.answer(w.body(100), 2)
	w.run(window + grace + 10*time.Minute)
	n.restart(nil)
	w.isolate()
	w.ready(n)
	w.spread(last.Header)
	w.run(window - 5*time.Minute)
	w.confirm(n.answer(body, 1))
	w.until(10*time.Minute, "the producer prunes them", func() bool { return n.Store.Count(last.Header.Producer) == 0 })
}

func TestARejectedBlockThatIsReplacedAfterItsSuccessorHasExpiredGetsAnAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	w.deferBad()
	n := w.nodes[0]
	n.submit(chain.Request{Label: "bad", Body: w.body(100)})
	n.submit(chain.Request{Body: w.body(100)})
	w.run(window + grace + time.Minute)
	replacement := n.submit(chain.Request{Seq: 1, Body: w.body(100), Replace: true})
	w.until(15*time.Second, "the publish ends", func() bool { return errors.Is(replacement.Err, chain.ErrExpired) })
	if stranded := n.Status().Stranded; len(stranded) != 1 || !stranded[0].SameBlock(replacement.Header) {
		t.Errorf("the status names %v", stranded)
	}
	n.publish(100)
}

func TestARetryOfAnExpiredBlockThatOnlyItsSentryKeepsGetsAnAnswer(t *testing.T) {
	t.Parallel()
	w := sharedSentryWorld(t, 1, 0)
	n, body := w.nodes[0], w.body(100)
	for _, keeper := range w.nodes[:2] {
		if err := keeper.Store.Consumers.Create("idle", nil); err != nil {
			t.Fatal(err)
		}
	}
	w.confirm(n.answer(body, 1))
	w.run(retention + time.Minute)
	n.publish(100)
	retry := n.answer(body, 1)
	w.until(15*time.Second, "the retry ends", func() bool { return errors.Is(retry.Err, chain.ErrExpired) })
	replacement := n.submit(chain.Request{Seq: 1, Body: w.body(100), Replace: true})
	w.until(15*time.Second, "the replacement ends", func() bool { return errors.Is(replacement.Err, chain.ErrExpired) })
}

// Were it young again, peers would take it for a new sibling, and hand it back once it had expired here.
func TestAnExpiredBlockThatASearchFindsKeepsItsAge(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	archive, n := w.nodes[3], w.nodes[4]
	if err := archive.Store.Consumers.Create("idle", nil); err != nil {
		t.Fatal(err)
	}
	headers := w.history(1, 2, 100)
	w.run(retention + time.Minute)
	archive.alter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeHeads {
			return nil
		}
		return m
	}
	w.handsOver(stream.Follow(n.Store, nil), headers...)
	if age, _ := n.Store.Age(headers[0], w.clock.Now()); age < retention {
		t.Errorf("its age is %v", age)
	}
}
