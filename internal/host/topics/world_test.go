package topics

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

const name = "txs"

// world is hosts that share one topic, over pipes in virtual time.
type world struct {
	*testing.T
	rate  int // at which the nodes that are added next take bytes, on each pipe and in a second
	mu    sync.Mutex
	nodes []*node
}

type node struct {
	*Host
	world     *world
	key       ident.Key
	rate      int
	callers   chan net.Conn
	listening atomic.Bool
	side      atomic.Int32 // only nodes of one side find each other

	mu     sync.Mutex
	counts map[env.Counter]int
	came   map[ident.Hash]time.Time
}

func inWorld(t *testing.T, test func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the last calls to judges
		test(&world{T: t, rate: 10 << 20})
	})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

type pipe struct {
	net.Conn
	peer ident.Key
	rate int
}

func (p pipe) Peer() ident.Key        { return p.peer }
func (p pipe) Origin() overlay.Origin { return overlay.Origin(p.peer[0]) }
func (p pipe) CloseWrite() error      { return p.Close() }
func (p pipe) Abort(error)            { p.Close() }
func (pipe) Cork(time.Duration)       {}
func (pipe) Uncork()                  {}

func (p pipe) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(p.rate))
	return p.Conn.Write(b)
}

type listener struct {
	net.Listener
	node   *node
	closed chan struct{}
}

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.node.callers:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l listener) Close() error {
	l.node.listening.Store(false)
	close(l.closed)
	return nil
}

func (n *node) call(from ident.Key, rate int) (Conn, error) {
	near, far := net.Pipe()
	select {
	case n.callers <- pipe{far, from, rate}:
		return pipe{near, n.key, n.rate}, nil
	case <-time.After(time.Second):
		return nil, errors.New("it is silent")
	}
}

func (w *world) all() []*node {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.nodes)
}

func (w *world) add() *node {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := &node{
		world: w, rate: w.rate, key: ident.Key{byte(len(w.nodes))}, callers: make(chan net.Conn),
		counts: map[env.Counter]int{}, came: map[ident.Hash]time.Time{},
	}
	n.Host = New(Config{
		Self: n.key, Parallel: 4, Providers: n.providers, Glance: func(string) bool { return true },
		Dial: func(_ context.Context, peer ident.Key, _ string) (Conn, error) {
			return w.all()[peer[0]].call(n.key, n.rate)
		},
		Listen: func(string) (net.Listener, error) {
			n.listening.Store(true)
			return listener{node: n, closed: make(chan struct{})}, nil
		},
		Count: func(name env.Counter, count int) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.counts[name] += count
		},
	})
	w.nodes = append(w.nodes, n)
	w.Cleanup(func() { n.Close() })
	return n
}

func (n *node) providers(context.Context, string) (keys []ident.Key, _ error) {
	for _, other := range n.world.all() {
		if other != n && other.listening.Load() && other.side.Load() == n.side.Load() {
			keys = append(keys, other.key)
		}
	}
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys, nil
}

// subscribe has the node note when each message comes, and fails the test if one comes twice.
func (n *node) subscribe(j Judge) *node {
	_, err := n.Subscribe(name, j)
	n.world.must(err)
	r, err := n.Read(name)
	n.world.must(err)
	go func() {
		for messages, _, err := r.Next(n.world.Context()); err == nil; messages, _, err = r.Next(n.world.Context()) {
			n.mu.Lock()
			for _, m := range messages {
				if !n.came[m.ID].IsZero() {
					n.world.Errorf("%.20q came twice", m.Data)
				}
				n.came[m.ID] = time.Now()
			}
			n.mu.Unlock()
		}
	}()
	return n
}

func (w *world) subscribers(count int) (nodes []*node) {
	for range count {
		nodes = append(nodes, w.add().subscribe(nil))
	}
	time.Sleep(time.Second)
	return nodes
}

func (n *node) count(name env.Counter) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.counts[name]
}

func (n *node) wantCount(name env.Counter, want int) {
	n.world.Helper()
	if got := n.count(name); got != want {
		n.world.Errorf("node %d counts %d of %s, want %d", n.key[0], got, name, want)
	}
}

func (n *node) when(data []byte) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.came[newMessage(n.key, data).ID]
}

func (n *node) post(messages ...[]byte) {
	_, err := n.Post(n.world.Context(), name, messages)
	n.world.must(err)
}

var serial atomic.Uint64

// unique returns messages of at least 8 bytes that are like no others.
func unique(count, size int) (messages [][]byte) {
	for range count {
		messages = append(messages, binary.BigEndian.AppendUint64(make([]byte, size-8, size), serial.Add(1)))
	}
	return messages
}

func tagsOf(messages ...[]byte) (tags []tag) {
	for _, data := range messages {
		tags = append(tags, tagOf(newMessage(ident.Key{}, data)))
	}
	return tags
}

func judgeEach(one func(Message) judge.Verdict) Judge {
	return func(_ context.Context, batch []Message) ([]judge.Verdict, error) { return judge.Each(one)(batch), nil }
}

// stranger is the far end of a link, which a test plays.
type stranger struct {
	Conn
	frames chan frame
}

func (n *node) stranger(key ...byte) stranger {
	c, err := n.call(ident.Key(append(key, make([]byte, len(ident.Key{})-len(key))...)), n.rate)
	n.world.must(err)
	s := stranger{c, make(chan frame, 1<<10)}
	go func() {
		defer close(s.frames)
		r := bufio.NewReader(c)
		for f, err := readFrame(r); err == nil; f, err = readFrame(r) {
			if f.kind == kindTopics { // which is the node's, and comes at any time
				continue
			}
			select {
			case s.frames <- f:
			default:
			}
		}
	}()
	s.await(kindSubscribe)
	return s
}

func (s stranger) send(frames ...frame) {
	var b []byte
	for _, f := range frames {
		b = f.appendTo(b)
	}
	_, _ = s.Write(b) // the node may have ended the link
}

// await returns the next frame of a kind, or the zero frame if the link ends.
func (s stranger) await(k kind) frame {
	for f := range s.frames {
		if f.kind == k {
			return f
		}
	}
	return frame{}
}

// give offers messages, and sends those that the first answer asks for.
func (s stranger) give(r rank, messages ...[]byte) {
	s.send(frame{kind: kindOffer, rank: r, tags: tagsOf(messages...)})
	var bodies []frame
	for i, wanted := range s.await(kindAnswer).wanted {
		if wanted {
			bodies = append(bodies, frame{kind: kindBody, rank: r, body: messages[i]})
		}
	}
	s.send(bodies...)
}
