package topics

import "time"

// A node spends on all its topics what fullTopics would take with the limits of one each.
const (
	fullTopics     = 16
	rotationsApart = 2 * time.Second
	// A topic is busy once it takes more than one in busyPart of a limit on its memory.
	busyPart = 2 * MaxTopics / fullTopics
)

// share is a topic's part of the node.
type share struct {
	topics, busy int // how many the node has
}

// memory returns the topic's part of one of the limits on its memory.
func (s share) memory(limit int) int { return limit / max(s.busy, fullTopics) * fullTopics }

// stretch returns the topic's pause between searches, for one that it would have by itself.
func (s share) stretch(pause time.Duration) time.Duration {
	return pause * time.Duration(max(s.topics, fullTopics)) / fullTopics
}

// rotation returns how often the topic replaces a link, once it is old.
func (s share) rotation() time.Duration {
	return max(rotateEvery, time.Duration(s.topics)*rotationsApart)
}

func (t *Topic) busy() bool {
	return max(t.store.freshBytes(), t.store.stale.bytes) > stageBytes/busyPart || len(t.store.seen) > maxSeen/busyPart ||
		t.judging.bytes > maxUnjudged/busyPart || t.feed.bytes > backlogBytes/busyPart
}

// tend ticks all topics at once, so that many cost no more wake-ups than one. It returns when there are none.
func (h *Host) tend() {
	for busy := 0; ; {
		if !sleep(h.life, tickEvery) {
			return
		}
		live, own := h.census()
		if len(live) == 0 {
			return
		}
		h.peers.publish(own)
		s := share{topics: len(live), busy: busy}
		busy = 0
		for _, t := range live {
			if t.tick(s) {
				busy++
			}
			if h.retire(t, true) {
				t.stop()
				h.forget(t)
			}
		}
	}
}

// census returns all topics, and the marks of those to tell peers of. With none, tend must return.
func (h *Host) census() (live []*Topic, own []mark) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for t := range h.live {
		if live = append(live, t); t.subscribed && h.topics[t.name] == t && !h.config.BehindSentries {
			own = append(own, t.mark)
		}
	}
	h.tended = len(live) > 0
	return live, own
}
