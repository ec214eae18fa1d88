package topics

import "time"

// receiptBytes of bodies are acknowledged without waiting for another write, so that a poster's queue keeps moving.
const receiptBytes = maxUnsent / 8

// receipts is how the ends of a link tell each other how many bodies they have read. What is only written is lost if the link ends.
type receipts struct {
	// To the peer:
	written uint64
	posts   map[tag]uint64 // the unsent ones among those bodies, by their numbers from 1
	// From the peer:
	read        uint64
	latest      time.Time
	untold      time.Time // since when
	untoldBytes int
}

// noteWritten counts a body that goes to a link's peer.
func (t *Topic) noteWritten(l *link, name tag) {
	r := &l.receipts
	r.written++
	if _, unsent := t.posts.unsent[name]; unsent {
		r.posts[name] = r.written
	}
}

// noteRead counts a body that has come from a link's peer.
func (l *link) noteRead(name tag, now time.Time) {
	r := &l.receipts
	r.read, r.latest = r.read+1, now
	begin(&r.untold, now)
	if r.untoldBytes += name.cost(); r.due() {
		signal(l.wake)
	}
}

func (r *receipts) due() bool { return r.untoldBytes >= receiptBytes || lasted(r.untold, longestTurn) }

// appendReceipt piggybacks a receipt on a write. One that is due, or the link's last, goes alone.
func (t *Topic) appendReceipt(b []byte, l *link) []byte {
	r := &l.receipts
	if r.untold.IsZero() || len(b) == 0 && !r.due() && !t.leaving {
		return b
	}
	r.untold, r.untoldBytes = time.Time{}, 0
	return frame{kind: kindReceipt, count: r.read}.appendTo(b)
}

func (t *Topic) onReceipt(l *link, count uint64) error {
	if count > l.receipts.written {
		return errProtocol
	}
	for name, number := range l.receipts.posts {
		if number <= count {
			t.dequeue(name)
		}
	}
	return nil
}

// onAnswer takes a peer's answer to the oldest offer of a lane.
func (t *Topic) onAnswer(l *link, lane *lane, wanted bool) {
	name := lane.offered.pop()
	if !wanted {
		t.dequeue(name)
		return
	}
	lane.owed.push(name)
	// A second offer could overtake the body, and the peer would decline it without having the post.
	if _, unsent := t.posts.unsent[name]; unsent {
		t.neighbours.add(&t.store.held[name].holders, l)
	}
}

// dequeue notes that a message, if it is a post of this node's, need wait no longer.
func (t *Topic) dequeue(name tag) {
	if _, unsent := t.posts.unsent[name]; !unsent {
		return
	}
	delete(t.posts.unsent, name)
	t.posts.bytes -= name.cost()
	for _, l := range t.neighbours.links {
		delete(l.receipts.posts, name)
	}
}

// giveUp drops a post that no neighbour has shown that it has.
func (t *Topic) giveUp(name tag) {
	t.dequeue(name)
	t.posts.dropped++
	t.posts.failed = time.Now()
	t.host.unreported.Add(1)
	t.Count("drop_topic_unsent", 1)
}
