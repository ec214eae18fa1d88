// Package subscriptions keeps the topics that a node reads for its API's callers. Their application runs by itself, and may not
// notice that the node has restarted, so the names are saved in the data folder.
package subscriptions

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/host/topics"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// Judges gives the settings for a topic. If it is nil, no topic has a judge.
type Judges func(topic string) larkcast.TopicConfig

// Set is safe for concurrent use.
type Set struct {
	node   *larkcast.Node
	judges Judges
	given  []string

	releasing sync.Once

	mu      sync.Mutex
	saved   map[string]bool
	doubted bool // the file may differ from that
	open    map[string]*larkcast.Topic
	leaving map[string]chan struct{} // closed once it has
}

// Open subscribes to the given topics, which it does not save, and to the saved ones.
func Open(node *larkcast.Node, given []string, judges Judges) (*Set, error) {
	s := &Set{
		node: node, judges: judges, given: given,
		saved: map[string]bool{}, open: map[string]*larkcast.Topic{}, leaving: map[string]chan struct{}{},
	}
	if closeEarlier := topics.Handover(node).Swap(nil); closeEarlier != nil {
		_ = (*closeEarlier)() // its unsent posts are no reason not to start
	}
	if err := s.restore(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Release ends the use of a Set. The node goes on reading its topics, until the node is closed or the next Set takes them over.
// A second call does nothing, since a later Set may have been released by then.
func (s *Set) Release() {
	s.releasing.Do(func() { topics.Handover(s.node).Store(new(s.Close)) })
}

func (s *Set) restore() error {
	for _, name := range s.given {
		if err := s.subscribe(name); err != nil {
			return fmt.Errorf("topics: %w", err)
		}
	}
	names, err := datadir.Topics(s.node.DataDir())
	for _, name := range names {
		if err := s.subscribe(name); err != nil {
			return fmt.Errorf("%s: %w. Take that name out of the file", filepath.Join(s.node.DataDir(), datadir.TopicsFile), err)
		}
		s.saved[name] = true
	}
	return err
}

// Close leaves every topic, as [larkcast.Topic.Close] does. The saved ones stay in the file.
func (s *Set) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var leaving errgroup.Group
	for _, topic := range s.open {
		leaving.Go(topic.Close)
	}
	clear(s.open)
	return leaving.Wait()
}

// subscribe does nothing if the node reads the topic, for whomever.
func (s *Set) subscribe(name string) error {
	var c larkcast.TopicConfig
	if s.judges != nil {
		c = s.judges(name)
	}
	topic, err := s.node.Subscribe(name, c)
	if err == nil {
		s.open[name] = topic
	} else if errors.Is(err, topics.ErrSubscribed) {
		return nil
	}
	return err
}

// lock takes mu, at a time when the topic is not being left.
func (s *Set) lock(ctx context.Context, name string) error {
	if err := topics.CheckName(name); err != nil {
		return fmt.Errorf("%w: %w", larkcast.ErrInvalid, err)
	}
	for s.mu.Lock(); s.leaving[name] != nil; s.mu.Lock() {
		left := s.leaving[name]
		s.mu.Unlock()
		select {
		case <-left:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// save puts a name in the file, or takes it out.
func (s *Set) save(name string, in bool) error {
	if s.saved[name] == in && !s.doubted {
		return nil
	}
	next := maps.Clone(s.saved)
	if next[name] = true; !in {
		delete(next, name)
	}
	err := datadir.SaveTopics(s.node.DataDir(), slices.Sorted(maps.Keys(next)))
	switch {
	case errors.Is(err, durable.ErrUnknown):
		s.doubted = true
		return fmt.Errorf("%w: %w", larkcast.ErrUnknownOutcome, err)
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: %w", larkcast.ErrDiskFull, err)
	case err != nil:
		return err
	}
	s.saved, s.doubted = next, false
	return nil
}

// Add subscribes to a topic, now and at each start. It may be repeated.
func (s *Set) Add(ctx context.Context, name string) error {
	if err := s.lock(ctx, name); err != nil {
		return err
	}
	defer s.mu.Unlock()
	atStart := slices.Concat(s.given, slices.Collect(maps.Keys(s.saved)), []string{name})
	if slices.Sort(atStart); len(slices.Compact(atStart)) > topics.MaxTopics {
		return fmt.Errorf("%w: a node subscribes to at most %d topics, and those of its settings count even if it has left them: leave one first",
			larkcast.ErrInvalid, topics.MaxTopics)
	}
	had := s.open[name] != nil
	if err := s.subscribe(name); err != nil || s.open[name] == nil { // the program's own is not saved, or it would come back without its judge
		return err
	}
	err := s.save(name, true)
	if err != nil && !had {
		_ = s.leave(name) // the disk's error matters more
	}
	return err
}

// Remove leaves a topic, as [larkcast.Topic.Close] does. It may be repeated.
func (s *Set) Remove(ctx context.Context, name string) error {
	if err := s.lock(ctx, name); err != nil {
		return err
	}
	defer s.mu.Unlock()
	if err := s.save(name, false); err != nil {
		return err
	} else if s.open[name] != nil {
		return s.leave(name)
	}
	status, err := s.node.Status()
	if slices.ContainsFunc(status.Topics, func(t larkcast.TopicStatus) bool { return t.Name == name && t.Subscribed }) {
		return fmt.Errorf("%w: the Go program that runs the node has subscribed to %s, and only it can leave", larkcast.ErrInvalid, name)
	}
	return err
}

// leave lets go of mu while it waits.
func (s *Set) leave(name string) error {
	topic, left := s.open[name], make(chan struct{})
	delete(s.open, name)
	s.leaving[name] = left
	s.mu.Unlock()
	err := topic.Close()
	s.mu.Lock()
	delete(s.leaving, name)
	close(left)
	if err != nil {
		return fmt.Errorf("the node has left %s, but %w", name, err)
	}
	return nil
}
