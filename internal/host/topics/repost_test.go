package topics

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// behind adds a node that finds only one other.
func (w *world) behind(other *node) *node {
	n := w.add()
	n.side.Store(1)
	n.config.Providers = func(context.Context, string) ([]ident.Key, error) { return []ident.Key{other.key}, nil }
	return n
}

func TestARepostCrossesRelaysThatHaveTakenItAndThenEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		var verdicts atomic.Int64
		counting := judgeEach(func(Message) judge.Verdict {
			verdicts.Add(1)
			return judge.Accept
		})
		first := w.add().subscribe(counting)
		last, poster := w.behind(w.behind(first).subscribe(counting)).subscribe(counting), w.behind(first)
		poster.post([]byte("again"))
		time.Sleep(3 * stageTime)
		w.behind(last).subscribe(counting)
		time.Sleep(time.Second)
		poster.post([]byte("again"))
		time.Sleep(3 * seenFor)
		if verdicts.Load() != 4 {
			w.Errorf("four subscribers gave %d verdicts", verdicts.Load())
		}
		for _, n := range w.all() {
			n.wantCount("topic_accepted", 1)
		}
	})
}

func TestAPeerCanHaveLittleRepostedAndNothingThatWasNotAccepted(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.add().subscribe(judgeEach(func(m Message) judge.Verdict { return judge.Verdict(m.Data[0]) }))
		s, old, junk := n.stranger(100), unique(40, MaxMessage-overhead), []byte{byte(judge.Reject)}
		for _, data := range append(old, junk) {
			s.give(0, data)
		}
		time.Sleep(stageTime + time.Second)
		s.send(frame{kind: kindRepost, hops: 1, tags: append(tagsOf(junk, []byte("unknown")), tagsOf(old...)...)})
		time.Sleep(tickEvery / 10)
		topic := n.subscription(name)
		topic.mu.Lock()
		defer topic.mu.Unlock()
		if open := topic.pulls.open; len(open) == 0 || len(open) > repostBurst/MaxMessage || open[tagsOf(junk)[0]] != nil {
			w.Errorf("it asks for %d messages, and for the junk with %v", len(open), open[tagsOf(junk)[0]])
		}
	})
}
