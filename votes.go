package larkcast

import (
	"context"
)

// VoteBacklog is how many votes a [VoteStream] may fall behind before it misses some.
const VoteBacklog = 1 << 15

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
