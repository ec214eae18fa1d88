package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// reusedAcrossAPartition has a key run on both sides of a long partition, which then heals. The minority has confirmed numbers
// that the majority has pruned, so no held header contests them there. It returns a node of the majority, and its reader's cursor.
func reusedAcrossAPartition(t *testing.T, busy, joined bool) (*world, *node, stream.Cursor, []*block.Header) {
	w := idleWorld(t, 10, 1)
	n, standby := w.nodes[5], w.nodes[6]
	standby.signers = []signer.Signer{signer.Of(w.nodes[0].private)}
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.history(1, 50, 100)
	w.isolate(6, 7, 8, 9)
	for range 50 {
		w.nodes[0].publish(100)
	}
	w.run(10 * time.Second)
	reader := stream.Follow(n.Store, nil)
	events(reader)
	w.run(retention + 2*time.Minute)
	if joined {
		n.restart(memfs.New())
		n.turn(n.ForceReady)
		w.run(time.Minute)
	}
	if busy {
		w.nodes[0].publish(100)
	}
	standby.turn(standby.ForceReady)
	w.ready(standby)
	var siblings []*block.Header // of the numbers 51 to 62, between two of the reader's anchors
	for range 12 {
		siblings = append(siblings, w.confirm(standby.submit(chain.Request{Producer: w.nodes[0].key, Body: w.body(100)})))
	}
	w.isolate()
	w.redial()
	return w, n, reader.Cursor(), siblings
}

func TestAConsumerKeepsAWholeBranchOfExpiredNumbersThoughItsApplicationIsAway(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, joined := range []bool{false, true} {
		w, n, before, siblings := reusedAcrossAPartition(t, false, joined)
		st.Must(t, n.Store.Consumers.Create("app", before))
		if w.run(2 * retention); !n.holds(siblings...) {
			t.Errorf("it holds %v", n.Store.Ranges(siblings[0].Producer))
		}
	}
}

func TestABlockOfANumberThatHasExpiredOnTheOtherSideOfAPartitionReachesItsReaders(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ busy, joined bool }{
		"the key is idle": {}, "the key is busy": {busy: true}, "on a node that joined later": {joined: true}, "both": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, n, before, siblings := reusedAcrossAPartition(t, c.busy, c.joined)
			var reader *stream.Follower
			for range 2 {
				var waited time.Duration
				reader = stream.Follow(n.Store, before)
				if c.joined { // it cannot tell them from blocks that it has wrongly skipped, so it waits for the others
					reader.ShareWaits(stream.NewWaits(func() time.Duration { waited += grace / 2; return waited }, func() bool { return true }))
				}
				w.handsOver(reader, siblings...)
				n.restart(nil)
			}
			if again := events(stream.Follow(n.Store, reader.Cursor())); len(again) > 0 {
				t.Errorf("the reader that has had them gets %+v", again[0])
			}
		})
	}
}
