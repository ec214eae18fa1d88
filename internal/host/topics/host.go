// Package topics spreads messages from any node to the subscribers of a topic. Neighbours offer each other what they
// have accepted, over one stream, and pull what they lack. docs/protocol/topics.md has the rules.
//
// Invariants:
//   - A node offers and delivers only what its application has posted or accepted.
//   - Only the judge's own Reject makes a node refuse a message when it is offered again.
//   - A post stays queued until a neighbour has shown that it has read it, or is counted as dropped.
//   - Reading a link never waits for the judge, a reader or another link.
//   - Memory is bounded whatever peers and the application do, and a lower rank never waits for room behind a higher one.
package topics

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/host/streams"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// MaxTopics is how many topics a node subscribes to at once. It posts on as many others.
	MaxTopics = streams.MaxApart
	maxName   = 48
	// maxSearches of each kind leave half of a node's searches to its application.
	maxSearches = 8
	// ServicePrefix and a topic's name make the service that its subscribers offer.
	ServicePrefix = "larkcast.topic."
)

// Why a call fails.
var (
	ErrTooMany       = fmt.Errorf("a node posts on at most %d topics within a minute, besides those that it reads", MaxTopics)
	ErrFull          = fmt.Errorf("a node subscribes to at most %d topics: leave one first", MaxTopics)
	ErrNoSubscriber  = errors.New("the node has found no subscriber of the topic")
	ErrSubscribed    = errors.New("the node subscribes to that topic already")
	ErrNotSubscribed = errors.New("the node does not subscribe to that topic")
	ErrReaders       = fmt.Errorf("a topic has at most %d streams at once", maxReaders)
	ErrEnded         = errors.New("the subscription or its stream is closed")
)

// CheckName returns an error unless a topic may have that name.
func CheckName(topic string) error {
	if len(topic) > maxName || streams.CheckName(topic) != nil {
		return fmt.Errorf("%.70q is no name for a topic: give 1 to %d letters, digits, dots, hyphens and underscores, with a letter or digit first", topic, maxName)
	}
	return nil
}

// Conn is what a topic needs of a streams.Stream.
type Conn interface {
	net.Conn
	Peer() ident.Key
	Origin() overlay.Origin
	CloseWrite() error
	Abort(cause error)
	Cork(writeIn time.Duration)
	Uncork()
}

// Config is what a host is made of.
type Config struct {
	Self ident.Key
	Dial func(ctx context.Context, peer ident.Key, service string) (Conn, error)
	// Listen returns a listener whose connections are of the type Conn.
	Listen    func(service string) (net.Listener, error)
	Providers func(ctx context.Context, service string) ([]ident.Key, error)
	// Glance asks a few peers at once, whose answers go to Lead. It returns false if none could be asked.
	Glance func(service string) bool
	// Count must not block.
	Count func(name env.Counter, n int)
	// Accepted, if set, sees each message that is delivered. It must not block, or call the host.
	Accepted func(topic string, m Message)
	// Parallel is the most calls at once to each topic's judge.
	Parallel int
	// BehindSentries and BehindNAT, which may be nil, say that strangers cannot dial the node.
	BehindSentries bool
	BehindNAT      func() bool
}

// Host is one node's topics. It runs nothing while it has none.
type Host struct {
	config     Config
	unreported atomic.Int64 // the posts that were given up, and that no topic's Close has returned
	peers      peers
	life       context.Context // of tend
	end        context.CancelFunc
	// These hold a token for each search: in hurrying, those for which a post waits.
	searching, hurrying chan struct{}

	mu     sync.Mutex // taken before a topic's
	topics map[string]*Topic
	live   map[*Topic]bool // those, and the ones that are closing
	tended bool            // tend runs
	closed bool
}

// New returns a host with no topics.
func New(c Config) *Host {
	life, end := context.WithCancel(context.Background())
	return &Host{
		life: life, end: end, config: c, topics: map[string]*Topic{}, live: map[*Topic]bool{},
		peers:     peers{all: map[ident.Key]*peer{}, leads: map[string][]ident.Key{}},
		searching: make(chan struct{}, maxSearches), hurrying: make(chan struct{}, maxSearches),
	}
}

// open returns a topic, which it starts if need be. The caller holds mu.
func (h *Host) open(name string, toSubscribe bool) (*Topic, error) {
	switch {
	case h.closed:
		return nil, driver.ErrStopped
	case h.topics[name] != nil:
	case !toSubscribe && len(h.topics)-h.subscriptions() >= MaxTopics:
		return nil, ErrTooMany
	default:
		h.topics[name] = startTopic(h, name)
		if h.live[h.topics[name]] = true; !h.tended {
			h.tended = true
			go h.tend()
		}
	}
	h.topics[name].opened = time.Now()
	return h.topics[name], nil
}

// subscriptions counts them. The caller holds mu.
func (h *Host) subscriptions() (count int) {
	for _, t := range h.topics {
		if t.subscribed {
			count++
		}
	}
	return count
}

// Subscribe has the node take a topic's messages until the topic is closed. A nil judge accepts all.
func (h *Host) Subscribe(name string, judge Judge) (*Topic, error) {
	if h.subscription(name) != nil {
		return nil, ErrSubscribed
	}
	h.mu.Lock()
	full := h.subscriptions() == MaxTopics
	h.mu.Unlock()
	if full {
		return nil, ErrFull
	}
	listener, err := h.config.Listen(ServicePrefix + name) // which only one caller can have
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	t, err := h.open(name, true)
	if err == nil {
		t.subscribe(listener, judge)
	}
	h.mu.Unlock()
	if err != nil {
		listener.Close()
	}
	return t, err
}

func (h *Host) subscription(name string) *Topic {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.topics[name]; t != nil && t.subscribed {
		return t
	}
	return nil
}

// Post queues copies of messages, of 1 to MaxMessage bytes each, and waits while there is no room. It returns how many it has queued.
func (h *Host) Post(ctx context.Context, name string, messages [][]byte) (int, error) {
	for i, data := range messages {
		if err := h.post(ctx, name, newMessage(h.config.Self, slices.Clone(data))); err != nil {
			return i, err
		}
	}
	return len(messages), nil
}

func (h *Host) post(ctx context.Context, name string, m Message) error {
	for {
		h.mu.Lock()
		t, err := h.open(name, false)
		done := err != nil || t.post(m)
		h.mu.Unlock()
		if err == nil {
			t.linked() // to hasten the search if it is not
		}
		if done {
			return err
		} else if !sleep(ctx, writeEvery) {
			return ctx.Err()
		}
	}
}

// retire takes a topic off the list, so that it gets no more posts. With idleOnly it leaves one that is in use.
func (h *Host) retire(t *Topic, idleOnly bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if idleOnly && (t.subscribed || time.Since(t.opened) < idleFor) {
		return false
	}
	if h.topics[t.name] == t {
		delete(h.topics, t.name)
	}
	return true
}

func (h *Host) forget(t *Topic) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.live, t)
}

func (h *Host) all() []*Topic {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.SortedFunc(maps.Values(h.topics), func(a, b *Topic) int { return strings.Compare(a.name, b.name) })
}

// Status is one topic's part of a node's status.
type Status struct {
	Name          string
	Subscribed    bool
	Peers, Unsent int
}

// Status lists the topics by name.
func (h *Host) Status() (all []Status) {
	for _, t := range h.all() {
		all = append(all, t.status())
	}
	return all
}

// Fault returns why a judge has lately left a message without a verdict, or nil.
func (h *Host) Fault() error {
	for _, t := range h.all() {
		if err := t.judging.faults.Latest(); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return nil
}

// Close closes all topics, and returns the unsent posts that no topic's Close has. Call it while the streams still work.
func (h *Host) Close() (unsent int) {
	h.mu.Lock()
	h.closed = true
	live := maps.Clone(h.live)
	h.mu.Unlock()
	var closing sync.WaitGroup
	for t := range live {
		closing.Go(t.shut)
	}
	closing.Wait()
	h.end()
	return int(h.unreported.Load())
}

// sleep reports whether ctx has outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// signal leaves a token in a channel with room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// drain takes such a token, if it is there.
func drain(c chan struct{}) {
	select {
	case <-c:
	default:
	}
}
