package topics

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// FindWithin is how long a post waits for a link with a subscriber.
	FindWithin = 10 * time.Second
	// strandedFor is how long a post that was refused or given up is held against its topic.
	strandedFor = idleFor
)

// Reach waits until a post on a topic has somewhere to go: to a subscriber with which the node has a link, or to the node
// itself if it subscribes and others can dial it. It gives ErrNoSubscriber after FindWithin, or when ctx ends.
func (h *Host) Reach(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, FindWithin)
	defer cancel()
	for {
		h.mu.Lock()
		t, err := h.open(name, false)
		subscribed := err == nil && t.subscribed
		h.mu.Unlock()
		if err != nil || t.linked() || subscribed && !h.hidden() {
			return err
		} else if !sleep(ctx, writeEvery) {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.posts.failed = time.Now()
			return ErrNoSubscriber
		}
	}
}

func (h *Host) hidden() bool {
	return h.config.BehindSentries || h.config.BehindNAT != nil && h.config.BehindNAT()
}

// linked reports whether the node has a link with a subscriber, and hastens the search if not.
func (t *Topic) linked() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.neighbours.hasSubscriber() {
		return true
	}
	if time.Since(t.posts.waited) > lonelyPause {
		signal(t.neighbours.lost)
	}
	t.posts.waited = time.Now()
	return false
}

func (n *neighbours) hasSubscriber() bool {
	return slices.ContainsFunc(n.links, func(l *link) bool { return l.subscriber })
}

// Stranded lists the topics that have no link with a subscriber, if a post has lately failed there,
// or if the node subscribes and nobody can dial it.
func (h *Host) Stranded() (names []string) {
	hidden := sync.OnceValue(h.hidden)
	for _, t := range h.all() {
		t.mu.Lock()
		linked, reads, failed := t.neighbours.hasSubscriber(), t.subscribed && lasted(t.began, FindWithin), time.Since(t.posts.failed) < strandedFor
		t.mu.Unlock()
		if !linked && (failed || reads && hidden()) {
			names = append(names, t.name)
		}
	}
	return names
}
