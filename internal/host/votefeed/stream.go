package votefeed

import (
	"errors"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxTaken ends one Take, which bounds the time for which a stream holds the feed.
const maxTaken = 1024

// ErrClosed is the result of reading a stream that has been closed.
var ErrClosed = errors.New("the vote stream is closed")

// Options says what a stream carries.
type Options struct {
	// Window adds the votes that came in the last window, and the early ones.
	Window bool
	Groups wire.Groups
	// MaxAge, if positive, leaves out the votes that are older when their turn comes.
	MaxAge time.Duration
}

// Stream is one reader's place in a feed.
//
// Invariant: it takes the votes of each group in the order of their numbers, so one number for each group says which it has had.
type Stream struct {
	feed   *Feed
	window bool
	maxAge time.Duration
	groups wire.Groups

	next uint64 // the number in the feed of the next vote to look at
	// plainNext counts the votes before next that are not early. A stream of the window does not use it.
	plainNext uint64
	// aside is its unread votes from before next: those of a replayed window, and those that the feed has evicted.
	aside queue
	// had is, by group, the number after the last vote that it has taken or was told of. It is nil unless the stream is of the window.
	had     *[wire.GroupCount]uint64
	account account
	ready   chan struct{}
}

// numbered is a vote with its number in the feed.
type numbered struct {
	*wire.Vote
	number uint64
	// stale says that it was over its greatest age when it was replayed.
	stale bool
}

// queue is votes that know their weight.
type queue struct {
	votes  []numbered
	weight int
}

func (q *queue) push(v numbered) { q.votes, q.weight = append(q.votes, v), q.weight+v.Weight() }

func (q *queue) pop() numbered {
	v := q.votes[0]
	q.votes[0] = numbered{}
	if q.votes, q.weight = q.votes[1:], q.weight-v.Weight(); len(q.votes) == 0 {
		q.votes = nil
	}
	return v
}

// keep drops the votes of other groups.
func (q *queue) keep(groups wire.Groups) {
	q.votes = slices.DeleteFunc(q.votes, func(v numbered) bool {
		if !groups.Takes(v.Vote) {
			q.weight -= v.Weight()
		}
		return !groups.Takes(v.Vote)
	})
}

// Open begins a stream.
func (f *Feed) Open(o Options, now Now) *Stream {
	s := &Stream{feed: f, window: o.Window, groups: o.Groups, maxAge: o.MaxAge, ready: make(chan struct{}, 1)}
	f.change(func() {
		s.next, s.plainNext = f.end, f.plainEnd
		if s.window {
			s.had = new([wire.GroupCount]uint64)
			s.account.opened = now.voteTime(0)
			s.account.besideAll, _ = f.read()
			s.replay(wire.NoGroups, now)
		}
		if f.streams == nil {
			f.streams = map[*Stream]struct{}{}
		}
		f.streams[s] = struct{}{}
	})
	return s
}

// SetGroups has the stream read other groups, from its next vote on.
func (s *Stream) SetGroups(groups wire.Groups, now Now) {
	s.feed.change(func() {
		was := s.groups
		if groups == was {
			return
		}
		s.groups = groups
		s.account.regrouped(was, now.voteTime(0))
		if s.aside.keep(groups); s.window {
			s.replay(was, now)
		}
		s.wake()
	})
}

// replay adds the window's votes that the stream has passed and not had, of the groups that it did not read before. A vote can
// have come within the window and be over its greatest age by now. It is reported, since a reader need not remember its ID for longer.
func (s *Stream) replay(before wire.Groups, now Now) {
	f, first, oldest := s.feed, s.next, now.voteTime(votes.MaxAge)
	for first > f.first && now.Steady-f.entry(first-1).at <= votes.Window {
		first--
	}
	for number := first; number < s.next; number++ {
		if v := f.entry(number).Vote; s.groups.Takes(v) && !before.Takes(v) && number >= s.had[v.Data[0]] {
			s.aside.push(numbered{Vote: v, number: number, stale: v.Time < oldest})
		}
	}
}

// Close ends the stream.
func (s *Stream) Close() {
	s.feed.change(func() {
		delete(s.feed.streams, s)
		s.wake()
	})
}

// Ready holds a token whenever Take may have more.
func (s *Stream) Ready() <-chan struct{} { return s.ready }

func (s *Stream) wake() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *Stream) carries(e *Entry) bool { return (s.window || !e.Early) && s.groups.Takes(e.Vote) }

// Take appends the stream's next votes to one slice, up to about so many bytes, and what it has missed to another.
func (s *Stream) Take(taken []*wire.Vote, missed []Missed, maxBytes int, now Now) ([]*wire.Vote, []Missed, error) {
	f := s.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, open := f.streams[s]; !open {
		return nil, nil, ErrClosed
	}
	tooOld, oldest := Missed{Cause: TooOld}, uint64(0)
	if s.maxAge > 0 {
		oldest = now.voteTime(s.maxAge)
	}
	for size := 0; (s.next < f.end || len(s.aside.votes) > 0) && len(taken) < maxTaken && size < maxBytes; {
		v, carried := s.advance()
		if !carried {
			continue
		}
		if s.window {
			s.had[v.Data[0]] = v.number + 1
		}
		if v.stale || v.Time < oldest {
			tooOld.add(v.Vote)
		} else {
			taken, size = append(taken, v.Vote), size+v.Size()
		}
	}
	f.tooOld += s.account.add(tooOld)
	return taken, s.account.take(missed), nil
}

// advance returns the vote whose turn has come, and whether the stream carries it.
func (s *Stream) advance() (v numbered, carried bool) {
	if len(s.aside.votes) > 0 {
		return s.aside.pop(), true
	}
	e := s.feed.entry(s.next)
	if !e.Early {
		s.plainNext++
	}
	s.next++
	return numbered{Vote: e.Vote, number: s.next - 1}, s.carries(e)
}
