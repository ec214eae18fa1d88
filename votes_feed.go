package larkcast

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// One result of VoteStream.Next ends at these, which bounds a stalled reader's memory and the time for
// which a reader holds the feed.
const maxVotesAtOnce, maxVoteBytesAtOnce = 1024, 32 << 10

// One result of VoteStream.Read is one write of the API, and each stream keeps that memory. So for a stream that is opened
// beside fewVoteReaders others it ends at crowdedVoteBytes, which takes four times the system calls at both ends.
const fewVoteReaders, crowdedVoteBytes = 8, 7 << 10

// voteFeed is one queue of recent votes for all readers. It holds those that came within VoteWindow,
// and older ones that some reader has yet to take while it is no longer than VoteBacklog.
type voteFeed struct {
	mu      sync.Mutex
	readers map[*VoteStream]struct{}
	// The votes are numbered from first up to, but without, end. The ring's length is a power of two.
	ring       []fedVote
	first, end uint64
	// A stream that is not of the window carries no early vote, so those take none of its backlog.
	// plainFirst and plainEnd count the other votes before first and before end.
	plainFirst, plainEnd uint64
	// extra is what the large ones among those take of the backlog, beyond one place each.
	extra uint64
	// Of all readers, missed counts the votes that they were too slow for, and tooOld those beyond their MaxAge.
	missed, tooOld uint64
	// Some reader takes every vote if all is set, and the others name the groups in named. changed, if set, is called when either has.
	all     bool
	named   wire.Groups
	changed func()
}

type fedVote struct {
	*wire.Vote
	at    time.Duration // since feedEpoch
	early bool          // signed before the node started, or began to take its group
	extra uint8         // its weight less one, since the vote itself is out of the cache when it is evicted
}

// feedEpoch is only an origin for the monotonic clock.
var feedEpoch = time.Now()

// intake returns the function by which the core adds a vote. Those of one turn are added together.
func (f *voteFeed) intake(e *env.Env) func(*wire.Vote, bool) {
	var fresh []fedVote
	flush := e.NewTimer(func() {
		f.add(fresh, time.Since(feedEpoch))
		clear(fresh)
		fresh = fresh[:0]
	})
	return func(vote *wire.Vote, early bool) {
		fresh = append(fresh, fedVote{Vote: vote, early: early})
		flush.Within(0)
	}
}

func (f *voteFeed) add(fresh []fedVote, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, vote := range fresh {
		if f.end-f.first == uint64(len(f.ring)) {
			f.grow()
		}
		vote.at, vote.extra = now, uint8(vote.Weight()-1)
		*f.vote(f.end) = vote
		f.end++
		if !vote.early {
			f.plainEnd, f.extra = f.plainEnd+1, f.extra+uint64(vote.extra)
		}
	}
	slowest := f.end
	var choosy []*VoteStream
	for s := range f.readers {
		if s.groups != wire.AllGroups && f.end-s.next+f.extra > VoteBacklog {
			choosy = append(choosy, s)
		}
		slowest = min(slowest, s.next)
		s.wake()
	}
	// Only the times of the evicted votes are summed up here. How many each reader lacks is found from its place.
	var evicted MissedVotes
	for f.first < f.end && now-f.vote(f.first).at > VoteWindow && (f.first < slowest || f.plainEnd-f.plainFirst+f.extra > VoteBacklog) {
		if vote := f.vote(f.first); !vote.early {
			f.plainFirst, f.extra = f.plainFirst+1, f.extra-uint64(vote.extra)
		}
		if f.first >= slowest { // the others have been read, and are long out of the processor's cache
			evicted.add(f.vote(f.first).Vote)
		}
		for _, s := range choosy {
			f.evictFor(s)
		}
		*f.vote(f.first) = fedVote{}
		f.first++
	}
	for s := range f.readers {
		f.skipEvicted(s, evicted)
	}
}

// miss tells the readers of votes that the node has gone without.
func (f *voteFeed) miss(loss votes.Loss) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for s := range f.readers {
		if told, concerns := s.share(loss); concerns && (s.window || !loss.Early) {
			s.missed.add(missedOf(told))
			s.wake()
		}
	}
}

// evictFor moves a reader of some groups past the first vote. Its place does not tell how many of them it has missed.
func (f *voteFeed) evictFor(s *VoteStream) {
	if s.next != f.first {
		return
	}
	if vote := f.vote(f.first); s.carries(vote) {
		missed := MissedVotes{Exact: true, Cause: MissedSlowReader}
		missed.add(vote.Vote)
		s.missed.add(missed)
		f.missed++
	}
	s.next, s.plainNext = f.first+1, f.plainFirst
}

// skipEvicted moves a reader past the votes that are gone. They are counted now, since it may never read again.
func (f *voteFeed) skipEvicted(s *VoteStream, evicted MissedVotes) {
	if s.next >= f.first {
		return
	}
	missed := f.first - s.next
	if !s.window {
		missed = f.plainFirst - s.plainNext
	}
	s.next, s.plainNext = f.first, f.plainFirst
	if missed > 0 {
		evicted.Count, evicted.Exact, evicted.Cause = missed, true, MissedSlowReader
		s.missed.add(evicted)
		f.missed += missed
	}
}

// vote returns the place of the vote with a number.
func (f *voteFeed) vote(number uint64) *fedVote { return &f.ring[number&uint64(len(f.ring)-1)] }

func (f *voteFeed) grow() {
	old := voteFeed{ring: f.ring}
	f.ring = make([]fedVote, max(1, 2*len(f.ring)))
	for number := f.first; number < f.end; number++ {
		*f.vote(number) = *old.vote(number)
	}
}

func (f *voteFeed) join(s *VoteStream, now time.Duration) {
	defer f.review()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers == nil {
		f.readers = map[*VoteStream]struct{}{}
	}
	if len(f.readers) >= fewVoteReaders {
		s.lendable = min(s.lendable, crowdedVoteBytes)
	}
	f.readers[s] = struct{}{}
	s.next, s.plainNext = f.end, f.plainEnd
	for s.window && s.next > f.first && now-f.vote(s.next-1).at <= VoteWindow {
		s.next--
	}
}

func (f *voteFeed) leave(s *VoteStream) {
	defer f.review()
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.readers, s)
	s.wake()
}

// take appends a stream's next votes to a slice, and what it has missed to another. now is the wall clock.
func (f *voteFeed) take(s *VoteStream, taken []*wire.Vote, missed []MissedVotes, maxBytes int, now time.Time) ([]*wire.Vote, []MissedVotes, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, open := f.readers[s]; !open {
		return nil, nil, errorOf(ErrClosed, "the vote stream is closed")
	}
	tooOld := MissedVotes{Exact: true, Cause: MissedMaxAge}
	for size := 0; (s.next < f.end || len(s.replay) > 0) && len(taken) < maxVotesAtOnce && size < maxBytes; {
		switch vote := f.advance(s); {
		case !s.carries(vote):
		case s.maxAge > 0 && now.Sub(voteTime(vote.Time)) > s.maxAge:
			tooOld.add(vote.Vote)
		default:
			taken, size = append(taken, vote.Vote), size+vote.Size()
		}
	}
	if tooOld.Count > 0 {
		s.missed.add(tooOld)
		f.tooOld += tooOld.Count
	}
	missed = append(missed, s.missed...)
	s.missed = s.missed[:0]
	return taken, missed, nil
}

// advance returns the vote whose turn has come for a stream.
func (f *voteFeed) advance(s *VoteStream) (vote *fedVote) {
	if len(s.replay) > 0 {
		if vote, s.replay = &s.replay[0], s.replay[1:]; len(s.replay) == 0 {
			s.replay = nil
		}
		return vote
	}
	if vote = f.vote(s.next); !vote.early {
		s.plainNext++
	}
	s.next++
	return vote
}

// missedByReaders returns how many votes all readers were too slow for.
func (f *voteFeed) missedByReaders() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.missed
}

// tooOldForReaders returns how many votes all readers have passed over for their age.
func (f *voteFeed) tooOldForReaders() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tooOld
}

// unread returns how many votes wait for the slowest reader.
func (f *voteFeed) unread() (most uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for s := range f.readers {
		if s.window {
			most = max(most, f.end-s.next)
		} else {
			most = max(most, f.plainEnd-s.plainNext)
		}
	}
	return most
}
