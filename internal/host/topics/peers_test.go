package topics

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// listAll has a node claim every topic, and hold every link that it is given.
func (n *node) listAll(marks []mark) {
	n.listening.Store(true)
	go func() {
		for {
			select {
			case c := <-n.callers:
				go func() {
					stranger{Conn: c.(Conn)}.send(frame{kind: kindSubscribe}, frame{kind: kindTopics, marks: marks})
					for b, err := make([]byte, 2048), error(nil); err == nil; {
						_, err = c.Read(b)
					}
				}()
			case <-n.world.Context().Done():
				return
			}
		}
	}()
}

func (n *node) peerCount() int {
	n.peers.mu.Lock()
	defer n.peers.mu.Unlock()
	return len(n.peers.all)
}

func TestAPeersListSparesTheSearch(t *testing.T) {
	inWorld(t, func(w *world) {
		w.add().listAll([]mark{markOf("other")})
		n := w.add()
		n.config.Providers = func(ctx context.Context, service string) ([]ident.Key, error) {
			if service != ServicePrefix+name {
				return nil, nil
			}
			return n.providers(ctx, service)
		}
		n.subscribe(nil)
		time.Sleep(time.Second)
		w.must(n.Reach(w.Context(), "other"))
		if err := n.Reach(w.Context(), "unlisted"); err == nil {
			w.Error("a topic that nobody lists has a link")
		}
	})
}

func TestTheMostTopicsKeepToFewPeers(t *testing.T) {
	inWorld(t, func(w *world) {
		var marks []mark
		for i := range MaxTopics {
			marks = append(marks, markOf(fmt.Sprint("t", i)))
		}
		for range 250 {
			w.add().listAll(marks)
		}
		n := w.add()
		for i := range MaxTopics {
			_, err := n.Subscribe(fmt.Sprint("t", i), nil)
			w.must(err)
		}
		most := 0
		for range 10 {
			time.Sleep(time.Minute)
			most = max(most, n.peerCount())
			for _, s := range n.Status() {
				if s.Peers < leastDialed {
					w.Fatalf("%s has %d links", s.Name, s.Peers)
				}
			}
		}
		if w.Log(most, "peers"); most > 2*favouredPeers {
			w.Errorf("the node had %d peers", most)
		}
	})
}

func TestBusyTopicsShareTheNodesMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		const topics = 4 * fullTopics
		n, data := w.add(), make([]byte, MaxMessage)
		for i := range topics {
			_, err := n.Subscribe(fmt.Sprint("t", i), nil)
			w.must(err)
		}
		for i := range 2 * stageBytes / MaxMessage {
			for _, t := range n.all() {
				t.mu.Lock()
				t.accept(&entry{Message: Message{Data: data}, tag: tag(i << 4)}, time.Now())
				t.mu.Unlock()
			}
			time.Sleep(tickEvery / 10)
		}
		sum := 0
		for _, t := range n.all() {
			t.mu.Lock()
			sum += t.store.freshBytes() + t.store.stale.bytes
			t.mu.Unlock()
		}
		if limit := 2 * fullTopics * stageBytes; sum > limit || sum < limit*9/10 {
			w.Errorf("they hold %d bytes, and may hold %d", sum, limit)
		}
	})
}
