package topics

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestEverySubscriberPullsEachMessageOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.subscribers(30)
		w.add().post(unique(3000, 250)...)
		nodes[7].post(unique(1, MaxMessage)[0], unique(1, smallestBound+1)[0], []byte{1})
		time.Sleep(5 * time.Second)
		duplicates := 0
		for _, n := range nodes {
			n.wantCount("topic_accepted", 3003)
			n.wantCount("drop_topic_malformed", 0)
			duplicates += n.count("drop_topic_duplicate")
		}
		if duplicates > 900 {
			w.Errorf("%d of 90,000 bodies came twice", duplicates)
		}
	})
}

func TestJunkTravelsOneHopAndIsJudgedOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		near := w.add().subscribe(judgeEach(func(m Message) judge.Verdict {
			time.Sleep(time.Second / 2)
			return judge.Verdict(m.Data[0])
		}))
		var seen atomic.Int32
		near.config.Accepted = func(string, Message) { seen.Add(1) }
		far := w.subscribers(1)[0]
		good, junk, unsure := []byte{byte(judge.Accept)}, []byte{byte(judge.Reject)}, []byte{byte(judge.NotYet)}
		s := near.stranger(100)
		s.give(0, good, junk, unsure)
		if s.send(frame{kind: kindAsk, tags: tagsOf(junk)}); len(s.await(kindBody).body) > 0 {
			w.Error("a message was served before its verdict")
		}
		time.Sleep(3 * time.Second)
		near.stranger(101).give(0, junk)
		time.Sleep(judgeWithin)
		near.wantCount("drop_topic_rejected", 1)
		near.wantCount("drop_topic_unjudged", 1)
		if far.wantCount("topic_accepted", 1); far.when(good).IsZero() || seen.Load() != 1 {
			w.Errorf("the good message has not spread, or %d were shown as accepted", seen.Load())
		}
	})
}

func TestADeadJudgeRejectsNothingAndStopsNoPost(t *testing.T) {
	inWorld(t, func(w *world) {
		var alive atomic.Bool
		n := w.add().subscribe(func(_ context.Context, batch []Message) ([]judge.Verdict, error) {
			if !alive.Load() {
				return []judge.Verdict{judge.Reject}, errors.New("dead")
			}
			return make([]judge.Verdict, len(batch)), nil
		})
		other, early := w.subscribers(1)[0], unique(1, 100)
		other.post(early...)
		time.Sleep(2 * judgeWithin)
		other.post(unique(2000, 100)...) // more than a window
		time.Sleep(time.Second)
		n.post([]byte("own"))
		time.Sleep(time.Second)
		if n.wantCount("topic_accepted", 1); other.when([]byte("own")).IsZero() || n.Fault() == nil {
			w.Errorf("its post is stuck, or the fault %v is missing", n.Fault())
		}
		alive.Store(true)
		other.post(early...)
		time.Sleep(3 * time.Second)
		n.wantCount("topic_accepted", 2002)
	})
}

func TestJudgesWorkInParallelAndInBatches(t *testing.T) {
	inWorld(t, func(w *world) {
		var open atomic.Int32
		n := w.add().subscribe(func(_ context.Context, batch []Message) ([]judge.Verdict, error) {
			if open.Add(1) > 4 || len(batch) > 64 {
				w.Errorf("%d calls at once, or a batch of %d", open.Load(), len(batch))
			}
			time.Sleep(100 * time.Millisecond)
			open.Add(-1)
			return make([]judge.Verdict, len(batch)), nil
		})
		w.add().post(unique(2000, 100)...)
		time.Sleep(2 * time.Second) // in which one call at a time would judge 1,280
		n.wantCount("topic_accepted", 2000)
	})
}

func TestASlowJudgeIsAskedForLessAfterATimeout(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.add()
		n.config.Parallel = 1
		n.subscribe(func(ctx context.Context, batch []Message) ([]judge.Verdict, error) {
			sleep(ctx, time.Duration(len(batch))*40*time.Millisecond)
			return make([]judge.Verdict, len(batch)), ctx.Err()
		})
		n.stranger(100).give(0, unique(150, 100)...)
		time.Sleep(judgeWithin)
		n.wantCount("topic_accepted", 150)
	})
}

func TestDeferredMessagesHoldUpNoOthers(t *testing.T) {
	for title, c := range map[string]struct {
		count, size int // of those deferred, twice a second
		each        time.Duration
	}{"large": {1, 100_000, 0}, "many": {200, 250, 0}, "many, and a slow judge": {200, 250, 8 * time.Millisecond}} {
		t.Run(title, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.add().subscribe(judgeEach(func(m Message) judge.Verdict {
					if time.Sleep(c.each); len(m.Data) == c.size {
						return judge.NotYet
					}
					return judge.Accept
				}))
				poster, good, began := w.subscribers(2)[0], unique(60, 200), time.Now()
				for _, data := range good {
					poster.post(append(unique(c.count, c.size), data)...)
					time.Sleep(time.Second / 2)
				}
				time.Sleep(judgeWithin)
				for i, data := range good {
					if took := n.when(data).Sub(began.Add(time.Duration(i) * time.Second / 2)); took < 0 || took > 3*time.Second {
						w.Fatalf("message %d took %v, and %d came", i, took, n.count("topic_accepted"))
					}
				}
			})
		})
	}
}

func TestAPostIsRememberedForItsOwnTimeAfterARejection(t *testing.T) {
	inWorld(t, func(w *world) {
		n, data := w.add().subscribe(judgeEach(func(Message) judge.Verdict { return judge.Reject })), []byte("early")
		w.subscribers(1)
		n.stranger(100).give(0, data)
		time.Sleep(seenFor - stageTime)
		n.wantCount("drop_topic_rejected", 1)
		for range 10 {
			n.post(data)
			time.Sleep(stageTime + time.Second)
		}
		n.wantCount("topic_accepted", 1)
	})
}

func TestLoudPostersCostAQuietOneNothingAtAnyHop(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.subscribers(3)
		w.rate = 400_000
		nodes = append(nodes, w.subscribers(9)...)
		loud, stop := context.WithCancel(w.Context())
		defer stop()
		for _, n := range nodes[:2] {
			go func() {
				for loud.Err() == nil {
					_, _ = n.Post(loud, name, unique(1, 4000))
				}
			}()
		}
		quiet, posted := unique(40, 250), []time.Time{}
		for _, data := range quiet {
			time.Sleep(150 * time.Millisecond)
			posted = append(posted, time.Now())
			nodes[2].post(data)
		}
		time.Sleep(time.Second)
		for _, n := range nodes {
			for i, data := range quiet {
				if took := n.when(data).Sub(posted[i]); took < 0 || took > time.Second {
					w.Fatalf("quiet message %d took %v to node %d", i, took, n.key[0])
				}
			}
		}
		if waiting := nodes[0].count("topic_posted") + nodes[1].count("topic_posted") - nodes[11].count("topic_accepted"); waiting < 100 {
			w.Errorf("only %d loud posts are on their way, so the topic was not overloaded", waiting)
		}
	})
}

func TestPostsWaitForASubscriberWithinBounds(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.add()
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		if queued, err := n.Post(ctx, name, unique(9, MaxMessage)); queued != 8 || !errors.Is(err, context.DeadlineExceeded) {
			w.Fatal(queued, err)
		}
		time.Sleep(unsentFor)
		n.wantCount("drop_topic_unsent", 8)
		n.post([]byte("patient"))
		time.Sleep(unsentFor - 2*lonelyPause)
		late := w.add().subscribe(nil)
		time.Sleep(idleFor)
		if late.wantCount("topic_accepted", 1); len(n.Status()) > 0 || len(late.Status()) != 1 {
			w.Errorf("the idle poster has %v, and the subscriber %v", n.Status(), late.Status())
		}
		late.Close()
		for i := range MaxTopics + 1 {
			if _, err := n.Post(ctx, fmt.Sprint("t", i), unique(1, 8)); errors.Is(err, ErrTooMany) != (i == MaxTopics) {
				w.Errorf("topic %d: %v", i, err)
			}
		}
	})
}

func TestAPosterThatSubscribesLaterGetsOffersOnItsOldLinks(t *testing.T) {
	inWorld(t, func(w *world) {
		other, n := w.subscribers(1)[0], w.add()
		n.post([]byte("first"))
		other.post([]byte("second"))
		time.Sleep(time.Second)
		n.subscribe(nil)
		time.Sleep(100 * time.Millisecond)
		n.wantCount("topic_accepted", 2)
	})
}

func TestTheHalvesOfAHealedPartitionJoin(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 40 {
			n := w.add()
			n.side.Store(int32(i % 2))
			n.subscribe(nil)
		}
		time.Sleep(3 * rotateEvery)
		for _, n := range w.all() {
			n.side.Store(0)
		}
		time.Sleep(rotateEvery)
		w.all()[0].post([]byte("all"))
		time.Sleep(time.Second)
		for _, n := range w.all() {
			if n.wantCount("topic_accepted", 1); n.Status()[0].Peers > 20 {
				w.Errorf("node %d has %d links", n.key[0], n.Status()[0].Peers)
			}
		}
	})
}

func TestASlowReaderIsToldWhatItMissed(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.subscribers(2)
		r, err := nodes[0].Read(name)
		w.must(err)
		all := unique(200, MaxMessage-overhead)
		nodes[1].post(all...)
		time.Sleep(time.Second)
		const lost = 200 - backlogBytes/MaxMessage
		if messages, missed, err := r.Next(w.Context()); err != nil || missed != lost || string(messages[0].Data) != string(all[lost]) {
			w.Errorf("it missed %d, want %d: %v", missed, lost, err)
		}
		nodes[0].wantCount("drop_topic_slow_reader", lost)
		for i := 2; i <= maxReaders; i++ {
			if _, err := nodes[0].Read(name); errors.Is(err, ErrReaders) != (i == maxReaders) {
				w.Errorf("reader %d: %v", i, err)
			}
		}
	})
}
