package topics

import (
	"bufio"
	"bytes"
	"context"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestAWithheldMessageComesFromAnotherPeer(t *testing.T) {
	for how, c := range map[string]struct {
		then   func(stranger)
		within time.Duration
	}{
		"silence": {func(stranger) {}, leastPatience + tickEvery},
		"gone":    {func(s stranger) { s.send(frame{kind: kindBody}) }, 50 * time.Millisecond},
		"closed":  {func(s stranger) { s.Close() }, 50 * time.Millisecond},
	} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				nodes, data := w.subscribers(2), []byte("withheld")
				s := nodes[0].stranger(100)
				s.send(frame{kind: kindOffer, tags: tagsOf(data)})
				s.await(kindAnswer)
				nodes[1].post(data)
				time.Sleep(tickEvery)
				nodes[0].wantCount("topic_accepted", 0)
				c.then(s)
				time.Sleep(c.within)
				nodes[0].wantCount("topic_accepted", 1)
				if time.Sleep(stallLimit); how == "silence" {
					nodes[0].wantCount("drop_topic_stalled_link", 1)
				}
			})
		})
	}
}

func TestAPeerThatClaimsToBeQuietIsRanked(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.subscribers(1)[0]
		liar, next := n.stranger(100), n.stranger(101)
		next.send(frame{kind: kindSubscribe})
		var got []rank
		for _, data := range unique(20, MaxMessage) {
			liar.give(0, data)
			offer := next.await(kindOffer)
			next.send(frame{kind: kindAnswer, rank: offer.rank, wanted: []bool{false}})
			got = append(got, offer.rank)
		}
		if got[0] != 0 || got[19] < 3 {
			w.Errorf("its messages went on with the ranks %v", got)
		}
	})
}

func TestJunkFromOneOriginDoesNotHoldUpTheJudge(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.add().subscribe(judgeEach(func(m Message) judge.Verdict {
			if time.Sleep(10 * time.Millisecond); m.From[0] == 100 {
				return judge.Reject
			}
			return judge.Accept
		}))
		for i := range byte(originAccepted) {
			n.stranger(100, i).give(0, unique(250, 8)...) // 5 s of the judge's time in all
		}
		n.stranger(101).give(0, []byte("good"))
		time.Sleep(1500 * time.Millisecond)
		n.wantCount("topic_accepted", 1)
	})
}

func TestIdleStrangersGiveWayToUsefulLinks(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.subscribers(1)[0]
		useful := n.stranger(99)
		for i := range byte(originAccepted + 1) {
			n.stranger(100, i)
		}
		for i := range byte(100) {
			useful.give(0, unique(1, 8)...)
			n.stranger(101 + i)
		}
		time.Sleep(tickEvery)
		n.wantCount("topic_accepted", 100)
		n.wantCount("drop_topic_link", 1+1+originAccepted+100-maxAccepted)
	})
}

func TestAnOriginUsesFreePlacesAndGivesThemBack(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.subscribers(1)[0]
		n.stranger(99) // which is idle for longest
		for i := range byte(maxAccepted) {
			n.stranger(100, i)
		}
		n.wantCount("drop_topic_link", 1)
		crowd := func() int { return n.subscription(name).census(func(l *link) bool { return l.origin == 100 }) }
		for i := range byte(maxAccepted - 1 - originAccepted) {
			n.stranger(101 + i)
		}
		if n.stranger(100, maxAccepted); crowd() != originAccepted {
			w.Errorf("the origin keeps %d links", crowd())
		}
		n.wantCount("drop_topic_link", maxAccepted+1-originAccepted)
	})
}

func TestASubscriberBehindNATSaysThatItHasNoLink(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.add()
		n.config.BehindNAT = func() bool { return true }
		n.subscribe(nil)
		time.Sleep(FindWithin + time.Second)
		alone := n.Stranded()
		w.subscribers(1)
		if linked := n.Stranded(); len(alone) != 1 || len(linked) != 0 {
			w.Errorf("it names %q alone, and %q with a link", alone, linked)
		}
	})
}

func TestANewLinkIsOfferedWhatTheLastInItsPlaceHad(t *testing.T) {
	inWorld(t, func(w *world) {
		n, data := w.subscribers(1)[0], []byte("held")
		first, other := n.stranger(100), n.stranger(101)
		first.give(0, data)
		first.Close()
		time.Sleep(tickEvery)
		second := n.stranger(102)
		other.give(0, data)
		second.send(frame{kind: kindSubscribe})
		if time.Sleep(tickEvery); len(second.frames) != 1 {
			w.Error("it got no offer")
		}
	})
}

func TestMemoryIsBoundedWhenEverythingStalls(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before := heap()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, rate: 1 << 30}
		n := w.add()
		_, err := n.Subscribe(name, func(_ context.Context, batch []Message) ([]judge.Verdict, error) {
			if batch[0].From[0] != 99 {
				<-t.Context().Done()
			}
			return make([]judge.Verdict, len(batch)), nil
		})
		w.must(err)
		_, err = n.Read(name)
		w.must(err)
		for s := n.stranger(99); n.count("topic_accepted") < maxSeen+10_000; {
			s.give(0, unique(200, 40)...)
		}
		for i := range byte(maxAccepted) {
			go func() {
				s := n.stranger(100 + i)
				s.send(frame{kind: kindSubscribe})
				for r := range rank(ranks) {
					size := []int{8, MaxMessage}[i%2]
					s.give(ranks-1-r, unique(min(maxOffers, MaxMessage/size), size)...)
				}
			}()
		}
		time.Sleep(4 * time.Second)
		used := (heap() - before) / 1e6
		if t.Log(used, "MB"); used > 70 || n.count("drop_topic_unjudged") == 0 {
			t.Errorf("the topic takes %d MB, and has dropped %d messages", used, n.count("drop_topic_unjudged"))
		}
	})
}

func brokenRules() map[string][]byte {
	offer := frame{kind: kindOffer, tags: tagsOf([]byte("a"))}.appendTo(nil)
	return map[string][]byte{
		"a body unasked":       frame{kind: kindBody, body: []byte("a")}.appendTo(nil),
		"another body":         frame{kind: kindBody, body: []byte("b")}.appendTo(slices.Clone(offer)),
		"an answer unoffered":  frame{kind: kindAnswer, wanted: []bool{true}}.appendTo(nil),
		"too many offers":      frame{kind: kindOffer, tags: make([]tag, maxOffers+1)}.appendTo(nil),
		"too many asks":        frame{kind: kindAsk, tags: make([]tag, maxOwed+1)}.appendTo(nil),
		"a receipt too many":   frame{kind: kindReceipt, count: 1}.appendTo(nil),
		"an empty receipt":     {byte(kindReceipt) * ranks, 0},
		"an empty repost":      {byte(kindRepost) * ranks, 0},
		"too large a tag":      frame{kind: kindOffer, tags: []tag{10}}.appendTo(nil),
		"too large a frame":    {0xff, 0x81, 0x80, 0x08},
		"a part of a tag":      {byte(kindOffer) * ranks, 1, 0},
		"an answer, unstopped": {byte(kindAnswer) * ranks, 1, 0},
	}
}

// trickle sends bytes in pieces, between which the node can answer.
func (s stranger) trickle(b []byte) {
	for piece := range slices.Chunk(b, max(10, len(b)/20)) {
		_, _ = s.Write(piece)
		time.Sleep(tickEvery)
	}
}

func TestABrokenRuleEndsTheLinkAndAnUnknownFrameDoesNot(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.subscribers(1)[0]
		for rule, b := range brokenRules() {
			before := n.count("drop_topic_malformed")
			if n.stranger(100).trickle(b); n.count("drop_topic_malformed") != before+1 {
				w.Errorf("%s has passed", rule)
			}
		}
		s := n.stranger(100)
		s.send(frame{kind: 31, body: []byte("later")})
		s.give(0, []byte("c"))
		time.Sleep(tickEvery)
		n.wantCount("topic_accepted", 1)
	})
}

func FuzzFrame(f *testing.F) {
	for _, b := range brokenRules() {
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := readFrame(bufio.NewReader(bytes.NewReader(b)))
		if err != nil {
			return
		}
		if again, err := readFrame(bufio.NewReader(bytes.NewReader(first.appendTo(nil)))); err != nil || !reflect.DeepEqual(first, again) {
			t.Fatalf("%v became %v: %v", first, again, err)
		}
	})
}

// FuzzLinks has two peers send anything. Honest messages must still arrive, and all room must come back.
func FuzzLinks(f *testing.F) {
	var talk []byte
	for _, one := range []frame{
		{kind: kindOffer, tags: tagsOf([]byte("a"))}, {kind: kindSubscribe}, {kind: kindOffer, rank: 1, tags: tagsOf([]byte("honest"))},
		{kind: kindAsk, tags: tagsOf([]byte("own"))}, {kind: kindAnswer, wanted: []bool{true}}, {kind: kindBody, body: []byte("a")},
	} {
		talk = one.appendTo(talk)
	}
	f.Add(talk, talk)
	for _, b := range brokenRules() {
		f.Add(talk, b)
	}
	f.Fuzz(func(t *testing.T, one, other []byte) {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, rate: 10 << 20}
			n := w.add().subscribe(judgeEach(func(m Message) judge.Verdict { return judge.Verdict(len(m.Data) % 3) }))
			n.post([]byte("own"))
			go n.stranger(100).trickle(one)
			n.stranger(101).trickle(other)
			w.add().post([]byte("honest"))
			time.Sleep(unsentFor + stallLimit)
			topic := n.subscription(name)
			topic.mu.Lock()
			defer topic.mu.Unlock()
			if left := len(topic.pulls.open) + len(topic.store.held) + topic.judging.bytes + topic.posts.bytes; left != 0 || n.when([]byte("honest")).IsZero() {
				t.Errorf("%d is left over, or the honest message is lost", left)
			}
		})
	})
}
