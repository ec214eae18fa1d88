package chain_test

import (
	"crypto/sha256"
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

var published = flag.Int("published", 500, "how many producers have a block, of ten times as many that are listed")

func TestManyProducersAreComparedCheaply(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, idle := range map[string]time.Duration{"retained": 0, "expired": window + grace + time.Minute} {
		t.Run(name, func(t *testing.T) {
			const size = 9
			w := idleWorld(t, size, *published)
			keys := w.network.Producers
			for i := range 9 * *published {
				keys = append(keys, sha256.Sum256([]byte(strconv.Itoa(i))))
			}
			w.network = network.New("test", 3, keys, nil)
			var items []store.Item
			for i := size; i < *published; i++ {
				body := w.body(10)
				items = append(items, store.Item{Header: w.sign(i, 1, ident.Hash{}, body), Body: body, Age: time.Minute})
			}
			running, joiner := w.nodes[:size-1], w.nodes[size-1]
			for _, n := range running {
				n.start()
				n.Store.SaveAll(items, n.env.Now())
				n.restart(nil)
			}
			w.ready(running...)
			w.run(idle)

			began := w.clock.Now()
			joiner.start()
			w.until(5*time.Minute, "the joiner is ready", joiner.Ready)
			t.Logf("ready after %v, having sent %d bytes", w.clock.Now()-began, joiner.sent[wire.Control])
			for _, item := range items {
				if h := item.Header; joiner.Store.Head(h.Producer) != 1 || joiner.Store.Latest(h.Producer) == nil || joiner.holds(h) != (idle == 0) {
					t.Fatal("the joiner was ready too early")
				}
			}
			w.run(5 * time.Second)
			before := joiner.sent[wire.Control]
			w.run(time.Minute)
			if rate := (joiner.sent[wire.Control] - before) / 60; rate > 700 {
				t.Errorf("an idle node sends %d bytes a second", rate)
			}

			for _, n := range w.nodes {
				n.alter = func(m wire.Message) wire.Message {
					if m.Type() == wire.TypeHave {
						return nil
					}
					return m
				}
			}
			body := w.body(10)
			next := w.sign(size, 2, items[0].Header.Hash, body)
			w.nodes[0].push(next, body)
			w.spread(next)
		})
	}
}

// What one head tells of its key's part, or of its removal, lengthens all the others in its message.
func TestANodeJoinsAmongManyProducersOfWhichOneIsLargeOrFormer(t *testing.T) {
	t.Parallel()
	const size = 4
	for producers := 50; producers <= 90; producers += 10 {
		w := idleWorld(t, size, producers)
		var items []store.Item
		for i, bytes := size, 1<<20; i < producers; i, bytes = i+1, 10 {
			body := w.body(bytes)
			items = append(items, store.Item{Header: w.sign(i, 1, ident.Hash{}, body), Body: body, Age: time.Minute})
		}
		running, joiner := w.nodes[:size-1], w.nodes[size-1]
		for _, n := range running {
			n.disk.SetCapacity(tightDisk)
			n.start()
			n.Store.SaveAll(items, n.env.Now())
			n.restart(nil)
		}
		w.ready(running...)
		w.setNetwork(running, func(n *network.Network) {
			n.Producers = slices.DeleteFunc(slices.Clone(n.Producers), func(k ident.Key) bool { return k == items[0].Header.Producer })
		})
		joiner.start()
		w.ready(joiner)
		if !joiner.holds(items[len(items)-1].Header) {
			t.Errorf("among %d producers it is ready without the last one's block", producers)
		}
	}
}
