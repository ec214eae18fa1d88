package larkcast

import (
	"context"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// VoteOptions says what a [VoteStream] carries. The zero value gives the stream of [Node.Votes].
type VoteOptions struct {
	// Window adds the votes that [Node.VotesInWindow] does.
	Window bool
	// Groups, unless it is empty, limits the stream to the votes whose data begins with one of these bytes. A node is sent
	// only the groups that its streams read, unless its peers need it to hold them all.
	Groups []byte
	// MaxAge, if positive, leaves out the votes whose Time is longer ago when their turn comes. They are reported as [MissedMaxAge].
	MaxAge time.Duration
	// ReadBytes, if positive, ends each [VoteStream.Read] at about so many bytes of votes, where it would take more.
	ReadBytes int
}

// VoteEvents is what one [VoteStream.Read] returns. The zero value is ready to be read into.
type VoteEvents struct {
	Votes  []Vote
	Missed []MissedVotes

	copier voteCopier
}

// VoteStream delivers votes in no order, and never repeats one. It is for one goroutine.
type VoteStream struct {
	node   *Node
	window bool // it also carries the votes from before it was opened and the node started
	maxAge time.Duration
	groups wire.Groups
	former []formerGroups // oldest first
	// replay is votes of the window that it had passed over when it came to read their groups.
	replay []fedVote
	next   uint64 // the number in the feed of the next vote to deliver
	// lendable is the bytes of votes at which one result of Read or Borrow ends.
	lendable int
	turn     int // how many more bytes it may read before it lets others go first
	// plainNext counts the votes before next that are not early. A stream of the window does not use it.
	plainNext uint64
	missed    missedList    // that it has yet to be told of
	ready     chan struct{} // holds a token whenever the feed may have more
	taken     []*wire.Vote  // room for one take
	lent      VoteEvents    // what Borrow returned last
}

// Votes returns the stream of the votes that arrive from now on and were signed after the node started,
// this node's own included. A slow reader never holds up the node: it misses votes, and is told how many.
// Close the stream when done.
func (n *Node) Votes() *VoteStream { return n.OpenVotes(VoteOptions{}) }

// VotesInWindow is [Node.Votes], and also carries the votes of the last [VoteWindow]: those that the node
// has, and those that it gets from its peers after a start, or if nothing has read them lately. So a quick restart of the node or the
// application loses no vote. An application that must not handle one twice compares IDs.
func (n *Node) VotesInWindow() *VoteStream { return n.OpenVotes(VoteOptions{Window: true}) }

// OpenVotes is [Node.Votes] with options.
func (n *Node) OpenVotes(options VoteOptions) *VoteStream {
	s := &VoteStream{node: n, window: options.Window, groups: groupsOf(options.Groups), maxAge: options.MaxAge, lendable: maxVoteBytesAtOnce, ready: make(chan struct{}, 1)}
	if options.ReadBytes > 0 {
		s.lendable = min(s.lendable, options.ReadBytes)
	}
	n.ballots.feed.join(s, time.Since(feedEpoch))
	return s
}

func groupsOf(groups []byte) wire.Groups {
	if len(groups) == 0 {
		return wire.AllGroups
	}
	return wire.GroupsOf(groups...)
}

// SetGroups replaces [VoteOptions.Groups], for the votes that have yet to be read. A stream of the window also gets the last
// [VoteWindow] of the new groups. It still repeats no vote, and is told of the losses from before the change. Any goroutine may call it.
func (s *VoteStream) SetGroups(groups ...byte) {
	s.node.ballots.feed.regroup(s, groupsOf(groups), time.Since(feedEpoch), time.Now())
}

// Read waits for votes or for reports of missed ones, and replaces the contents of events with them. It reuses
// the memory of events, so give each call a new one if you keep the votes. After an error it is empty.
func (s *VoteStream) Read(ctx context.Context, events *VoteEvents) error {
	return s.read(ctx, events, s.lendable)
}

// Next waits for votes, and returns some that have arrived, which belong to the caller. missed is the sum of the counts
// that [VoteStream.Read] would report. Only Read says which time they cover and whether they are exact, and tells of losses
// that nobody has a count of.
func (s *VoteStream) Next(ctx context.Context) (votes []Vote, missed uint64, err error) {
	return s.readCounted(ctx, new(VoteEvents), maxVoteBytesAtOnce)
}

// Borrow is [VoteStream.Next] with no allocation: the votes and their bytes are valid only until
// the next call of Borrow.
func (s *VoteStream) Borrow(ctx context.Context) (votes []Vote, missed uint64, err error) {
	return s.readCounted(ctx, &s.lent, s.lendable)
}

// readCounted reads until it has votes, or a count of missed ones.
func (s *VoteStream) readCounted(ctx context.Context, events *VoteEvents, maxBytes int) (votes []Vote, missed uint64, err error) {
	for len(votes) == 0 && missed == 0 {
		if err := s.read(ctx, events, maxBytes); err != nil {
			return nil, 0, err
		}
		votes = events.Votes
		for _, m := range events.Missed {
			missed += m.Count
		}
	}
	return votes, missed, nil
}

func (s *VoteStream) read(ctx context.Context, events *VoteEvents, maxBytes int) (err error) {
	events.Votes, events.Missed, events.copier.bytes = events.Votes[:0], events.Missed[:0], events.copier.bytes[:0]
	for {
		if err := s.node.interrupted(ctx); err != nil {
			return err
		}
		if s.turn <= 0 {
			if err := s.node.turnstiles.votes.Pass(ctx); err != nil {
				return err
			}
			s.turn = voteBytesInTurn
		}
		now := time.Now()
		s.taken, events.Missed, err = s.node.ballots.feed.take(s, s.taken[:0], events.Missed, maxBytes, now)
		if len(s.taken)+len(events.Missed) > 0 || err != nil {
			s.copyTaken(events, now)
			return err
		}
		s.turn = 0
		select {
		case <-s.ready:
		case <-ctx.Done():
		case <-s.node.life.Done():
		}
	}
}

func (s *VoteStream) copyTaken(events *VoteEvents, now time.Time) {
	domain, size := s.node.ballots.domain, 0
	for _, v := range s.taken {
		size += copySize(domain, v)
	}
	s.turn -= size
	events.copier.reserve(size, 2*cap(events.copier.bytes))
	events.Votes = slices.Grow(events.Votes, len(s.taken))
	oldest := now.Add(-VoteWindow)
	for _, v := range s.taken {
		vote := events.copier.copy(domain, v)
		vote.Late = vote.Time.Before(oldest)
		events.Votes = append(events.Votes, vote)
	}
	clear(s.taken)
}

// Close ends the stream, after which reading it returns [ErrClosed]. Any goroutine may call it.
func (s *VoteStream) Close() { s.node.ballots.feed.leave(s) }

func (s *VoteStream) wake() { signal(s.ready) }
