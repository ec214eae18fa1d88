package topics

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestSoundSubscribersFindEachOtherAmongDeadJudges(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 200 { // so many that chance does not link the others
			w.add().subscribe(func(context.Context, []Message) ([]judge.Verdict, error) { return nil, errors.New("dead") })
		}
		sound := w.subscribers(8)
		time.Sleep(2 * rotateEvery) // a young topic changes its links sooner
		for range 20 {
			sound[0].post([]byte("again and again"))
			time.Sleep(time.Second)
		}
		for _, n := range sound {
			n.wantCount("topic_accepted", 1)
		}
	})
}

// Whether the test above passes is then no matter of chance.
func TestAMessageIsOfferedToEachOf200DeadJudges(t *testing.T) {
	inWorld(t, func(w *world) {
		var asked sync.Map
		for i := range 200 {
			dead := w.add()
			dead.config.Providers = func(context.Context, string) ([]ident.Key, error) { return nil, nil }
			dead.subscribe(func(context.Context, []Message) ([]judge.Verdict, error) {
				asked.Store(i, true)
				return nil, errors.New("dead")
			})
		}
		w.add().post([]byte("once"))
		time.Sleep(stageTime)
		count := 0
		for range asked.Range {
			count++
		}
		if count != 200 {
			w.Errorf("it came to %d", count)
		}
	})
}

func TestDialsAmongDeadJudgesSlowDown(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 100 {
			dead := w.add()
			dead.config.Providers = func(context.Context, string) ([]ident.Key, error) { return nil, nil }
			dead.subscribe(func(context.Context, []Message) ([]judge.Verdict, error) { return nil, errors.New("dead") })
		}
		poster := w.add()
		var dials atomic.Int64
		dial := poster.config.Dial
		poster.config.Dial = func(ctx context.Context, peer ident.Key, service string) (Conn, error) {
			dials.Add(1)
			return dial(ctx, peer, service)
		}
		for range 2 {
			dials.Store(0)
			for range 12 {
				poster.post(unique(1, 8)...)
				time.Sleep(5 * time.Second)
			}
		}
		if dials.Load() > 3*60 {
			w.Errorf("the second minute had %d dials", dials.Load())
		}
	})
}

func TestAPosterLeavesNeighboursThatSilentlyPassNothingOn(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 2 * wantDialed {
			w.add().subscribe(judgeEach(func(m Message) judge.Verdict {
				if len(m.Data) == 8 {
					return judge.Accept
				}
				return judge.Reject
			}))
		}
		poster := w.add()
		for range 6 { // until it seldom changes its links
			poster.post(unique(1, 8)...)
			time.Sleep(idleFor / 2)
		}
		sound := w.subscribers(3)
		poster.post(unique(10, 100)...)
		time.Sleep(stageTime)
		for _, n := range sound {
			n.wantCount("topic_accepted", 10)
		}
	})
}

func TestNoSoundNeighbourIsTakenForMute(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes, poster := w.subscribers(20), w.add()
		for _, data := range unique(4, 100) {
			for _, from := range []*node{nodes[0], poster} { // the second offers what all have
				from.post(data)
				time.Sleep(2 * reportWithin)
				for _, n := range w.all() {
					for _, topic := range n.all() {
						if topic.shuns() {
							w.Fatalf("node %d takes a peer for mute", n.key[0])
						}
					}
				}
			}
		}
	})
}

func (t *Topic) shuns() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.neighbours.shunned) > 0
}
