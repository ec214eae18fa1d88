package topics

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestCloseWaitsForPostsWithinALimit(t *testing.T) {
	const slow = CloseWait + time.Second
	for title, c := range map[string]struct {
		search, dial, transfer, unfound, takes time.Duration
		unsent                                 int
	}{
		"a slow search":           {search: slow, takes: slow},
		"a slow dial":             {dial: slow, takes: slow},
		"a slow link":             {transfer: slow, takes: 2 * slow},
		"an endless search":       {search: time.Hour, takes: closeLimit, unsent: 2},
		"no subscriber":           {unfound: time.Hour, takes: closeLimit, unsent: 2},
		"empty searches at first": {unfound: slow, takes: 2 * lonelyPause},
	} {
		t.Run(title, func(t *testing.T) {
			inWorld(t, func(w *world) {
				poster := w.add()
				if c.transfer > 0 {
					w.rate = fullWrite / int(c.transfer.Seconds())
				}
				subscriber := w.subscribers(1)[0]
				dial, began := poster.config.Dial, time.Now()
				poster.config.Providers = func(ctx context.Context, service string) ([]ident.Key, error) {
					if sleep(ctx, c.search); time.Since(began) < c.unfound {
						return nil, nil
					}
					return poster.providers(ctx, service)
				}
				poster.config.Dial = func(ctx context.Context, peer ident.Key, service string) (Conn, error) {
					sleep(ctx, c.dial)
					return dial(ctx, peer, service)
				}
				poster.post(unique(2, fullWrite)...)
				if unsent := poster.Close(); unsent != c.unsent {
					w.Errorf("closing reports %d unsent posts, want %d", unsent, c.unsent)
				}
				if took := time.Since(began); took.Round(time.Second) != c.takes {
					w.Errorf("closing took %v, want %v", took, c.takes)
				}
				time.Sleep(time.Second)
				poster.wantCount("drop_topic_unsent", c.unsent)
				subscriber.wantCount("topic_accepted", 2-c.unsent)
			})
		})
	}
}

func TestCloseReportsAPostThatWasGivenUpEarlier(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, wait := range []time.Duration{unsentFor + 2*stageTime, 2 * idleFor} {
			poster := w.add()
			poster.post([]byte("unheard"))
			time.Sleep(wait)
			if unsent := poster.Close(); unsent != 1 {
				w.Errorf("closing after %v reports %d unsent posts, want 1", wait, unsent)
			}
		}
	})
}

// breaking is a link that takes a write, as a send buffer does, and then ends before the peer has read it.
type breaking struct {
	Conn
	at func(write []byte) bool
}

func (c breaking) Write(b []byte) (int, error) {
	if c.at(b) {
		return len(b), c.Close()
	}
	return c.Conn.Write(b)
}

func TestAPostWhoseOnlyLinkEndsUnreadGetsOutOrIsReported(t *testing.T) {
	for title, c := range map[string]struct{ breaks, unsent int }{"once": {1, 0}, "always": {1000, 1}} {
		t.Run(title, func(t *testing.T) {
			inWorld(t, func(w *world) {
				subscriber, poster, data := w.subscribers(1)[0], w.add(), []byte("the last words")
				var writes atomic.Int64
				dial := poster.config.Dial
				poster.config.Dial = func(ctx context.Context, peer ident.Key, service string) (Conn, error) {
					conn, err := dial(ctx, peer, service)
					return breaking{conn, func(b []byte) bool { return bytes.Contains(b, data) && int(writes.Add(1)) <= c.breaks }}, err
				}
				poster.post(data)
				if unsent := poster.Close(); unsent != c.unsent {
					w.Errorf("closing reports %d unsent posts, want %d", unsent, c.unsent)
				}
				poster.wantCount("drop_topic_unsent", c.unsent)
				subscriber.wantCount("topic_accepted", 1-c.unsent)
			})
		})
	}
}

func TestAPostIsNotOfferedAgainToAPeerThatAwaitsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.subscribers(1)[0]
		s := n.stranger(100)
		s.send(frame{kind: kindReceipt}, frame{kind: kindSubscribe})
		n.post([]byte("slow"))
		s.await(kindOffer)
		s.send(frame{kind: kindAnswer, wanted: []bool{true}})
		s.await(kindBody)
		if time.Sleep(stageTime + time.Second); len(s.frames) > 0 || n.Status()[0].Unsent != 1 {
			w.Errorf("%d more frames came, and the status is %v", len(s.frames), n.Status())
		}
	})
}

func TestASubscriberThatClosesFirstStillGivesItsReceipt(t *testing.T) {
	inWorld(t, func(w *world) {
		nodes := w.subscribers(2)
		nodes[0].post([]byte("read"))
		time.Sleep(tickEvery)
		nodes[1].Close()
		if nodes[1].wantCount("topic_accepted", 1); nodes[0].Close() != 0 {
			w.Error("the post counts as unsent")
		}
	})
}

func TestATopicAndItsNodeThatCloseTogetherEachWaitAndReport(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, nodeFirst := range []bool{true, false} {
			n := w.add().subscribe(nil)
			n.post([]byte("unheard"))
			first, second, began := n.Close, n.subscription(name).Close, time.Now()
			if !nodeFirst {
				first, second = second, first
			}
			go first()
			time.Sleep(time.Second)
			if nodeFirst {
				time.Sleep(closeLimit)
			}
			if unsent := second(); nodeFirst && unsent != 1 || time.Since(began) < closeLimit {
				w.Errorf("the second Close reports %d posts after %v", unsent, time.Since(began))
			}
		}
	})
}
