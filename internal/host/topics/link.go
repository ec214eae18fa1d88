package topics

import (
	"bufio"
	"context"
	"errors"
	"os"
	"time"
)

const (
	// A topic's links take turns to write, one in writeEvery after a burst, so that a busy topic costs few sends.
	// None waits for longer than longestTurn.
	writeEvery, writeBurst, longestTurn = 15 * time.Millisecond, 16, 250 * time.Millisecond
	// packTime is how long QUIC is given to make packets of a write.
	packTime = 5 * time.Millisecond
	// fullWrite ends a write, which then gains nothing by waiting for its turn. A lower rank waits behind at most this and one message.
	fullWrite = 32 << 10
	// stallLimit is how long a peer may leave a write unread, or send none of what it was asked for.
	stallLimit = 20 * time.Second
	// maxOffers is the most offers without an answer that fit in a window, and maxOwed more than a peer's windows let it ask for.
	maxOffers, maxOwed = maxWindow / (smallestBound + overhead), 2 * maxWindow / (smallestBound + overhead)
)

// link is the stream to one neighbour.
type link struct {
	*account
	conn        Conn
	dialed      bool
	scout       bool // see scout.go
	bit, serial uint64
	life        context.Context
	end         context.CancelFunc
	// The ends of a link write in turn, as in Nagle's algorithm: what is new waits to go with the reaction to the peer's reply.
	replied chan struct{} // holds a token when one has come since the last write
	expects bool          // the last write calls for one

	subscriber bool          // the peer has said that it is
	told       bool          // this node has said so
	progress   time.Time     // when the peer last sent a body, or owed none
	best       time.Duration // the least that a body has taken
	lanes      [ranks]lane
	reports    reports
	receipts   receipts
}

// lane is one rank of a link. Answers come in the order of the offers, and bodies in the order in which they were asked for.
type lane struct {
	// To the peer:
	next    uint64      // the number on the rank's shelf of the next message to offer
	offered ledger[tag] // and not answered
	owed    queue[tag]
	// From the peer:
	offers   queue[tag]     // not answered
	asks     []tag          // not written
	awaited  queue[request] // asks included
	loudness loudness
}

// onLink runs f under the mutex, unless the link has ended. An error ends it. Its goroutines take the mutex in no other way:
// nothing keeps the lanes of an ended link in step with the topic, and its bit may be another's.
func (t *Topic) onLink(l *link, f func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := l.life.Err()
	if err == nil {
		err = f()
	}
	if err != nil {
		t.unlink(l)
	}
	return err
}

// read handles a link's frames until it ends.
func (t *Topic) read(l *link) {
	for r := bufio.NewReader(l.conn); ; {
		f, err := readFrame(r)
		var m Message
		if len(f.body) > 0 {
			m = newMessage(l.conn.Peer(), f.body)
		}
		err = t.onLink(l, func() error {
			if err != nil {
				return err
			}
			return t.handle(l, f, m)
		})
		if errors.Is(err, errProtocol) {
			t.Count("drop_topic_malformed", 1)
		}
		if err != nil {
			return
		}
	}
}

// handle takes a frame, and the message in it if it has one.
func (t *Topic) handle(l *link, f frame, m Message) error {
	lane := &l.lanes[f.rank]
	switch f.kind {
	case kindSubscribe:
		l.subscriber = true
	case kindOffer:
		if !l.told || len(lane.offers)+len(f.tags) > maxOffers {
			return errProtocol
		}
		lane.offers.push(f.tags...)
	case kindAnswer:
		if len(f.wanted) > len(lane.offered.items) {
			return errProtocol
		}
		for _, wanted := range f.wanted {
			t.onAnswer(l, lane, wanted)
		}
	case kindAsk:
		lane.owed.push(f.tags...)
	case kindBody:
		return t.onBody(l, f.rank, m)
	case kindPassing, kindFailing:
		t.onReport(l, f.kind)
		return nil
	case kindRepost:
		if l.told {
			t.onRepost(l, f)
		}
		return nil
	case kindTopics:
		t.host.peers.hear(l.conn.Peer(), f.marks)
		return nil
	case kindReceipt:
		return t.onReceipt(l, f.count)
	default:
		return nil // of a later release
	}
	owed := 0
	for r := range l.lanes {
		owed += len(l.lanes[r].owed)
	}
	signal(l.replied)
	if signal(l.wake); owed > maxOwed {
		return errProtocol
	}
	return nil
}

// write sends what a link has to say, until it ends.
func (t *Topic) write(l *link) {
	defer l.conn.Uncork()
	for t.awaitTurn(l) {
		leaving, err := t.writeAll(l)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Count("drop_topic_stalled_link", 1)
		}
		if err != nil {
			l.end()
			return
		} else if leaving {
			_ = l.conn.CloseWrite() // the read shows how that went
			return
		}
		time.Sleep(packTime)
		l.conn.Uncork()
		l.awaitReply()
	}
}

// writeAll writes until a write is not full. It reports whether the link is then to end.
func (t *Topic) writeAll(l *link) (leaving bool, err error) {
	for full := true; full && err == nil; {
		var b []byte
		err = t.onLink(l, func() error {
			b = t.compose(l)
			full, leaving = len(b) >= fullWrite, t.leaving
			return nil
		})
		if len(b) > 0 {
			_ = l.conn.SetWriteDeadline(time.Now().Add(stallLimit)) // if it fails, so does the write
			_, err = l.conn.Write(b)
		}
	}
	return leaving, err
}

// awaitReply waits for the peer's reply, if the last write calls for one.
func (l *link) awaitReply() {
	if !l.expects {
		return
	}
	l.expects = false
	l.conn.Cork(0)
	select {
	case <-l.replied:
	case <-time.After(longestTurn):
	case <-l.life.Done():
	}
	if len(l.wake) == 0 {
		l.conn.Uncork()
	}
}

// awaitTurn waits until a link has something to write, and may. QUIC's acknowledgements wait with it, to share its send.
func (t *Topic) awaitTurn(l *link) bool {
	select {
	case <-l.wake:
	case <-l.life.Done():
		return false
	}
	var wait time.Duration
	if t.onLink(l, func() error {
		now := time.Now()
		wait = min(max(t.nextWrite.Sub(now), -writeBurst*writeEvery), longestTurn)
		t.nextWrite = now.Add(wait + writeEvery)
		return nil
	}) != nil {
		return false
	}
	l.conn.Cork(max(wait, 0))
	return sleep(l.life, wait)
}

// compose returns a link's next write.
func (t *Topic) compose(l *link) (b []byte) {
	drain(l.wake)
	if t.subscribed && !l.told {
		b, l.told = frame{kind: kindSubscribe}.appendTo(b), true
	}
	b = t.host.peers.appendList(b, l.conn.Peer())
	for r := range rank(ranks) {
		b = t.appendRequests(b, l, r)
	}
	// A link that is behind with its bodies offers nothing more of that rank, so the peer turns to those with room.
	var bodies []byte
	for r := range rank(ranks) {
		for lane := &l.lanes[r]; len(lane.owed) > 0 && len(bodies) < fullWrite; {
			f, name := frame{kind: kindBody, rank: r}, lane.owed.pop()
			if e := t.store.held[name]; e != nil && e.accepted {
				f.body = e.Data
			}
			t.noteWritten(l, name)
			bodies = f.appendTo(bodies)
		}
		if len(bodies) < fullWrite && l.subscriber {
			b = t.appendOffers(b, l, r)
		}
	}
	return t.appendReport(t.appendReceipt(append(b, bodies...), l), l)
}

// expectReply is called by a link's writer.
func (l *link) expectReply() {
	drain(l.replied)
	l.expects = true
}

func (t *Topic) appendOffers(b []byte, l *link, r rank) []byte {
	var tags []tag
	for lane, shelf := &l.lanes[r], &t.store.fresh[r]; lane.next < shelf.end() && lane.offered.bytes < maxWindow; lane.next++ {
		if e := shelf.at(lane.next); !e.holders.has(l) {
			lane.offered.push(e.tag)
			b, tags = appendRepost(b, e), append(tags, e.tag)
		}
	}
	if len(tags) == 0 {
		return b
	}
	l.expectReply()
	begin(&l.reports.awaited, time.Now())
	return frame{kind: kindOffer, rank: r, tags: tags}.appendTo(b)
}
