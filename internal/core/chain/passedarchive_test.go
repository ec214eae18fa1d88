package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestAnArchiveThatIsDownWhileTheReplicasPruneServesPassedBlocks(t *testing.T) {
	t.Parallel()
	w, bad, idle := passedWorld(t, 10, 5)
	archive, late := idle[0], idle[1]
	if err := archive.Store.Consumers.Create("archive", nil); err != nil {
		t.Fatal(err)
	}
	w.run(15 * time.Second)
	archive.kill()
	w.run(retention + time.Minute)
	archive.restart(nil)
	w.ready(archive)
	late.restart(memfs.New())
	w.ready(late)
	late.wantStream(2*time.Minute, 6)
	late.wantRejected(false, bad...)
}

func TestAnArchiveFetchesABodyAsItPassesTheBlock(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 10)
	for _, n := range w.nodes {
		if err := n.Store.Consumers.Create("archive", nil); err != nil {
			t.Fatal(err)
		}
	}
	w.spread(producer.publish(100))
	w.run(window + time.Minute)
	bad := producer.publishBadRun(1, 20_000)
	w.spread(append(bad, producer.publish(100))...)
	w.until(time.Second, "each archive has the body", func() bool { return len(w.keepersOf(bad)) == len(w.nodes)-1 })
}

func TestAnArchiveThatStopsJustAfterPassingABlockGetsItsBody(t *testing.T) {
	knownbug.Expect(t, "only the header")
	w, producer := rejectingWorld(t, 10)
	for _, n := range w.nodes {
		if err := n.Store.Consumers.Create("archive", nil); err != nil {
			t.Fatal(err)
		}
	}
	bad := producer.publishBadRun(1, 20_000)
	w.spread(append(bad, producer.publish(100))...)
	archive := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !n.hasBodies(bad) })]
	archive.kill()
	for _, n := range w.nodes {
		if n == archive {
			continue
		} else if err := n.Store.Consumers.Delete("archive"); err != nil {
			t.Fatal(err)
		}
	}
	w.run(untilPruned)
	archive.restart(nil)
	if w.run(time.Minute); !archive.hasBodies(bad) {
		t.Error("the archive has only the header")
	}
}

func TestAConsumerThatKeepsUpHasNoPassedBodyFetched(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 12)
	var followers []*stream.Follower
	for _, n := range w.nodes {
		if err := n.Store.Consumers.Create("app", nil); err != nil {
			t.Fatal(err)
		}
		followers = append(followers, stream.Follow(n.Store, nil))
	}
	bad := producer.publishBadRun(4, 20_000)
	producer.publish(100)
	for range 30 {
		w.run(2 * time.Second)
		for i, n := range w.nodes {
			events(followers[i])
			if err := n.Store.Consumers.Ack("app", followers[i].Cursor()); err != nil {
				t.Fatal(err)
			}
		}
	}
	if w.spread(bad...); len(w.keepersOf(bad)) > w.network.Confirmations+1 {
		t.Errorf("%d nodes have saved rejected bodies", len(w.keepersOf(bad)))
	}
}

func TestAConsumersNodeFetchesAPassedSiblingBelowItsPlace(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 6)
	holder, archive := w.nodes[1], w.nodes[2]
	holder.Validate = nil
	first := producer.publish(100)
	w.spread(first, producer.publish(100), producer.publish(100))
	if err := archive.Store.Consumers.Create("archive", stream.End(archive.Store)); err != nil {
		t.Fatal(err)
	}
	body := w.body(100)
	sibling := w.sign(0, 2, first.Hash, body)
	sibling.Label = "bad"
	sibling.Sig = crypto.Sign(producer.private, sibling.Signed(w.network.Name))
	holder.push(sibling, body)
	w.until(time.Minute, "the archive has the body", func() bool { return archive.Store.HasBody(sibling) })
	archive.wantRejected(true, sibling)
}

func TestPassedHeadersMakeNoGapOfABlockThatNeverLeftItsProducer(t *testing.T) {
	t.Parallel()
	w, producer := rejectingWorld(t, 6)
	w.history(1, 44, 100)
	away := w.nodes[5]
	left := stream.End(away.Store)
	away.kill()
	w.run(time.Minute)
	producer.alter = mute
	sibling := producer.submit(chain.Request{Seq: 42, Label: "bad", Body: w.body(100), Replace: true}).Header
	w.spread(sibling)
	if producer.kill(); len(w.keepersOf([]*block.Header{sibling})) > 0 {
		t.Fatal("the body has left its producer")
	}
	w.run(untilPruned)
	w.seed = w.nodes[1]
	if away.restart(nil); away.endsInGapOf(sibling, left) {
		t.Error("a block that no replica saved is a gap")
	}
}

func TestAPassedPredecessorThatIsLostEverywhereIsCalledLost(t *testing.T) {
	t.Parallel()
	w, n := rejectingWorld(t, 6)
	first := n.publish(100)
	second := n.publish(100)
	w.spread(first, second)
	old := n.disk.Clone()
	n.kill()
	badBody, body := w.body(100), w.body(100)
	bad := w.sign(0, 2, first.Hash, badBody)
	bad.Label = "bad"
	bad.Sig = crypto.Sign(n.private, bad.Signed(w.network.Name))
	last, holder := w.sign(0, 3, bad.Hash, body), w.nodes[5]
	holder.Validate = nil
	holder.push(bad, badBody)
	holder.push(last, body)
	w.spread(bad, last)
	holder.kill()
	n.restart(old)
	w.mendsBlock2(n)
}
