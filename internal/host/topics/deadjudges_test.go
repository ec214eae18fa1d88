package topics

import (
	"context"
	"errors"
	"testing"
	"time"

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
