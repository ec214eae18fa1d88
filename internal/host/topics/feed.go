package topics

import "context"

// A reader may fall backlogBytes behind. One result of Next ends with the message that takes it beyond readBytes.
const backlogBytes, readBytes = 16 << 20, 32 << 10

// maxReaders bounds the memory that stalled readers keep, which is one result each.
const maxReaders = 32

// feed is the accepted messages that some reader has yet to take.
type feed struct {
	ledger[Message]
	readers map[*Reader]struct{}
}

// Reader takes a topic's accepted messages.
type Reader struct {
	topic  *Topic
	next   uint64
	missed uint64
	ready  chan struct{}
}

// Read returns a reader of the messages that a subscription accepts from now on.
func (h *Host) Read(name string) (*Reader, error) {
	t := h.subscription(name)
	if t == nil {
		return nil, ErrNotSubscribed
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.feed.readers) == maxReaders {
		return nil, ErrReaders
	}
	r := &Reader{topic: t, next: t.feed.end(), ready: make(chan struct{}, 1)}
	t.feed.readers[r] = struct{}{}
	return r, nil
}

func (t *Topic) deliver(m Message) {
	f := &t.feed
	for f.push(m); f.bytes > t.share.memory(backlogBytes); {
		f.pop()
	}
	slowest := f.end()
	for r := range f.readers {
		if r.next < f.first {
			t.Count("drop_topic_slow_reader", int(f.first-r.next))
			r.next, r.missed = f.first, r.missed+f.first-r.next
		}
		slowest = min(slowest, r.next)
		signal(r.ready)
	}
	for f.first < slowest {
		f.pop()
	}
}

// Next waits for messages. missed counts those that the reader lost just before them.
func (r *Reader) Next(ctx context.Context) (messages []Message, missed uint64, err error) {
	for ctx.Err() == nil {
		if messages, missed, err = r.take(); len(messages) > 0 || err != nil {
			return messages, missed, err
		}
		select {
		case <-r.ready:
		case <-r.topic.life.Done():
		case <-ctx.Done():
		}
	}
	return nil, 0, ctx.Err()
}

func (r *Reader) take() (messages []Message, missed uint64, err error) {
	t := r.topic
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, open := t.feed.readers[r]; !open || t.life.Err() != nil {
		return nil, 0, ErrEnded
	}
	for bytes := 0; r.next < t.feed.end() && bytes < readBytes; r.next++ {
		m := t.feed.at(r.next)
		messages, bytes = append(messages, m), bytes+m.cost()
	}
	missed, r.missed = r.missed, 0
	return messages, missed, nil
}

// Close may be called by any goroutine.
func (r *Reader) Close() {
	r.topic.mu.Lock()
	defer r.topic.mu.Unlock()
	delete(r.topic.feed.readers, r)
	signal(r.ready)
}
