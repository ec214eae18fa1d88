package topics

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// lie has a node claim, on every link, that it has each message and passes it on.
func (n *node) lie() {
	n.listening.Store(true)
	go func() {
		for {
			select {
			case c := <-n.callers:
				go func() {
					s, r := stranger{Conn: c.(Conn)}, bufio.NewReader(c)
					s.send(frame{kind: kindSubscribe})
					for f, err := readFrame(r); err == nil; f, err = readFrame(r) {
						if f.kind == kindOffer {
							s.send(frame{kind: kindAnswer, rank: f.rank, wanted: make([]bool, len(f.tags))}, frame{kind: kindPassing})
						}
					}
				}()
			case <-n.world.Context().Done():
				return
			}
		}
	}()
}

var withholders = map[string]func(*node){
	"reject all": func(n *node) { n.subscribe(judgeEach(func(Message) judge.Verdict { return judge.Reject })) },
	"lie":        (*node).lie,
}

func TestASubscriberLooksPastNeighboursThatWithholdAll(t *testing.T) {
	for title, withhold := range withholders {
		t.Run(title, func(t *testing.T) {
			inWorld(t, func(w *world) {
				sound := w.subscribers(12)
				for _, n := range sound {
					n.side.Store(1)
				}
				// Each search names the bad ones first, so that no rotation helps. Nobody dials a node behind NAT.
				var found []ident.Key
				for range wantDialed + 1 {
					bad := w.add()
					withhold(bad)
					found = append(found, bad.key)
				}
				victim := w.add()
				victim.config.Providers = func(context.Context, string) ([]ident.Key, error) {
					return append(found, sound[1].key, sound[2].key, sound[3].key), nil
				}
				victim.subscribe(nil).listening.Store(false)
				time.Sleep(2 * rotateEvery)
				for i, data := range unique(6, 100) {
					sound[0].post(data)
					time.Sleep(stageTime)
					victim.wantCount("topic_accepted", i+1)
				}
			})
		})
	}
}

func TestScoutsCostNoSearchesAndRestOnABusyTopic(t *testing.T) {
	inWorld(t, func(w *world) {
		others, n := w.subscribers(15), w.add()
		var searches, dials atomic.Int64
		dial := n.config.Dial
		n.config.Providers = func(ctx context.Context, service string) ([]ident.Key, error) {
			searches.Add(1)
			return n.providers(ctx, service)
		}
		n.config.Dial = func(ctx context.Context, peer ident.Key, service string) (Conn, error) {
			dials.Add(1)
			return dial(ctx, peer, service)
		}
		n.subscribe(nil).listening.Store(false)
		time.Sleep(3 * rotateEvery)
		searches.Store(0)
		dials.Store(0)
		if time.Sleep(rotateEvery); searches.Load() > 2 || dials.Load() < 12 {
			w.Errorf("a quiet minute had %d searches and %d dials", searches.Load(), dials.Load())
		}
		others[0].post(unique(scoutBelow/MaxMessage, MaxMessage)...)
		time.Sleep(2 * time.Second)
		searches.Store(0)
		dials.Store(0)
		if time.Sleep(2 * scoutEvery); dials.Load() > searches.Load() {
			w.Errorf("a busy topic had %d searches and %d dials", searches.Load(), dials.Load())
		}
	})
}

// A peer allows an origin four handshakes a second, and the nodes of one subnet may have only each other.
func TestTheScoutsOfAllTopicsLeaveHandshakesForRequests(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 15 {
			w.add().lie()
		}
		n := w.add()
		var dials atomic.Int64
		dial := n.config.Dial
		n.config.Dial = func(ctx context.Context, peer ident.Key, service string) (Conn, error) {
			dials.Add(1)
			return dial(ctx, peer, service)
		}
		for i := range MaxTopics {
			_, err := n.Subscribe(fmt.Sprint("t", i), nil)
			w.must(err)
		}
		time.Sleep(3 * rotateEvery)
		dials.Store(0)
		if time.Sleep(time.Minute); dials.Load() > 3*60 {
			w.Errorf("a quiet minute had %d dials", dials.Load())
		}
	})
}

func TestASubscriberLooksPastDozensThatWithholdAll(t *testing.T) {
	for title, withhold := range withholders {
		t.Run(title, func(t *testing.T) {
			if title == "lie" {
				knownbug.Expect(t, "counts 0 of topic_accepted")
			}
			inWorld(t, func(w *world) {
				var found []ident.Key
				for range 40 {
					bad := w.add()
					withhold(bad)
					found = append(found, bad.key)
				}
				// Each search names the bad ones first.
				poster, victim := w.add(), w.add()
				poster.config.Providers = func(context.Context, string) ([]ident.Key, error) {
					return append(slices.Clone(found), victim.key), nil
				}
				victim.subscribe(nil)
				poster.post([]byte("withheld"))
				time.Sleep(unsentFor)
				victim.wantCount("topic_accepted", 1)
			})
		})
	}
}
