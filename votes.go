package larkcast

import (
	"context"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/wire"
)

// VoteBacklog is how many votes a [VoteStream] may fall behind before it misses some.
const VoteBacklog = 1 << 15

// wakeGap is the least time between two wakes of the streams, since one costs as much as several votes.
const wakeGap = 40 * time.Millisecond

// maxVotesAtOnce bounds one result of VoteStream.Next, and so the time for which it holds the feed.
const maxVotesAtOnce = 1024

// Vote is a vote whose signature has been checked.
type Vote struct {
	Voter Key    `json:"voter"`
	Data  []byte `json:"data"`
}

// Vote signs data and sends it to every node. It never waits for the network: when the node cannot
// take the vote it returns [ErrBusy], and the caller may try again.
func (n *Node) Vote(data []byte) error {
	_, err := n.VoteBatch([][]byte{data})
	return err
}

// VoteBatch casts votes in order, and returns how many it took before the error that refused the
// rest. If any vote has a wrong size, none is taken.
func (n *Node) VoteBatch(votes [][]byte) (accepted int, err error) {
	for _, data := range votes {
		if err := checkSize("vote", len(data), MaxVoteSize); err != nil {
			return 0, err
		}
	}
	// Signing takes the core's time, so a long batch lets datagrams in between its parts.
	const votesPerTurn = 64
	for accepted < len(votes) && err == nil {
		part := votes[accepted:min(len(votes), accepted+votesPerTurn)]
		if closed := n.driver.Do(func() {
			for _, data := range part {
				if err = n.core.Cast(data); err != nil {
					return
				}
				accepted++
			}
		}); closed != nil {
			return accepted, closed
		}
	}
	return accepted, translate(err)
}

// VoteStream delivers each vote at most once, in no order. It is for one goroutine.
type VoteStream struct {
	node  *Node
	next  uint64        // the number in the feed of the next vote to deliver
	ready chan struct{} // holds a token whenever the feed may have more
}

// Votes returns the stream of the votes that arrive from now on, this node's own included.
// A slow reader never holds up the node: it misses votes, and is told how many. Close the stream when done.
func (n *Node) Votes() *VoteStream {
	s := &VoteStream{node: n, ready: make(chan struct{}, 1)}
	n.feed.join(s)
	return s
}

// Next waits for votes, and returns those that have arrived, which belong to the caller.
// missed counts the votes that the reader lost just before them by falling [VoteBacklog] behind.
func (s *VoteStream) Next(ctx context.Context) (votes []Vote, missed uint64, err error) {
	for {
		if err := s.node.interrupted(ctx); err != nil {
			return nil, 0, err
		}
		if votes, missed, err = s.node.feed.take(s); len(votes) > 0 || err != nil {
			ownData(votes)
			return votes, missed, err
		}
		select {
		case <-s.ready:
		case <-ctx.Done():
		case <-s.node.life.Done():
		}
	}
}

// Close ends the stream, after which Next returns [ErrClosed]. Any goroutine may call it.
func (s *VoteStream) Close() { s.node.feed.leave(s) }

func (s *VoteStream) wake() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

// ownData gives votes copies of their data, since the core goes on relaying the originals.
func ownData(votes []Vote) {
	size := 0
	for _, vote := range votes {
		size += len(vote.Data)
	}
	all := make([]byte, 0, size)
	for i, vote := range votes {
		at := len(all)
		all = append(all, vote.Data...)
		votes[i].Data = all[at:len(all):len(all)]
	}
}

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
