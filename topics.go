package larkcast

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/host/topics"
)

func init() {
	topics.Handover = func(node any) *atomic.Pointer[func() error] { return &node.(*Node).handover }
}

// MaxMessageSize is the most bytes in a message on a topic.
const MaxMessageSize = topics.MaxMessage

// MaxTopics is how many topics a node subscribes to at once. It can post on as many others.
const MaxTopics = topics.MaxTopics

// Message is what was posted on a topic. Its ID is the SHA-256 of its Data, which may be kept but never changed.
// From is the neighbour that passed it on, or this node for its own post, and says nothing of the author.
type Message = topics.Message

// TopicConfig is the settings of a subscription.
type TopicConfig struct {
	// Judge decides which messages from peers the node delivers and passes on. With nil it accepts whatever anybody posts.
	// It is called as [Judges] describes. A message without a final verdict comes again for 10 s, and is then dropped.
	Judge func(context.Context, []Message) ([]Verdict, error)
}

// Topic is a subscription.
type Topic struct{ topic *topics.Topic }

// Subscribe has the node take, judge and pass on a topic's messages, until the result or the node is closed. A name has
// 1 to 48 letters, digits, dots, hyphens and underscores. docs/topics.md has the limits.
func (n *Node) Subscribe(topic string, c TopicConfig) (*Topic, error) {
	if err := topics.CheckName(topic); err != nil {
		return nil, explained{err, ErrInvalid}
	}
	t, err := n.topics.Subscribe(topic, timedJudge(&n.calls, health.TopicJudge, c.Judge))
	if errors.Is(err, ErrClosed) {
		return nil, err
	} else if err != nil {
		return nil, explained{err, ErrInvalid}
	}
	return &Topic{t}, nil
}

// Close ends the subscription and its streams. It gives the node's own posts up to 10 s to get out.
// If no subscriber has shown by then that it has one of them, the error is [ErrUnacknowledged].
// It does not wait for calls to the judge that are under way.
func (t *Topic) Close() error { return unsentPosts(t.topic.Close()) }

func unsentPosts(count int) error {
	if count == 0 {
		return nil
	}
	return errorOf(ErrUnacknowledged, "%d of the node's posts may have reached no subscriber", count)
}

// Post queues copies of messages for a topic's subscribers. The node need not be listed, ready or subscribed, and does not
// judge them. It waits while the queue is full: if ctx ends first, the error is also [ErrBusy]. Equal bytes are one
// message, so it is safe to post all of them again. Delivery is best effort, and in no order.
//
// With no messages, it waits for up to 10 s until the node has a link with a subscriber, or is one that others can dial.
// If it has none by then, or when ctx ends, the error is [ErrNoSubscriber]. Behind sentries every post does that first.
func (n *Node) Post(ctx context.Context, topic string, messages ...[]byte) error {
	if err := topics.CheckName(topic); err != nil {
		return explained{err, ErrInvalid}
	}
	for i, data := range messages {
		if len(data) == 0 {
			return errorOf(ErrInvalid, "message %d of %d is empty", i+1, len(messages))
		} else if len(data) > MaxMessageSize {
			return errorOf(ErrTooLarge, "message %d of %d has %d bytes, and %d are allowed", i+1, len(messages), len(data), MaxMessageSize)
		}
	}
	if len(messages) == 0 || len(n.config.Sentries) > 0 {
		if err := n.awaitSubscriber(ctx, topic); err != nil {
			return err
		}
	}
	queued, err := n.topics.Post(ctx, topic, messages)
	if err != nil && !errors.Is(err, ErrClosed) {
		return explained{fmt.Errorf("the node had room for %d of %d messages: %w", queued, len(messages), err), ErrBusy}
	}
	return err
}

func (n *Node) awaitSubscriber(ctx context.Context, topic string) error {
	err := n.topics.Reach(ctx, topic)
	if errors.Is(err, ErrNoSubscriber) {
		return explained{fmt.Errorf("%w %s, so nothing was posted. %s", err, topic, n.topicAdvice()), cmp.Or(ctx.Err(), err)}
	} else if errors.Is(err, topics.ErrTooMany) {
		return explained{err, ErrBusy}
	}
	return err
}

func (n *Node) topicAdvice() string {
	if len(n.config.Sentries) > 0 {
		return "A node behind sentries reaches a topic only through one that subscribes: run larkcast topic subscribe on each."
	}
	return "Check the name, and that a node which this one can dial subscribes."
}

// topicNotes tells of the topics whose posts have nowhere to go.
func (n *Node) topicNotes() []Note {
	const named = 8
	names := n.topics.Stranded()
	if len(names) == 0 {
		return nil
	} else if len(names) > named {
		names = append(names[:named], fmt.Sprintf("and %d more", len(names)-named))
	}
	return []Note{{"no_subscriber", fmt.Sprintf("The node has found no subscriber of %s, so its posts there reach nobody, and it may miss messages. %s", strings.Join(names, ", "), n.topicAdvice())}}
}

// MessageStream delivers a topic's accepted messages. It is for one goroutine.
type MessageStream struct {
	node   *Node
	reader *topics.Reader
}

// Messages returns the stream of the messages that the node accepts or posts from now on, or [ErrNotFound] unless it subscribes
// to the topic. A slow reader never holds up the node. Close the stream when done.
func (n *Node) Messages(topic string) (*MessageStream, error) {
	if err := topics.CheckName(topic); err != nil {
		return nil, explained{err, ErrInvalid}
	} else if n.life.Err() != nil {
		return nil, ErrClosed
	}
	reader, err := n.topics.Read(topic)
	if errors.Is(err, topics.ErrReaders) {
		return nil, explained{err, ErrBusy}
	} else if err != nil {
		return nil, explained{err, ErrNotFound}
	}
	return &MessageStream{n, reader}, nil
}

// Next waits for messages, and returns some. missed counts those that the reader lost just before them, by falling 16 MiB behind.
func (s *MessageStream) Next(ctx context.Context) (messages []Message, missed uint64, err error) {
	if err = s.node.turnstiles.messages.Pass(ctx); err != nil {
		return nil, 0, err
	}
	messages, missed, err = s.reader.Next(ctx)
	if errors.Is(err, topics.ErrEnded) {
		err = explained{err, ErrClosed}
	}
	return messages, missed, err
}

// Close ends the stream, after which Next returns [ErrClosed]. Any goroutine may call it.
func (s *MessageStream) Close() { s.reader.Close() }

func (n *Node) newTopics() *topics.Host {
	host := topics.New(topics.Config{
		Self: n.key, Listen: n.streams.Listen, Count: n.streams.Count, Accepted: n.poolMessage,
		Parallel: cmp.Or(n.config.Judges.Parallel, DefaultJudgeParallel),
		Providers: func(ctx context.Context, service string) ([]Key, error) {
			return n.findProviders(ctx, service, func(keys []Key) { n.topics.Lead(service, keys) })
		},
		Glance: func(service string) (asked bool) {
			_ = n.driver.Do(func() { asked = n.core.Providers.Glance(service, func(keys []Key) { n.topics.Lead(service, keys) }) }) // a stopped node needs no links
			return asked
		},
		BehindSentries: len(n.config.Sentries) > 0,
		BehindNAT: func() (is bool) {
			_ = n.driver.Do(func() { is = n.core.Overlay.Status().Reach == overlay.ReachNAT }) // the post of a stopped node fails anyway
			return is
		},
		Dial: func(ctx context.Context, peer Key, service string) (topics.Conn, error) {
			return n.streams.Dial(ctx, peer, service)
		},
	})
	n.judges = append(n.judges, health.Judge{Of: "topics", Fault: host.Fault})
	return host
}
