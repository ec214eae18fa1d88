package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// returnBeside has a node with a small disk miss three diskfuls, which have expired by its return. So many peers keep them.
func returnBeside(t *testing.T, archives int, consumer bool) (w *world, n *node) {
	w = newWorld(t, 5, 1)
	n = w.nodes[4]
	for _, archive := range w.nodes[:archives] {
		st.Must(t, archive.Store.Consumers.Create("archive", nil))
	}
	if consumer {
		st.Must(t, n.Store.Consumers.Create("app", nil))
	}
	n.limit = 8 << 20
	w.history(1, 1, 100)
	n.kill()
	for range 24 {
		w.history(1, 4, 250_000)
		w.run(time.Second)
	}
	w.run(window + grace + time.Minute)
	w.history(1, 1, 100)
	n.restart(nil)
	return w, n
}

func TestReturnerGetsThroughAnArchive(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, archives := range []int{1, 4} {
		for _, reader := range []string{"none", "stream", "consumer"} {
			t.Run(fmt.Sprintf("%d archives, %s", archives, reader), func(t *testing.T) {
				t.Parallel()
				w, n := returnBeside(t, archives, reader == "consumer")
				f, read := stream.Follow(n.Store, nil), uint64(0)
				for range 9 {
					live := w.nodes[0].publish(20_000)
					for range 10 {
						if w.run(time.Second); reader != "none" {
							read = readBodies(t, f, read)
						}
						if reader == "consumer" {
							st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
						}
					}
					if !n.holds(live) {
						t.Errorf("block %d is late", live.Seq)
					}
				}
				if !n.Ready() || reader != "none" && read != n.Store.Head(w.nodes[0].key) {
					t.Errorf("the stream has read %d blocks, and the node is ready: %v", read, n.Ready())
				}
			})
		}
	}
}

func TestReturnerFetchesItsConsumersSibling(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seq := range []uint64{3, 5} {
		for _, acked := range []bool{false, true} {
			t.Run(fmt.Sprintf("of %d, acknowledged %v", seq, acked), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 5, 1)
				producer, archive, n := w.nodes[0], w.nodes[1], w.nodes[4]
				st.Must(t, archive.Store.Consumers.Create("archive", nil))
				st.Must(t, n.Store.Consumers.Create("app", nil))
				w.spread(w.history(1, 5, 100)...)
				if acked {
					st.Must(t, n.Store.Consumers.Ack("app", stream.End(n.Store)))
				}
				n.kill()
				sibling := w.confirm(producer.replace(seq))
				w.history(1, 15, 100)
				w.run(window + grace + time.Minute)
				w.history(1, 1, 100)
				n.restart(nil)
				w.until(20*time.Second, "the sibling is here", func() bool { return n.holds(sibling) })
				if w.run(2 * retention); !n.holds(sibling) {
					t.Error("the sibling was not kept for the consumer")
				}
			})
		}
	}
}

// readBodies reads the blocks that follow a number, and returns the last.
func readBodies(t *testing.T, f *stream.Follower, read uint64) uint64 {
	for {
		e, ok, err := f.NextBody()
		if st.Must(t, err); !ok {
			return read
		}
		if e.Kind == stream.Start {
			continue
		}
		if read++; e.Kind != stream.Block || e.Seq != read {
			t.Fatalf("in place of block %d came %v %d", read, e.Kind, e.Seq)
		}
	}
}

func TestConsumer_ExpiredVersionsAreFetchedFromAnArchive(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ cut, far, acked, failover bool }{
		"after a cut":                 {cut: true, acked: true},
		"from afar":                   {far: true, acked: true},
		"unread, from afar":           {far: true},
		"a branch, after a cut":       {cut: true, acked: true, failover: true},
		"a branch, unread, from afar": {far: true, failover: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 6, 1)
			producer, archive, n := w.nodes[0], w.nodes[1], w.nodes[5]
			st.Must(t, archive.Store.Consumers.Create("archive", nil))
			st.Must(t, n.Store.Consumers.Create("app", nil))
			w.spread(w.history(1, 4, 100)...)
			if w.isolate(n.index); c.failover {
				w.extend(producer.Store.Latest(producer.key), 3, []*node{n})
			}
			if w.run(time.Second); c.acked {
				st.Must(t, n.Store.Consumers.Ack("app", stream.End(n.Store)))
			}
			if !c.cut {
				n.kill()
			}
			var missed []*block.Header
			if !c.failover {
				missed = append(missed, w.confirm(producer.replace(4)))
			}
			for range 15 {
				missed = append(missed, producer.publish(100))
			}
			w.run(untilPruned)
			producer.publish(100)
			w.walled = func(i, j int) bool { return c.far && min(i, j) == archive.index && max(i, j) == n.index }
			if w.isolate(); !c.cut {
				n.restart(nil)
			}
			w.redial()
			w.until(time.Minute, "the missed blocks are here", func() bool { return n.holds(missed...) })
			if w.run(2 * retention); !n.holds(missed...) {
				t.Error("they were not kept for the consumer")
			}
		})
	}
}

// A peer that has seen only part of a branch records a block in its middle as an end. The consumer's position does not name that one.
func TestConsumer_AVersionThatItDoesNotKeepIsFetchedOnlyOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	archive, n := w.nodes[1], w.nodes[5]
	st.Must(t, archive.Store.Consumers.Create("archive", nil))
	st.Must(t, n.Store.Consumers.Create("app", nil))
	headers := w.history(1, 47, 100)
	w.spread(headers...)
	st.Must(t, n.Store.Consumers.Ack("app", stream.End(n.Store)))
	w.run(2 * untilPruned)

	end, saves := headers[2], 0
	n.Saved = func(*block.Header) { saves++ }
	n.Store.LearnExpiredEnd(store.ExpiredEnd{Header: end, Rival: end, Top: 47, Until: 47}, false)
	if w.run(3 * untilPruned); saves != 1 || n.holds(end) {
		t.Errorf("the block was saved %d times, and is held: %v", saves, n.holds(end))
	}
}

// The consumer's three diskfuls compete with the sibling for room, which the store may lack already.
func TestReturnerFetchesASiblingThoughItsStoreFills(t *testing.T) {
	t.Parallel()
	for _, held := range []int{4, 32} {
		t.Run(fmt.Sprintf("with %d blocks", held), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 5, 1)
			producer, archive, n := w.nodes[0], w.nodes[1], w.nodes[4]
			st.Must(t, archive.Store.Consumers.Create("archive", nil))
			st.Must(t, n.Store.Consumers.Create("app", nil))
			n.limit = 8 << 20
			n.kill()
			n.restart(nil)
			publish := func(blocks int) {
				for range blocks / 4 {
					w.history(1, 4, 250_000)
					w.run(time.Second)
				}
			}
			publish(held)
			n.kill()
			sibling := w.confirm(producer.submit(chain.Request{Seq: 3, Body: w.body(250_000), Replace: true}))
			publish(96)
			w.run(window + grace + time.Minute)
			w.history(1, 1, 100)
			n.restart(nil)
			w.run(time.Minute)
			f, handed := stream.Follow(n.Store, nil), false
			for range 90 {
				w.run(time.Second)
				for {
					e, ok, err := f.NextBody()
					if st.Must(t, err); !ok {
						break
					} else if e.Kind == stream.Gap {
						t.Fatalf("a gap at %d", e.Seq)
					}
					handed = handed || e.Header != nil && e.Header.Hash == sibling.Hash
				}
				st.Must(t, n.Store.Consumers.Ack("app", f.Cursor()))
			}
			if !handed {
				t.Error("the consumer has not had the sibling")
			}
		})
	}
}
