package larkcast

import (
	"context"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/votefeed"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// One result of VoteStream.Next ends at maxVoteBytesAtOnce, which bounds a stalled reader's memory.
const maxVoteBytesAtOnce = 32 << 10

// One result of VoteStream.Read is one write of the API, and each stream keeps that memory. So for a stream that is opened
// beside fewVoteReaders others it ends at crowdedVoteBytes, which takes four times the system calls at both ends.
const fewVoteReaders, crowdedVoteBytes = 8, 7 << 10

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
	stream *votefeed.Stream
	// lendable is the bytes of votes at which one result of Read or Borrow ends.
	lendable int
	turn     int // how many more bytes it may read before it lets others go first
	// taken and missed are room for one take.
	taken  []*wire.Vote
	missed []votefeed.Missed
	lent   VoteEvents // what Borrow returned last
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
	s, feed := &VoteStream{node: n, lendable: maxVoteBytesAtOnce}, &n.ballots.feed
	if options.ReadBytes > 0 {
		s.lendable = min(s.lendable, options.ReadBytes)
	}
	if feed.Status().Streams >= fewVoteReaders {
		s.lendable = min(s.lendable, crowdedVoteBytes)
	}
	s.stream = feed.Open(votefeed.Options{Window: options.Window, Groups: groupsOf(options.Groups), MaxAge: options.MaxAge}, feedTime(time.Now()))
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
	s.stream.SetGroups(groupsOf(groups), feedTime(time.Now()))
}

// Read waits for votes or for reports of missed ones, and replaces the contents of events with them. It reuses
// the memory of events, so give each call a new one if you keep the votes. After an error it is empty.
func (s *VoteStream) Read(ctx context.Context, events *VoteEvents) error {
	return s.read(ctx, events, s.lendable)
}

// Next waits for votes, and returns some that have arrived, which belong to the caller. missed is the sum of the counts
// that [VoteStream.Read] would report, with one for each loss of unknown size. So it is zero only if nothing is reported.
// Only Read says which time the counts cover, and whether they are exact.
func (s *VoteStream) Next(ctx context.Context) (votes []Vote, missed uint64, err error) {
	return s.readCounted(ctx, new(VoteEvents), maxVoteBytesAtOnce)
}

// Borrow is [VoteStream.Next] with no allocation: the votes and their bytes are valid only until
// the next call of Borrow.
func (s *VoteStream) Borrow(ctx context.Context) (votes []Vote, missed uint64, err error) {
	return s.readCounted(ctx, &s.lent, s.lendable)
}

// readCounted is read with the reports summed up.
func (s *VoteStream) readCounted(ctx context.Context, events *VoteEvents, maxBytes int) (votes []Vote, missed uint64, err error) {
	if err := s.read(ctx, events, maxBytes); err != nil {
		return nil, 0, err
	}
	for _, m := range events.Missed {
		missed += max(m.Count, 1)
	}
	return events.Votes, missed, nil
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
		if s.taken, s.missed, err = s.stream.Take(s.taken[:0], s.missed[:0], maxBytes, feedTime(now)); err != nil {
			return errorOf(ErrClosed, "%v", err)
		}
		if len(s.taken)+len(s.missed) > 0 {
			s.copyTaken(events, now)
			return nil
		}
		s.turn = 0
		select {
		case <-s.stream.Ready():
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
	for _, m := range s.missed {
		events.Missed = append(events.Missed, missedOf(m))
	}
}

// Close ends the stream, after which reading it returns [ErrClosed]. Any goroutine may call it.
func (s *VoteStream) Close() { s.stream.Close() }
