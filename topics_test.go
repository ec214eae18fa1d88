package larkcast_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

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
