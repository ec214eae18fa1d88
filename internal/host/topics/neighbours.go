package topics

import (
	"bytes"
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/streams"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// A node dials wantDialed subscribers, so it has twice as many neighbours on average.
	wantDialed = 4
	// Links that peers have opened: in all, and from one origin once places are short. With those dialed they fit a linkSet.
	maxAccepted, originAccepted = 56, 8
	// A node that lacks links searches at pauses that double between these, or up to lonelyPause while it has none.
	firstSearchPause, lonelyPause, lastSearchPause = 250 * time.Millisecond, 2 * time.Second, 8 * time.Second
	// After quickDials in a row, as when all peers are mute, each dial needs a search, and those are lonelyPause apart.
	// A search counts for wantDialed, and so many come back in each lastSearchPause.
	quickDials = 256
	// About every rotateEvery a node replaces its oldest dialed link. That joins the halves of a healed partition.
	// A young topic does so sooner, or the first subscribers would keep the links of all that came next.
	rotateEvery = time.Minute
	// dialStagger is how long a dial runs before the next one begins beside it.
	dialStagger = 250 * time.Millisecond
)

// neighbours is a topic's links.
type neighbours struct {
	links   []*link // oldest first
	bits    uint64  // that they have
	serial  uint64  // of the newest link there has been
	lost    chan struct{}
	shunned map[ident.Key]time.Time // when dialed peers fell mute. The rate of dials bounds it.
}

// sound counts the dialed links that are not mute.
func (n *neighbours) sound() (count int) {
	for _, l := range n.links {
		if l.dialed && !l.reports.mute {
			count++
		}
	}
	return count
}

func (n *neighbours) where(match func(*link) bool) []*link {
	return slices.DeleteFunc(slices.Clone(n.links), func(l *link) bool { return !match(l) })
}

// linkSet is a set of links. Their bits are used again, so it notes which links there were when it last changed.
type linkSet struct{ bits, serial uint64 }

func (s linkSet) has(l *link) bool { return s.bits&l.bit != 0 && l.serial <= s.serial }

func (n *neighbours) add(s *linkSet, l *link) {
	for i := len(n.links) - 1; i >= 0 && n.links[i].serial > s.serial; i-- {
		s.bits &^= n.links[i].bit
	}
	s.bits, s.serial = s.bits|l.bit, n.serial
}

// link starts a link, of which only the stream and its kind are set, if there is a place for it.
func (t *Topic) link(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, c := &t.neighbours, l.conn
	l.best, l.replied, l.receipts.posts = stallLimit, make(chan struct{}, 1), map[tag]uint64{}
	l.account = &account{window: firstWindow, origin: c.Origin(), wake: make(chan struct{}, 1), useful: time.Now()}
	surplus := t.displacedBy(l)
	if surplus == l || t.leaving || t.life.Err() != nil {
		c.Abort(streams.ErrPeerBusy)
		return
	} else if surplus != nil {
		t.unlink(surplus)
	}
	for _, o := range n.links {
		o.scout = o.scout && !l.scout
	}
	n.serial++
	l.bit, l.serial = 1<<bits.TrailingZeros64(^n.bits), n.serial
	n.links, n.bits = append(n.links, l), n.bits|l.bit
	for r := range l.lanes {
		l.lanes[r].next = t.store.fresh[r].first
	}
	l.life, l.end = context.WithCancel(t.life)
	context.AfterFunc(l.life, func() { c.Abort(nil) })
	t.host.peers.join(l)
	signal(l.wake)
	t.running.Go(func() { t.read(l) })
	t.running.Go(func() { t.write(l) })
}

// displacedBy returns the link that must go if a new one is to stay, which may be the new one, or nil.
func (t *Topic) displacedBy(l *link) *link {
	n, peer := &t.neighbours, l.conn.Peer()
	if same := n.where(func(o *link) bool { return o.conn.Peer() == peer }); len(same) > 0 {
		// When two nodes dial each other, both keep the lower key's link.
		if same[0].dialed != l.dialed && l.dialed != (bytes.Compare(t.Self[:], peer[:]) < 0) {
			return l
		}
		t.unlink(same[0])
	}
	alike := n.where(func(o *link) bool { return o.dialed == l.dialed })
	if l.dialed && len(alike) == wantDialed {
		return t.replacedBy(l)
	} else if l.dialed {
		return nil
	}
	if len(alike) < maxAccepted {
		return nil
	}
	t.Count("drop_topic_link", 1)
	return leastEntitled(alike, l)
}

// leastEntitled returns which of a full set of accepted links and a new one goes. An origin that is over its share loses first.
func leastEntitled(accepted []*link, l *link) *link {
	ofOrigin, most := map[overlay.Origin]int{l.origin: 1}, 1
	for _, o := range accepted {
		ofOrigin[o.origin]++
		most = max(most, ofOrigin[o.origin])
	}
	if most > originAccepted {
		if ofOrigin[l.origin] == most {
			return l
		}
		accepted = slices.DeleteFunc(accepted, func(o *link) bool { return ofOrigin[o.origin] < most })
	}
	return slices.MinFunc(accepted, func(a, b *link) int { return a.useful.Compare(b.useful) })
}

// unlink ends a link, unless that is done, and asks others for what it owed.
func (t *Topic) unlink(l *link) {
	n := &t.neighbours
	i := slices.Index(n.links, l)
	if i < 0 {
		return
	}
	l.end()
	t.host.peers.part(l)
	n.links, n.bits = slices.Delete(n.links, i, i+1), n.bits&^l.bit
	for r := range l.lanes {
		for _, asked := range l.lanes[r].awaited {
			t.pullFailed(asked.tag, l, time.Now())
		}
	}
	signal(n.lost)
}

// census returns how many links match.
func (t *Topic) census(match func(*link) bool) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.neighbours.where(match))
}

func (t *Topic) lacking() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return wantDialed - t.neighbours.sound()
}

// hurried reports whether a post waits for a subscriber.
func (t *Topic) hurried() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.neighbours.hasSubscriber() && (len(t.posts.unsent) > 0 || time.Since(t.posts.waited) < lonelyPause)
}

// stretch is that of the topic's share, unless it is hurried.
func (t *Topic) stretch(pause time.Duration) time.Duration {
	if t.hurried() {
		return pause
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.share.stretch(pause)
}

func (t *Topic) rotation() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.share.rotation()
}

// dial reports whether a peer has answered.
func (t *Topic) dial(ctx context.Context, peer ident.Key, scout bool) bool {
	if !t.host.peers.beginDial(peer, wantDialed-t.lacking() < leastDialed, t.rotation()) {
		return false
	}
	defer t.host.peers.endDial(peer)
	c, err := t.Dial(ctx, peer, ServicePrefix+t.name)
	if err == nil {
		t.link(&link{conn: c, dialed: true, scout: scout})
	}
	return err == nil
}

// find searches for subscribers in the topic's turn, which comes sooner once a post waits. Among many topics that can
// take minutes, so one that is short of links glances meanwhile. A search that fails is made again, like one that finds nobody.
func (t *Topic) find() []ident.Key {
	service := ServicePrefix + t.name
	defer t.host.peers.gather(service)()
	glance := time.NewTimer(firstSearchPause)
	defer glance.Stop()
	for {
		places := t.host.searching
		if t.hurried() {
			places = t.host.hurrying
		}
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
			t.host.peers.gather(service) // afresh
			keys, _ := t.Providers(t.life, service)
			return keys
		case <-glance.C:
			if wantDialed-t.lacking() < leastDialed && !t.Glance(service) {
				glance.Reset(lonelyPause)
			}
		case <-t.neighbours.lost:
		case <-t.life.Done():
			return nil
		}
	}
}

// keepLinked dials subscribers for as long as the topic lasts.
func (t *Topic) keepLinked() {
	var dials env.Bucket
	afford := func(count int) bool {
		return dials.Take(time.Since(t.began), float64(count), wantDialed/lastSearchPause.Seconds(), quickDials)
	}
	for pause := firstSearchPause; t.life.Err() == nil; {
		dialed := t.search(afford)
		rest := firstSearchPause // in which a peer with no room ends its link
		if !afford(wantDialed) {
			rest = lonelyPause
		}
		if !sleep(t.life, rest-time.Since(dialed)) {
			return
		}
		wait := min(t.stretch(max(time.Since(t.began)/2, time.Second)), t.rotation())
		wait = wait/2 + rand.N(wait)
		if t.census(func(*link) bool { return true }) == 0 {
			pause = min(pause, lonelyPause)
		}
		if t.lacking() > 0 {
			wait, pause = t.stretch(pause)-rest, env.Backoff{First: firstSearchPause, Last: lastSearchPause}.Next(pause)
		} else {
			pause = firstSearchPause
		}
		t.awaitLoss(wait)
	}
}

// awaitLoss waits for some time, unless a link ends and leaves the node short of them. It then returns by how many.
func (t *Topic) awaitLoss(limit time.Duration) int {
	ctx, cancel := context.WithTimeout(t.life, limit)
	defer cancel()
	for {
		select {
		case <-t.neighbours.lost:
			if count := t.lacking(); count > 0 {
				return count
			}
		case <-ctx.Done():
			return 0
		}
	}
}

// search finds subscribers and dials some. Links that end or fall mute at once are replaced from the rest,
// since a message is not offered for long. It returns when it last dialed.
func (t *Topic) search(afford func(dials int) bool) (dialed time.Time) {
	keys := t.host.peers.prefer(t.mark, t.find())
	for count, more := max(1, t.lacking()), true; more; {
		keys = t.dialSome(keys, count)
		dialed = time.Now()
		count = t.awaitLoss(firstSearchPause)
		if more = count > 0 && len(keys) > 0 && afford(count); !more && count > 0 {
			signal(t.neighbours.lost) // for the next search
		}
	}
	t.keepSpares(keys)
	return dialed
}

// dialSome dials subscribers in turn until so many have answered, and returns the rest.
func (t *Topic) dialSome(keys []ident.Key, count int) []ident.Key {
	ctx, cancel := context.WithCancel(t.life)
	defer cancel()
	answered := make(chan bool, len(keys))
	for open := 0; count > 0 && (open > 0 || len(keys) > 0) && ctx.Err() == nil; {
		if len(keys) > 0 {
			key := keys[0]
			if keys = keys[1:]; !t.worthDialing(key) {
				continue
			}
			open++
			t.running.Go(func() { answered <- t.dial(ctx, key, false) })
		}
		select {
		case ok := <-answered:
			if open--; ok {
				count--
			}
		case <-time.After(dialStagger):
		}
	}
	return keys
}
