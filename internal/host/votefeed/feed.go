// Package votefeed hands a node's votes to its streams, and tells each stream of the votes that it goes without.
//
// It reads no clock, so that the simulator runs the same feed as a real node.
package votefeed

import (
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Backlog is how many of its own votes a stream can always fall behind without missing any. A large vote counts by its weight.
const Backlog = 1 << 15

// Now is one reading of both clocks.
type Now struct {
	// Steady is the monotonic clock, from any origin.
	Steady time.Duration
	Wall   time.Time
}

// voteTime returns the wall clock as a vote's time, less some span.
func (n Now) voteTime(ago time.Duration) uint64 { return uint64(max(n.Wall.Add(-ago).UnixMicro(), 0)) }

// Feed is one queue of recent votes for all streams. It holds those that came within the window, and older ones that some
// stream has yet to take while it is no longer than Backlog. The zero value is ready, and any goroutine may use it.
type Feed struct {
	// Changed, if set, is called when the result of Read has changed. Set it before the first stream opens.
	Changed func()

	mu      sync.Mutex
	streams map[*Stream]struct{}
	// The votes are numbered from first up to, but without, end. The ring's length is a power of two.
	ring       []Entry
	first, end uint64
	// A stream that is not of the window carries no early vote, so those take none of its backlog.
	// plainFirst and plainEnd count the other votes before first and before end.
	plainFirst, plainEnd uint64
	// extra is what the large ones among those take of the backlog, beyond one place each.
	extra uint64
	// weights is what they take of it, by group.
	weights [wire.GroupCount]int
	// Of all streams, slow counts the votes that they were too slow for, and tooOld those that they left out for their age.
	slow, tooOld uint64
}

// Entry is a vote in the feed.
type Entry struct {
	*wire.Vote
	// Early says that it was signed before the node started, or began to take its group.
	Early bool

	// extra is its weight less one. It and the group are kept here, since the vote is out of the cache when it is evicted.
	extra, group uint8
	at           time.Duration
}

// Add takes votes that have just come.
func (f *Feed) Add(fresh []Entry, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range fresh {
		if f.end-f.first == uint64(len(f.ring)) {
			f.grow()
		}
		if e.at, e.extra = now, uint8(e.Weight()-1); len(e.Data) > 0 {
			e.group = e.Data[0]
		}
		*f.entry(f.end) = e
		f.end++
		if !e.Early {
			f.plainEnd, f.extra = f.plainEnd+1, f.extra+uint64(e.extra)
			f.weights[e.group] += 1 + int(e.extra)
		}
	}
	slowest := f.end
	var choosy []*Stream
	for s := range f.streams {
		if s.groups != wire.AllGroups && f.end-s.next+f.extra > Backlog {
			choosy = append(choosy, s)
		}
		slowest = min(slowest, s.next)
		s.wake()
	}
	// Only the times of the evicted votes are summed up here. How many each stream of all groups lacks is found from its place.
	evicted := Missed{Cause: SlowReader}
	for f.first < f.end && now-f.entry(f.first).at > votes.Window && (f.first < slowest || f.plainEnd-f.plainFirst+f.extra > Backlog) {
		if e := f.entry(f.first); !e.Early {
			f.plainFirst, f.extra = f.plainFirst+1, f.extra-uint64(e.extra)
			f.weights[e.group] -= 1 + int(e.extra)
		}
		if f.first >= slowest { // the others have been read, and are long out of the processor's cache
			evicted.add(f.entry(f.first).Vote)
			f.setAside(choosy)
		}
		*f.entry(f.first) = Entry{}
		f.first++
	}
	for _, s := range choosy {
		f.trim(s)
	}
	for s := range f.streams {
		f.skipEvicted(s, evicted)
	}
}

// setAside moves streams of some groups past the first vote. Those that carry it keep it, so that other groups take none of their backlog.
func (f *Feed) setAside(choosy []*Stream) {
	var copied *wire.Vote // the original would keep its whole slab in memory
	for _, s := range choosy {
		if s.next != f.first {
			continue
		}
		s.next, s.plainNext = f.first+1, f.plainFirst
		e := f.entry(f.first)
		if !s.carries(e) {
			continue
		}
		if copied == nil {
			copied = new(*e.Vote)
			copied.Data = slices.Clone(e.Data)
		}
		s.aside.push(numbered{Vote: copied, number: f.first})
	}
}

// trim drops the oldest votes that a stream keeps beyond its backlog, if it has yet to read all that the feed holds.
func (f *Feed) trim(s *Stream) {
	if s.next != f.first {
		return
	}
	room, missed := Backlog, Missed{Cause: SlowReader}
	for group := range s.groups.All() {
		room -= f.weights[group]
	}
	for s.aside.weight > max(room, 0) {
		missed.add(s.aside.pop().Vote)
	}
	f.slow += s.account.add(missed)
}

// skipEvicted moves a stream past the votes that are gone. They are counted now, since it may never read again.
func (f *Feed) skipEvicted(s *Stream, evicted Missed) {
	if s.next >= f.first {
		return
	}
	if evicted.Count = f.first - s.next; !s.window {
		evicted.Count = f.plainFirst - s.plainNext
	}
	s.next, s.plainNext = f.first, f.plainFirst
	f.slow += s.account.add(evicted)
}

// Miss tells the streams of votes that the node has gone without.
func (f *Feed) Miss(loss votes.Loss) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for s := range f.streams {
		if (s.window || !loss.Early) && s.account.miss(loss, s.groups) {
			s.wake()
		}
	}
}

// entry returns the place of the vote with a number.
func (f *Feed) entry(number uint64) *Entry { return &f.ring[number&uint64(len(f.ring)-1)] }

func (f *Feed) grow() {
	old := Feed{ring: f.ring}
	f.ring = make([]Entry, max(1, 2*len(f.ring)))
	for number := f.first; number < f.end; number++ {
		*f.entry(number) = *old.entry(number)
	}
}

// Read returns whether some stream takes every vote, and the groups that the others name.
func (f *Feed) Read() (all bool, named wire.Groups) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.read()
}

func (f *Feed) read() (all bool, named wire.Groups) {
	named = wire.NoGroups
	for s := range f.streams {
		if s.groups == wire.AllGroups {
			all = true
		} else {
			named = named.With(s.groups)
		}
	}
	return all, named
}

// change runs something that may alter what the streams read, and calls Changed if it did.
func (f *Feed) change(alter func()) {
	f.mu.Lock()
	wasAll, wasNamed := f.read()
	alter()
	all, named := f.read()
	f.mu.Unlock()
	if (all != wasAll || named != wasNamed) && f.Changed != nil {
		f.Changed()
	}
}

// Status describes all streams of a feed.
type Status struct {
	Streams int
	// Unread is how many votes wait for the slowest.
	Unread uint64
	// Slow counts the votes that they were too slow for, and TooOld those that they left out for their age.
	Slow, TooOld uint64
}

// Status reports the present state.
func (f *Feed) Status() Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	status := Status{Streams: len(f.streams), Slow: f.slow, TooOld: f.tooOld}
	for s := range f.streams {
		ahead := f.plainEnd - s.plainNext
		if s.window {
			ahead = f.end - s.next
		}
		status.Unread = max(status.Unread, ahead+uint64(len(s.aside.votes)))
	}
	return status
}
