package larkcast

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/wire"
)

// wakeGap is the least time between two wakes of the streams, since one costs as much as several votes.
const wakeGap = 40 * time.Millisecond

// maxVotesAtOnce bounds one result of VoteStream.Next, and so the time for which it holds the feed.
const maxVotesAtOnce = 1024

// voteFeed is one ring of recent votes for all readers. It holds only those that some reader has yet to take.
type voteFeed struct {
	mu      sync.Mutex
	readers map[*VoteStream]struct{}
	ring    []*wire.Vote // vote i is at i % VoteBacklog; nil while there are no readers
	first   uint64       // the number of the oldest vote held
	end     uint64       // the number of the next vote
	missed  uint64       // by all readers
}

// intake returns the function by which the core adds a vote and has the streams woken.
func (f *voteFeed) intake(e *env.Env) func(*wire.Vote) {
	var quietUntil env.Time
	waker := e.NewTimer(func() {
		quietUntil = e.Now() + wakeGap
		f.mu.Lock()
		defer f.mu.Unlock()
		for s := range f.readers {
			s.wake()
		}
	})
	return func(vote *wire.Vote) {
		if f.add(vote) {
			waker.Within(max(0, quietUntil-e.Now()))
		}
	}
}

func (f *voteFeed) join(s *VoteStream) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.readers) == 0 {
		f.readers, f.ring, f.first = map[*VoteStream]struct{}{}, make([]*wire.Vote, VoteBacklog), f.end
	}
	f.readers[s], s.next = struct{}{}, f.end
}

func (f *voteFeed) leave(s *VoteStream) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.readers, s); len(f.readers) == 0 {
		f.ring = nil
	}
	s.wake()
}

// add reports whether the vote has any reader.
func (f *voteFeed) add(vote *wire.Vote) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ring == nil {
		return false
	}
	f.ring[f.end%VoteBacklog] = vote
	if f.end++; f.end-f.first > VoteBacklog {
		f.first++
	}
	return true
}

func (f *voteFeed) take(s *VoteStream) (votes []Vote, missed uint64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, open := f.readers[s]; !open {
		return nil, 0, errorOf(ErrClosed, "the vote stream is closed")
	}
	if s.next < f.first {
		missed, s.next = f.first-s.next, f.first
		f.missed += missed
	}
	votes = make([]Vote, min(f.end-s.next, maxVotesAtOnce))
	for i := range votes {
		vote := f.ring[s.next%VoteBacklog]
		votes[i] = Vote{Voter: vote.Voter, Data: vote.Data}
		s.next++
	}
	slowest := f.end
	for reader := range f.readers {
		slowest = min(slowest, reader.next)
	}
	for ; f.first < slowest; f.first++ {
		f.ring[f.first%VoteBacklog] = nil
	}
	return votes, missed, nil
}

func (f *voteFeed) missedByReaders() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.missed
}
