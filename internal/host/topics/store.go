package topics

import "time"

const (
	// An accepted message is offered for stageTime, and then served for as long again. Each stage holds stageBytes.
	// Without the second, a neighbour that lags would ask only for what is just gone.
	stageTime, stageBytes = 10 * time.Second, 16 << 20
	// A verdict is remembered for seenFor, among up to maxSeen.
	seenFor, maxSeen = 2 * time.Minute, 200_000
)

// entry is a message that the node holds.
type entry struct {
	Message
	tag      tag
	rank     rank
	hops     uint8 // that it has left, if it is a repost
	accepted bool
	fresh    bool // it is being offered
	holders  linkSet
	since    time.Time // in its stage
}

type sighting struct {
	tag tag
	at  int64 // in Unix seconds
}

// store is the messages that a node holds or remembers. Where room is short, the rank that takes the most gives way.
type store struct {
	held  map[tag]*entry // those that wait for a verdict too
	fresh [ranks]ledger[*entry]
	stale ledger[*entry]
	// seen says whether a message was accepted. sightings has its keys by rank, and last those that were rejected.
	// One that was rejected and then posted is in both.
	seen      map[tag]bool
	sightings [ranks + 1]queue[sighting]
}

func (s *store) freshBytes() (sum int) {
	for r := range s.fresh {
		sum += s.fresh[r].bytes
	}
	return sum
}

func (t *Topic) remember(e *entry, accepted bool, now time.Time) {
	s := &t.store
	if was, known := s.seen[e.tag]; known && was == accepted {
		return
	}
	class := int(e.rank)
	if !accepted {
		class = ranks
	}
	s.seen[e.tag] = accepted
	s.sightings[class].push(sighting{e.tag, now.Unix()})
	for {
		longest, all := 0, 0
		for i, q := range s.sightings {
			if all += len(q); len(q) > len(s.sightings[longest]) {
				longest = i
			}
		}
		if all <= t.share.memory(maxSeen) {
			return
		}
		s.forget(longest)
	}
}

// forget drops a class's oldest sighting, and its verdict unless that has changed since.
func (s *store) forget(class int) {
	if name := s.sightings[class].pop().tag; s.seen[name] == (class < ranks) {
		delete(s.seen, name)
	}
}

// release lets go of an entry, unless a post has taken its place.
func (s *store) release(e *entry) {
	if s.held[e.tag] == e {
		delete(s.held, e.tag)
	}
}

// shelve has a message offered to every subscriber that is not known to hold it.
func (t *Topic) shelve(e *entry, now time.Time) {
	e.accepted, e.fresh, e.since, t.store.held[e.tag] = true, true, now, e
	t.store.fresh[e.rank].push(e)
	for _, l := range t.neighbours.links {
		if l.subscriber {
			signal(l.wake)
		}
	}
}

// unshelve ends the offering of a rank's oldest message. A post that nobody has taken goes round again.
func (t *Topic) unshelve(shelf *ledger[*entry], now time.Time) {
	e := shelf.pop()
	posted, unsent := t.posts.unsent[e.tag]
	again := unsent && now.Sub(posted) < unsentFor
	for _, l := range t.neighbours.links {
		if next := &l.lanes[e.rank].next; *next < shelf.first {
			if *next = shelf.first; l.subscriber && !again && !e.holders.has(l) {
				t.Count("drop_topic_slow_peer", 1)
			}
		}
	}
	if again {
		t.shelve(e, now)
		return
	} else if unsent {
		t.giveUp(e.tag)
	}
	e.fresh, e.since = false, now
	for t.store.stale.push(e); t.store.stale.bytes > t.share.memory(stageBytes); {
		t.store.release(t.store.stale.pop())
	}
}

// makeRoom ends, because the largest shelf of a full stage holds more than the unsent posts.
func (t *Topic) makeRoom(now time.Time) {
	for {
		total, largest := 0, &t.store.fresh[0]
		for r := range t.store.fresh {
			shelf := &t.store.fresh[r]
			if total += shelf.bytes; shelf.bytes > largest.bytes {
				largest = shelf
			}
		}
		if total <= max(t.share.memory(stageBytes), ranks*t.posts.bytes) {
			return
		}
		t.unshelve(largest, now)
	}
}

func (t *Topic) expire(now time.Time) {
	s := &t.store
	due := func(l *ledger[*entry]) bool { return len(l.items) > 0 && now.Sub(l.items[0].since) >= stageTime }
	for r := range s.fresh {
		for due(&s.fresh[r]) {
			t.unshelve(&s.fresh[r], now)
		}
	}
	for due(&s.stale) {
		s.release(s.stale.pop())
	}
	for i := range s.sightings {
		for q := &s.sightings[i]; len(*q) > 0 && (*q)[0].at < now.Add(-seenFor).Unix(); {
			s.forget(i)
		}
	}
}
