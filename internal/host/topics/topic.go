package topics

import (
	"context"
	"crypto/sha256"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// tickEvery is how often a topic looks for what is overdue.
	tickEvery = 100 * time.Millisecond
	// idleFor is how long a node that does not subscribe keeps its links after its last post.
	idleFor = time.Minute
	// CloseWait is how long closing a topic waits for its links to end, and closeLimit how long for the node's own posts to get out.
	CloseWait, closeLimit = 2 * time.Second, 10 * time.Second
	// A node posts postRate bytes a second, and has up to maxUnsent that no neighbour is known to have, each for up to unsentFor.
	postRate, maxUnsent, unsentFor = 4 << 20, 1 << 20, 30 * time.Second
)

// Message is what was posted on a topic.
type Message struct {
	// ID is the SHA-256 of Data.
	ID ident.Hash `json:"id"`
	// From is the neighbour that passed it on, or this node for its own post. It says nothing of the author.
	From ident.Key `json:"from"`
	// Data is shared with the node: it may be kept, but never changed.
	Data []byte `json:"data"`
}

func newMessage(from ident.Key, data []byte) Message {
	return Message{ID: sha256.Sum256(data), From: from, Data: data}
}

func (m Message) cost() int { return len(m.Data) + overhead }

// Topic is a node's part in one topic, as a subscriber or only as a poster.
type Topic struct {
	*Config
	host    *Host
	name    string
	mark    mark
	began   time.Time
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	opened  time.Time // last, under the host's mutex

	// mu guards all below, the links and the readers. Nothing waits while it is held.
	mu         sync.Mutex
	subscribed bool // changes under the host's mutex too
	leaving    bool
	share      share
	neighbours neighbours
	scouting   scouting
	following  following
	nextWrite  time.Time
	pulls      pulls
	judging    judging
	store      store
	feed       feed
	posts      posts
}

// posts is what the node itself has posted.
type posts struct {
	budget   env.Bucket
	loudness loudness
	unsent   map[tag]time.Time // since when
	bytes    int               // of those
	dropped  int
	// When one last waited for a subscriber, and when one was last refused or given up.
	waited, failed time.Time
}

func startTopic(h *Host, name string) *Topic {
	t := &Topic{
		Config: &h.config, host: h, name: name, mark: markOf(name), began: time.Now(), share: share{topics: len(h.live)},
		neighbours: neighbours{lost: make(chan struct{}, 1), shunned: map[ident.Key]time.Time{}},
		following:  following{tried: map[ident.Key]time.Time{}},
		pulls:      pulls{open: map[tag]*pull{}},
		store:      store{held: map[tag]*entry{}, seen: map[tag]bool{}},
		feed:       feed{readers: map[*Reader]struct{}{}},
		posts:      posts{unsent: map[tag]time.Time{}},
	}
	t.life, t.end = context.WithCancel(context.Background())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.followLeads(t.began)
	t.running.Go(t.keepLinked)
	return t
}

// stop ends the topic's life, so that no tick starts anything more.
func (t *Topic) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end()
}

// tick reports whether the topic is busy.
func (t *Topic) tick(s share) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life.Err() != nil {
		return false
	}
	now := time.Now()
	t.share = s
	t.expire(now)
	t.chasePulls(now)
	t.rejudge(now)
	t.chaseReports()
	t.scout(now)
	t.followLeads(now)
	return t.busy()
}

func (t *Topic) subscribe(listener net.Listener, judge Judge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.subscribed, t.judging.judge = true, judge
	for _, l := range t.neighbours.links {
		signal(l.wake)
	}
	t.running.Go(func() {
		<-t.life.Done()
		listener.Close()
	})
	t.running.Go(func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			t.link(&link{conn: c.(Conn)})
		}
	})
}

// post reports whether there was room for a message.
func (t *Topic) post(m Message) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, now, name := &t.posts, time.Now(), tagOf(m)
	if e := t.store.held[name]; e != nil && e.fresh {
		return true
	}
	if p.bytes >= maxUnsent || !p.budget.Take(now.Sub(t.began), float64(m.cost()), postRate, maxUnsent) {
		return false
	}
	delete(t.pulls.open, name)
	p.unsent[name] = now
	p.bytes += name.cost()
	t.Count("topic_posted", 1)
	e := &entry{Message: m, tag: name, rank: p.loudness.add(now, m.cost())}
	if t.store.seen[name] || !t.subscribed { // which does not know what has spread
		e.hops = repostHops
	}
	t.accept(e, now)
	return true
}

// accept is the one way in for a message that the application has posted or accepted. A repeat is only offered again.
func (t *Topic) accept(e *entry, now time.Time) {
	if !t.store.seen[e.tag] {
		t.Count("topic_accepted", 1)
		t.Count("topic_accepted_bytes", len(e.Data))
		t.deliver(e.Message)
		if t.Accepted != nil {
			t.Accepted(t.name, e.Message)
		}
	}
	t.remember(e, true, now)
	t.shelve(e, now)
	t.makeRoom(now)
}

func (t *Topic) status() Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Status{
		Name: t.name, Subscribed: t.subscribed, Unsent: len(t.posts.unsent),
		Peers: len(t.neighbours.where(func(l *link) bool { return l.subscriber })),
	}
}

// Close ends the topic, after a wait for the node's posts to reach a neighbour. It returns how many may not have, since it was opened.
// It does not wait for the judge.
func (t *Topic) Close() (unsent int) {
	t.shut()
	t.mu.Lock()
	defer t.mu.Unlock()
	unsent, t.posts.dropped = t.posts.dropped, 0
	t.host.unreported.Add(-int64(unsent))
	return unsent
}

// shut is Close without the report. Any number of goroutines may call it.
func (t *Topic) shut() {
	t.host.retire(t, false)
	defer t.host.forget(t)
	began := time.Now()
	patience, cancel := context.WithTimeout(t.life, closeLimit)
	defer cancel()
	for !t.leave() && (time.Since(began) < CloseWait || t.status().Unsent > 0) && sleep(patience, writeEvery) {
	}
	t.stop()
	t.running.Wait()
	t.mu.Lock()
	defer t.mu.Unlock()
	for name := range t.posts.unsent {
		t.giveUp(name)
	}
}

// leave has the links end once all posts are out, and reports whether those have that may still carry a post or a receipt.
// A peer ends its own only when it has read all.
func (t *Topic) leave() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.leaving = len(t.posts.unsent) == 0; t.leaving {
		for _, l := range t.neighbours.links {
			signal(l.wake)
		}
	}
	postedLately := time.Since(t.posts.loudness.at) < unsentFor
	return t.leaving && !slices.ContainsFunc(t.neighbours.links, func(l *link) bool { return postedLately || time.Since(l.receipts.latest) < CloseWait })
}
