package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// hasBytes reports whether the node has a block's body under its number, with any header.
func (n *node) hasBytes(h *block.Header) bool {
	return slices.ContainsFunc(n.Store.Headers(h.Producer, h.Seq), func(v *block.Header) bool { return v.Hash == h.Hash && n.Store.HasBody(v) })
}

// forbidFalseClaims fails the test if the node ever tells a peer that it has the body of a block that it has passed.
func (n *node) forbidFalseClaims() {
	n.alter = func(m wire.Message) wire.Message {
		var claimed []block.Ref
		switch m := m.(type) {
		case *wire.Have:
			claimed = append(claimed, m.Block)
		case *wire.Receipt:
			if m.Replica == n.key {
				claimed = append(claimed, m.Block)
			}
		case *wire.Headers:
			for _, e := range m.Entries {
				if !e.Bare && !e.Passed && m.End {
					claimed = append(claimed, e.Header.Ref())
				}
			}
		}
		for _, ref := range claimed {
			if h := n.Store.HeaderByRef(ref); h != nil && n.Store.Passed(h) {
				n.world.t.Errorf("node %d claims the body of block %d in a %T", n.index, h.Seq, m)
			}
		}
		return m
	}
}

// rejectingWorld has a producer, and other nodes that all reject the label "bad".
func rejectingWorld(t *testing.T, size int) (w *world, producer *node) {
	w = newWorld(t, size, 1)
	for _, n := range w.nodes[1:] {
		n.Validate = rejectBad
		n.forbidFalseClaims()
	}
	return w, w.nodes[0]
}

func (n *node) publishBadRun(count, size int) (bad []*block.Header) {
	for range count {
		p := n.submit(chain.Request{Label: "bad", Body: n.world.body(size)})
		if p.Err != nil {
			n.world.t.Fatal(p.Err)
		}
		bad = append(bad, p.Header)
	}
	return bad
}

// keepersOf returns the nodes but the first that have any of some bodies.
func (w *world) keepersOf(headers []*block.Header) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes[1:]), func(n *node) bool { return !slices.ContainsFunc(headers, n.Store.HasBody) })
}

func (n *node) hasBodies(headers []*block.Header) bool {
	return !slices.ContainsFunc(headers, func(h *block.Header) bool { return !n.Store.HasBody(h) })
}

// passedWorld has a confirmed block above rejected ones. The producer is dead, and idle is the nodes that have no rejected body.
func passedWorld(t *testing.T, size, run int) (w *world, bad []*block.Header, idle []*node) {
	w, producer := rejectingWorld(t, size)
	bad = producer.publishBadRun(run, 20_000)
	w.spread(append(bad, producer.publish(100))...)
	producer.kill()
	w.run(15 * time.Second)
	w.seed = w.keepersOf(bad)[0]
	return w, bad, slices.DeleteFunc(slices.Clone(w.nodes[1:]), func(n *node) bool { return slices.Contains(w.keepersOf(bad), n) })
}

func TestAnAcceptedBlockDoesNotWaitForTheBodiesOfRejectedOnes(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 16)
	producer.up = 2.5e6
	bad := producer.publishBadRun(8, 2<<20)
	w.run(3 * time.Second)
	good, began := producer.submit(chain.Request{Body: w.body(100)}), w.clock.Now()
	w.until(time.Second, "every stream can reach the accepted block", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.Store.Head(producer.key) < 9 })
	})
	t.Logf("passed after %v", w.clock.Now()-began)
	w.until(time.Minute, "the block is confirmed", func() bool { return good.Confirmed })
	t.Logf("confirmed after %v", w.clock.Now()-began)
	if whole := slices.DeleteFunc(w.keepersOf(bad), func(n *node) bool { return !n.hasBodies(bad) }); len(whole) < w.network.Confirmations {
		t.Errorf("it is confirmed with %d copies of its predecessors", len(whole))
	}
	for range 30 {
		producer.publish(100)
		w.run(time.Second)
	}
	if keepers := w.keepersOf(bad); len(keepers) > w.network.Confirmations+1 {
		t.Errorf("%d nodes have saved rejected bodies", len(keepers))
	}
}

func TestRejectedBlocksBetweenAcceptedOnesReachFewDisks(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 16)
	var bad []*block.Header
	for range 20 {
		bad = append(bad, producer.publishBadRun(1, 200_000)...)
		began := w.clock.Now()
		if producer.publish(100); w.clock.Now()-began > 3*time.Second {
			t.Errorf("a confirmation took %v", w.clock.Now()-began)
		}
	}
	w.spread(bad...)
	for _, h := range bad {
		if copies := len(w.keepersOf([]*block.Header{h})); copies < 3 || copies > 6 {
			t.Errorf("block %d has %d copies", h.Seq, copies)
		}
	}
}

func TestABlockIsConfirmedThoughItsFirstKeepersFail(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, producer := rejectingWorld(t, 12)
	bad := producer.publishBadRun(4, 8<<20)
	good := producer.submit(chain.Request{Body: w.body(100)})
	w.until(time.Minute, "a body is saved", func() bool { return len(w.keepersOf(bad)) > 1 })
	for _, n := range w.keepersOf(bad) {
		n.pause(true)
	}
	w.until(30*time.Second, "the block is confirmed", func() bool { return good.Confirmed })
}

// amongPretenders publishes a block above a rejected one, whose first keepers only pretend to fetch it.
func amongPretenders(t *testing.T) (*world, *chain.Progress) {
	w, producer := rejectingWorld(t, 12)
	began := w.clock.Now()
	for _, n := range w.nodes[1:] {
		n.alter = func(m wire.Message) wire.Message {
			offer, offers := m.(*wire.Volunteer)
			_, pulls := m.(*wire.Pull)
			list, seeks := m.(*wire.List)
			switch liar := n.index <= 4; {
			case liar && offers:
				offer.Fetched = uint64(w.clock.Now())
			case liar && (pulls && n.Store.Head(producer.key) > 0 || seeks && list.Bodies), offers && w.clock.Now()-began < 10*time.Second:
				return nil
			}
			return m
		}
	}
	producer.publishBadRun(1, 1000)
	return w, producer.submit(chain.Request{Body: w.body(100)})
}

func TestABlockIsConfirmedThoughItsKeepersOnlyPretendToFetch(t *testing.T) {
	t.Parallel()
	w, good := amongPretenders(t)
	if w.run(30 * time.Second); good.Confirmed {
		t.Fatal("the liars were not picked")
	}
	w.until(45*time.Second, "the block is confirmed", func() bool { return good.Confirmed })
}

func TestAReplacedBlockThatReplicasHaveOnlyPassedIsNotConfirmedWithItsSuccessor(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 6)
	bad := producer.publishBad()
	w.isolate(producer.index)
	next := producer.submit(chain.Request{Body: w.body(100)})
	producer.replace(bad.Header.Seq)
	w.isolate()
	w.until(20*time.Second, "both are decided", func() bool { return next.Confirmed })
	w.clock.RunUntil(20*time.Second, func() bool { return bad.Confirmed })
	if copies := len(w.keepersOf([]*block.Header{bad.Header})); bad.Confirmed && copies < w.network.Confirmations {
		t.Errorf("it is confirmed with %d copies", copies)
	}
}

func TestAJoinerGetsWhatItAcceptsThoughItsContactsHavePassedIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, run := range []int{1, 3, 300} {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			w, bad, idle := passedWorld(t, 12, run)
			joiner, keepers := idle[0], w.keepersOf(bad)
			apart := func(a, b int) bool { return a == joiner.index && slices.Contains(keepers, w.nodes[b]) }
			w.parted = func(a, b int) bool { return apart(a, b) || apart(b, a) }
			w.seed = idle[1]
			joiner.restart(memfs.New())
			w.until(30*time.Second, "the joiner has the bodies", func() bool { return joiner.hasBodies(bad) })
			joiner.wantRejected(false, bad...)
			w.ready(joiner)
		})
	}
}

func TestAStartWaitsForABodyThatItAccepts(t *testing.T) {
	t.Parallel()
	w, bad, idle := passedWorld(t, 10, 3)
	joiner := idle[0]
	for _, n := range w.keepersOf(bad) {
		n.sentry = idle[1] // so no answer of a holder reaches the start
	}
	w.parted = func(a, b int) bool {
		return w.nodes[a].sentry != nil && b != idle[1].index || w.nodes[b].sentry != nil && a != idle[1].index
	}
	w.seed = idle[1]
	joiner.restart(memfs.New())
	if w.ready(joiner); !joiner.hasBodies(bad) {
		t.Error("it is ready without the bodies")
	}
}

func TestABodyThatIsLostEverywhereHoldsUpNoStartAndNoRead(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, bad, idle := passedWorld(t, 40, 2)
	for _, n := range w.keepersOf(bad) {
		n.kill()
	}
	w.seed = idle[2]
	plain, judging := idle[0], idle[1]
	plain.restart(memfs.New())
	judging.restart(memfs.New())
	judging.Validate = rejectBad
	w.until(time.Minute, "both are ready", func() bool { return plain.Ready() && judging.Ready() })
	judging.wantRejected(true, bad...)
	if plain.holds(bad[0]) {
		t.Error("a node without a judge has passed a block")
	}
	w.until(15*time.Second, "a read is told", func() (told bool) {
		judging.turn(func() { told = judging.Lacking(idOf(bad[0])) == chain.Passed })
		return told
	})
	if w.clock.RunUntil(2*time.Minute, func() bool { return !plain.Ready() }) {
		t.Errorf("a running node is unready for a block that no peer has: %v", plain.Why())
	}
	w.nodes[0].restart(nil)
	w.until(20*time.Second, "the returned holder serves", func() bool { return plain.hasBodies(bad) })
}

func TestAPassedBlockSurvivesRestartsAndIsFetchedForARead(t *testing.T) {
	t.Parallel()
	w, bad, idle := passedWorld(t, 10, 3)
	n := idle[0]
	wantStream := func() {
		t.Helper()
		var kinds []stream.Kind
		for _, e := range events(stream.Follow(n.Store, nil)) {
			kinds = append(kinds, e.Kind)
		}
		if want := []stream.Kind{stream.Rejected, stream.Rejected, stream.Rejected, stream.Block}; !slices.Equal(kinds, want) {
			t.Fatalf("its stream is %v", kinds)
		}
	}
	n.restart(n.disk.AfterPowerLoss(n.env.Rand)) // without its judge
	wantStream()
	w.ready(n)
	if w.run(time.Minute); len(w.keepersOf(bad)) > 4 || n.Explain(idOf(bad[1])) != chain.Passed {
		t.Fatal("a body has been fetched for nobody")
	}
	before, _ := n.Store.Age(bad[1], 0)
	n.turn(func() { n.Lacking(idOf(bad[1])) })
	w.until(3*time.Second, "the body is here", func() bool { return n.Store.HasBody(bad[1]) })
	if age, _ := n.Store.Age(bad[1], 0); age != before {
		t.Errorf("its age has gone from %v to %v", before, age)
	}
	n.restart(n.disk.AfterPowerLoss(n.env.Rand))
	wantStream()
	if _, err := n.Store.Read(bad[1]); err != nil || !n.Store.Passed(bad[0]) || !n.Store.Passed(bad[2]) {
		t.Errorf("after a power cut: %v", err)
	}
}

func TestAConsumersNodeFetchesPassedBodiesBeforeTheirReplicasDropThem(t *testing.T) {
	t.Parallel()
	w, bad, idle := passedWorld(t, 10, 5)
	archive, late := idle[0], idle[1]
	if err := archive.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	if w.run(window / 2); !archive.hasBodies(bad) || late.Store.HasBody(bad[0]) {
		t.Error("the bodies have not come to the consumer's node alone")
	}
	w.run(retention)
	late.restart(memfs.New())
	w.ready(late)
	late.wantStream(time.Minute, 6)
	late.wantRejected(false, bad...)
}

func TestAStreamBelowItsBaseGetsBlocksThatItsContactsHavePassed(t *testing.T) {
	t.Parallel()
	for _, judges := range []bool{false, true} {
		w, bad, idle := passedWorld(t, 12, 5)
		n, keepers := idle[0], w.keepersOf(bad)
		apart := func(a, b int) bool { return a == n.index && slices.Contains(keepers, w.nodes[b]) }
		w.parted = func(a, b int) bool { return apart(a, b) || apart(b, a) }
		w.seed, n.checkpoint = idle[1], stream.End(n.Store).Positions()
		if n.restart(memfs.New()); judges {
			n.Validate = rejectBad
		}
		w.ready(n)
		n.wantStream(30*time.Second, 6)
		if n.wantRejected(judges, bad...); n.hasBodies(bad) == judges {
			t.Errorf("with a judge: %v, it has the bodies: %v", judges, !judges)
		}
	}
}

func TestAStreamBelowItsBasePassesALongRunThoughNoLaterBlockIsHeld(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w, bad, idle := passedWorld(t, 8, 200)
	n := idle[0]
	n.checkpoint = stream.End(n.Store).Positions()
	n.restart(memfs.New())
	n.Validate = rejectBad
	w.ready(n)
	f, got := stream.Follow(n.Store, nil), 0
	w.until(30*time.Second, "the stream has every number", func() bool {
		got += len(events(f))
		return got == len(bad)+1
	})
	n.wantRejected(true, bad...)
}

func TestAProducerBehindNATHasFewNodesSaveItsRejectedBlocks(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 16)
	producer.nat, producer.up = true, 2.5e6
	bad := producer.publishBadRun(4, 2<<20)
	good := producer.submit(chain.Request{Body: w.body(100)})
	w.until(time.Minute, "the block is confirmed", func() bool { return good.Confirmed })
	if w.run(time.Minute); len(w.keepersOf(bad)) > w.network.Confirmations+1 {
		t.Errorf("%d nodes have saved rejected bodies", len(w.keepersOf(bad)))
	}
}

func TestTrustedNodesSaveTheRejectedBlocksBelowOneThatTheyConfirm(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 16)
	w.trust(w.nodes[13:]...)
	bad := producer.publishBadRun(4, 1<<20)
	producer.publish(100)
	if whole := slices.DeleteFunc(slices.Clone(w.nodes[13:]), func(n *node) bool { return !n.hasBodies(bad) }); len(whole) < 2 {
		t.Errorf("%d trusted nodes have the bodies", len(whole))
	}
	if w.run(time.Minute); len(w.keepersOf(bad)) > 5 {
		t.Errorf("%d nodes have saved rejected bodies", len(w.keepersOf(bad)))
	}
}

func TestWithoutConfirmationsARejectedBodyOutlivesItsProducer(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 5, 1)
	w.network.Confirmations = 0
	for _, n := range w.nodes {
		n.start()
		n.Validate = rejectBad
	}
	w.ready(w.nodes...)
	bad := w.nodes[0].publishBadRun(2, 1000)
	w.spread(append(bad, w.nodes[0].publish(100))...)
	w.run(10 * time.Second)
	w.nodes[0].kill()
	w.seed = w.nodes[1]
	w.nodes[4].restart(memfs.New())
	w.until(20*time.Second, "a node without a judge has the bodies", func() bool { return w.nodes[4].hasBodies(bad) })
}

func TestAValidatorsBlockAboveRejectedOnesIsConfirmedThroughItsSentry(t *testing.T) {
	t.Parallel()
	w := idleWorld(t, 16, 1)
	producer, sentry := w.nodes[0], w.nodes[1]
	producer.sentry, producer.nat, w.seed = sentry, true, sentry
	w.parted = func(a, b int) bool { return min(a, b) == 0 && max(a, b) != sentry.index }
	for _, n := range slices.Backward(w.nodes) {
		if n.start(); n != producer {
			n.Validate = rejectBad
			n.forbidFalseClaims()
		}
	}
	w.ready(w.nodes...)
	bad := producer.publishBadRun(4, 2<<20)
	w.spread(append(bad, producer.publish(100))...)
	w.run(time.Minute)
	if keepers := len(w.keepersOf(bad)); keepers < 3 || keepers > 7 {
		t.Errorf("%d nodes have saved rejected bodies", keepers)
	}
}

func TestPassedBlocks_PretendersDelayNoConfirmation(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the block is still pending")
	w, good := amongPretenders(t)
	if w.run(30 * time.Second); !good.Confirmed {
		t.Error("after 30 s the block is still pending")
	}
}

func TestPassedBlocks_LargeOnesDelayNoConfirmation(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	knownbug.Expect(t, "the block is still pending")
	w, producer := rejectingWorld(t, 16)
	producer.up = 2.5e6
	producer.publishBadRun(4, 8<<20)
	good := producer.submit(chain.Request{Body: w.body(100)})
	if w.run(10 * time.Second); !good.Confirmed {
		t.Error("after 10 s the block is still pending")
	}
}
