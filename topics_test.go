package larkcast_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func subscribe(t *testing.T, m *nodetest.Member, c larkcast.TopicConfig) (*larkcast.Topic, *larkcast.MessageStream) {
	t.Helper()
	topic, err := m.Subscribe("txs", c)
	nodetest.Must(t, err)
	stream, err := m.Messages("txs")
	nodetest.Must(t, err)
	return topic, stream
}

// wantMessages reads exactly these, in any order.
func wantMessages(t *testing.T, stream *larkcast.MessageStream, want ...string) {
	t.Helper()
	for len(want) > 0 {
		messages, _, err := stream.Next(nodetest.Context(t))
		nodetest.Must(t, err)
		for _, m := range messages {
			i := slices.Index(want, string(m.Data))
			if i < 0 {
				t.Fatalf("%.20q came", m.Data)
			}
			want = slices.Delete(want, i, i+1)
		}
	}
}

func TestPostsPassASentryBothWays(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, ctx := nodetest.New(t, 3).Members, nodetest.Context(t)
		sentry, stranger, hidden := m[0], m[1], m[2]
		key, err := larkcast.Init(hidden.Config.DataDir)
		nodetest.Must(t, err)
		sentry.Config.PrivatePeers = []larkcast.Key{key}
		hidden.Config.Sentries, hidden.Config.Bootstrap = []string{sentry.Start().Addr().String()}, []string{}
		subscribe(t, sentry, larkcast.TopicConfig{})
		_, outside := subscribe(t, stranger.Start(), larkcast.TopicConfig{})
		_, inside := subscribe(t, hidden.Start(), larkcast.TopicConfig{})
		longest := nodetest.Random(larkcast.MaxMessageSize)
		nodetest.Must(t, errors.Join(hidden.Post(ctx, "txs", longest), stranger.Post(ctx, "txs", []byte("in"))))
		wantMessages(t, outside, string(longest), "in")
		wantMessages(t, inside, string(longest), "in")
	})
}

func TestANodeThatPostsAndClosesAtOnceIsHeard(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		_, stream := subscribe(t, m[0], larkcast.TopicConfig{})
		long := nodetest.Random(50_000)
		nodetest.Must(t, errors.Join(m[1].Post(t.Context(), "txs", []byte("last"), long), m[1].Close()))
		wantMessages(t, stream, "last", string(long))
		if err := m[1].Post(t.Context(), "txs", []byte("late")); !errors.Is(err, larkcast.ErrClosed) {
			t.Error(err)
		}
	})
}

func TestClosingReportsPostsThatNobodyTook(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		node, err := larkcast.StartOn(t.Context(), nodetest.Machine(t), nodetest.New(t, 1).Members[0].Config)
		nodetest.Must(t, err)
		topic, err := node.Subscribe("txs", larkcast.TopicConfig{})
		nodetest.Must(t, errors.Join(err, node.Post(t.Context(), "txs", []byte("a")), node.Post(t.Context(), "other", []byte("b"))))
		closed := make(chan error)
		go func() { closed <- topic.Close() }()
		for _, err := range []error{node.Close(), <-closed} {
			if !errors.Is(err, larkcast.ErrUnacknowledged) {
				t.Errorf("closing gave %v", err)
			}
		}
	})
}

func TestAFailingJudgeOfATopicIsNotedAndAskedAgain(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		var up atomic.Bool
		_, stream := subscribe(t, m[0], larkcast.TopicConfig{Judge: func(_ context.Context, batch []larkcast.Message) ([]larkcast.Verdict, error) {
			if !up.Load() {
				return nil, errors.New("down")
			}
			return make([]larkcast.Verdict, len(batch)), nil
		}})
		nodetest.Must(t, m[1].Post(t.Context(), "txs", []byte("a")))
		nodetest.Until(t, "the note", func() bool {
			s, _ := m[0].Status()
			return slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == "judge_failing" })
		})
		up.Store(true)
		wantMessages(t, stream, "a")
		nodetest.Until(t, "the count", func() bool {
			s, _ := m[0].Status()
			return s.Events["topic_accepted"] == 1
		})
	})
}

func TestATopicHasOneSubscriptionAtATime(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		subscribe(t, m[1], larkcast.TopicConfig{})
		topic, stream := subscribe(t, m[0], larkcast.TopicConfig{})
		if _, err := m[0].Subscribe("txs", larkcast.TopicConfig{}); !errors.Is(err, larkcast.ErrInvalid) {
			t.Error(err)
		}
		nodetest.Must(t, topic.Close())
		if _, _, err := stream.Next(t.Context()); !errors.Is(err, larkcast.ErrClosed) {
			t.Error(err)
		}
		nodetest.Must(t, m[1].Post(t.Context(), "txs", []byte("meanwhile")))
		_, stream = subscribe(t, m[0], larkcast.TopicConfig{})
		nodetest.Must(t, topic.Close()) // which is not the new one
		wantMessages(t, stream, "meanwhile")
	})
}

func showsNote(m *nodetest.Member, code string) bool {
	s, _ := m.Status()
	return slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == code })
}

// Programs for 977975b4 may post before their readers have started.
func TestAPostIsAcceptedAtOnceAndWaitsForASubscriber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, began := twoPeers(t), time.Now()
		if err := m[0].Post(t.Context(), "txs", []byte("early")); err != nil || time.Since(began) > 0 {
			t.Fatalf("the post gave %v after %v", err, time.Since(began))
		}
		time.Sleep(20 * time.Second)
		_, stream := subscribe(t, m[1], larkcast.TopicConfig{})
		wantMessages(t, stream, "early")
	})
}

func TestAPostThatTheSentriesCannotTakeIsRefusedAndNoted(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 3).Members
		sentry, stranger, hidden := m[0], m[1], m[2]
		sentry.Config.PrivatePeers = []larkcast.Key{keyOf(t, hidden)}
		hidden.Config.Sentries, hidden.Config.Bootstrap = []string{sentry.Start().Addr().String()}, []string{}
		_, outside := subscribe(t, stranger.Start(), larkcast.TopicConfig{})
		hidden.Start()
		for _, subscribes := range []bool{false, true} {
			if subscribes {
				subscribe(t, hidden, larkcast.TopicConfig{})
			}
			err := hidden.Post(t.Context(), "txs", []byte("refused"))
			if !errors.Is(err, larkcast.ErrNoSubscriber) || !strings.Contains(err.Error(), "sentries") || !showsNote(hidden, "no_subscriber") {
				t.Fatalf("the post gave %v, or the note is missing", err)
			}
		}
		subscribe(t, sentry, larkcast.TopicConfig{})
		nodetest.Must(t, hidden.Post(t.Context(), "txs", []byte("taken")))
		if wantMessages(t, outside, "taken"); showsNote(hidden, "no_subscriber") {
			t.Error("the note has stayed")
		}
	})
}

func keyOf(t *testing.T, m *nodetest.Member) larkcast.Key {
	key, err := larkcast.Init(m.Config.DataDir)
	nodetest.Must(t, err)
	return key
}

func TestNodesThatReadTheMostTopicsShareTheirConnections(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		all := nodetest.Running(t, 4)
		var streams []*larkcast.MessageStream
		for _, m := range all[1:] {
			for i := range larkcast.MaxTopics {
				_, err := m.Subscribe(fmt.Sprint("t", i), larkcast.TopicConfig{})
				nodetest.Must(t, err)
				stream, err := m.Messages(fmt.Sprint("t", i))
				nodetest.Must(t, err)
				streams = append(streams, stream)
			}
			if _, err := m.Subscribe("txs", larkcast.TopicConfig{}); !errors.Is(err, larkcast.ErrInvalid) {
				t.Errorf("one topic too many gave %v", err)
			}
		}
		_, further := subscribe(t, all[0], larkcast.TopicConfig{})
		began := time.Now()
		nodetest.Must(t, all[1].Post(t.Context(), "txs", []byte("unread")))
		wantMessages(t, further, "unread")
		for i := range larkcast.MaxTopics {
			nodetest.Must(t, all[i%len(all)].Post(t.Context(), fmt.Sprint("t", i), fmt.Append(nil, i)))
		}
		for i, stream := range streams {
			wantMessages(t, stream, fmt.Sprint(i%larkcast.MaxTopics))
		}
		t.Log("all came after", time.Since(began))
		for _, m := range all {
			if s, _ := m.Status(); s.Peers.StreamConnections > 2*(len(all)-1) || s.Drops["provider_rate"]+s.Drops["overlay_rate"] > 0 {
				t.Errorf("a node has %d connections, and the drops %v", s.Peers.StreamConnections, s.Drops)
			}
		}
	})
}

// The twelve have links enough, so none of them looks for the newcomer, which has 255 searches to make first.
func TestManyTopicsThatNobodyElseReadsHoldUpNoOther(t *testing.T) {
	t.Parallel()
	for _, earlier := range []time.Duration{0, 20 * time.Second} {
		nodetest.Virtual(t, func(t *testing.T) {
			all := nodetest.Running(t, 13)
			for _, m := range all[1:] {
				subscribe(t, m, larkcast.TopicConfig{})
			}
			time.Sleep(time.Minute)
			for i := range larkcast.MaxTopics - 1 {
				_, err := all[0].Subscribe(fmt.Sprint("t", i), larkcast.TopicConfig{})
				nodetest.Must(t, err)
			}
			time.Sleep(earlier)
			began := time.Now()
			_, stream := subscribe(t, all[0], larkcast.TopicConfig{})
			nodetest.Must(t, all[1].Post(t.Context(), "txs", []byte("first")))
			wantMessages(t, stream, "first")
			linked := time.Now()
			_, err := all[0].Providers(t.Context(), "other")
			nodetest.Must(t, err)
			if linked.Sub(began) > 3*time.Second || time.Since(linked) > time.Second {
				t.Errorf("the message took %v, and a search for a service %v", linked.Sub(began), time.Since(linked))
			}
			for _, m := range all {
				if s, _ := m.Status(); s.Drops["provider_rate"] > 0 {
					t.Errorf("a node has the drops %v", s.Drops)
				}
			}
		})
	}
}

// Each step is one of: a node subscribes, leaves, restarts, or posts. What is posted must reach all that then stay subscribed.
func TestMessagesReachWhoeverSubscribesAmidRandomChanges(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		type place struct {
			node  int
			topic string
		}
		type subscription struct {
			topic  *larkcast.Topic
			stream *larkcast.MessageStream
		}
		seed := rand.Uint64()
		t.Log("seed", seed)
		rng, all, open := rand.New(rand.NewPCG(seed, 0)), nodetest.Running(t, 7), map[place]subscription{}
		for step := range 120 {
			p := place{rng.IntN(len(all)), fmt.Sprint("t", rng.IntN(3))}
			m := all[p.node]
			switch s, subscribed := open[p]; {
			case rng.IntN(25) == 0:
				nodetest.Must(t, m.Close())
				maps.DeleteFunc(open, func(o place, _ subscription) bool { return o.node == p.node })
				time.Sleep(2 * nodetest.OneWay) // until its last packets have arrived, nobody can know that it has left
				m.Start()
			case rng.IntN(2) == 0:
				data, readers := fmt.Sprint(p.topic, " ", step), 0
				if subscribed && !slices.ContainsFunc(slices.Collect(maps.Keys(open)), func(o place) bool { return o.topic == p.topic && o != p }) {
					continue // closing would report a post that only its own node has read
				}
				err := m.Post(t.Context(), p.topic)
				if err == nil {
					err = m.Post(t.Context(), p.topic, []byte(data))
				}
				for o, s := range open {
					if o.topic == p.topic {
						readers++
						nodetest.Must(t, err)
						awaitMessage(t, s.stream, p.topic, data)
					}
				}
				if readers == 0 && !errors.Is(err, larkcast.ErrNoSubscriber) {
					t.Fatalf("step %d: a post that nobody reads gave %v", step, err)
				}
			case subscribed:
				nodetest.Must(t, s.topic.Close())
				delete(open, p)
				time.Sleep(time.Second) // for its neighbours to hear of it
			default:
				topic, err := m.Subscribe(p.topic, larkcast.TopicConfig{})
				nodetest.Must(t, err)
				stream, err := m.Messages(p.topic)
				nodetest.Must(t, err)
				open[p] = subscription{topic, stream}
			}
		}
	})
}

// awaitMessage passes over a topic's earlier messages, which a new subscriber gets too.
func awaitMessage(t *testing.T, stream *larkcast.MessageStream, topic, want string) {
	t.Helper()
	for found := false; !found; {
		messages, _, err := stream.Next(nodetest.Context(t))
		if err != nil {
			t.Fatalf("%q has not come: %v", want, err)
		}
		for _, m := range messages {
			if found = found || string(m.Data) == want; !strings.HasPrefix(string(m.Data), topic+" ") {
				t.Fatalf("%q came on %s", m.Data, topic)
			}
		}
	}
}
