package bandwidth

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// flow is what is kept for one peer.
type flow struct {
	unreported unreported
	// shares is its part in the rounds that are remembered, oldest first.
	shares []*share
	// transit is the least by which its clock at a datagram's arrival has been ahead of this node's at the leaving.
	transit uint32
	timed   bool
	ceiling ceiling
	usual   usual
}

// round is all that left the node in a short time. Peers report on it one by one.
type round struct {
	begins, ends, closes env.Time
	bytes                int
	pace                 float64 // the highest at which they did
	// moment1 and moment2 are the sums of the bytes' seconds from begins, and of their squares.
	moment1, moment2 float64
	shares           []*share
	train            bool // it has one, and those overflow queues on purpose
	previous         *round
	// modest says that it left no faster than the link had been seen to deliver.
	modest    bool
	datagrams int // in its shares
	tally         // of all its shares
	// delay and congested are the latest verdict on it.
	delay            time.Duration
	timed, congested bool
	capped           bool // by its flows
	paid             int  // of the lost datagrams, those for which the ceiling has been kept longer
}

// share is one peer's part in a round.
type share struct {
	flow  *flow
	round *round
	turns []turn
	bytes int
	pace  float64 // the flow's ceiling as it began
	paid  int     // like that of a round
	// witness says that this node chose to send to the peer. One that only asks for data could make itself a majority.
	witness bool
	tally
	next uint32 // the first counter that no report has reached
	// delay is how long one of its datagrams stood in queues, if timed.
	delay time.Duration
	timed bool
}

// turn is the datagrams with counters from first to before end.
type turn struct {
	first, end   uint32
	begins, ends env.Time
}

// Left implements uplink.Feedback.
func (e *Estimator) Left(t uplink.Turn) {
	r := e.roundAt(t.Begins)
	bytes, at := float64(t.Bytes), ((t.Begins+t.Ends)/2 - r.begins).Seconds()
	r.ends, r.bytes, r.moment1, r.moment2 = t.Ends, r.bytes+t.Bytes, r.moment1+bytes*at, r.moment2+bytes*at*at
	r.train = r.train || t.Class == wire.Control && t.Bytes > minTimed*fullDatagram
	if t.Bytes <= smallDatagram || t.Class == wire.Control || !t.To.Abilities.Reads(wire.TypeArrivals) {
		return
	}
	f := e.flows.Of(t.To)
	if n := len(f.shares); n > 0 && f.shares[n-1].turns[0].first >= t.First {
		f.shares = nil // the session has new keys
	}
	if n := len(f.shares); n == 0 || f.shares[n-1].round != r {
		s := &share{flow: f, round: r, pace: f.ceiling.at(t.Begins)}
		f.shares, r.shares = append(f.shares, s), append(r.shares, s)
	}
	s := f.shares[len(f.shares)-1]
	s.turns = append(s.turns, turn{t.First, t.To.Sealed, t.Begins, t.Ends})
	r.datagrams += int(t.To.Sealed - t.First)
	s.bytes += t.Bytes
	s.witness = s.witness || t.Class == wire.Live || t.Class == wire.Votes
}

// roundAt returns the round for what leaves at a time, and forgets those that are too old.
func (e *Estimator) roundAt(at env.Time) *round {
	pace := e.pace()
	var last *round
	if n := len(e.rounds); n > 0 {
		// A round that has been cut short is not mixed with what leaves at the new pace.
		if last = e.rounds[n-1]; at < last.closes && pace > last.pace/2 {
			last.pace = max(last.pace, pace)
			return last
		}
	}
	for len(e.rounds) > 0 && at-e.rounds[0].closes > memory {
		e.forget(e.rounds[0])
		e.rounds = slices.Delete(e.rounds, 0, 1)
	}
	length := max(roundTime, uplink.Duration(2*leastReported*fullDatagram, pace))
	r := &round{begins: at, closes: at + length, pace: pace, previous: last, modest: at < e.ceiling.until && pace <= e.ceiling.found}
	e.rounds = append(e.rounds, r)
	return r
}

func (e *Estimator) forget(r *round) {
	if !r.train {
		e.usual.learn(r.testimony(false), r.modest || !r.full() && !r.congested)
	}
	for _, s := range r.shares {
		s.flow.usual.learn(testimony{tally: s.tally}, false)
		if f := s.flow; len(f.shares) > 0 && f.shares[0] == s {
			f.shares = slices.Delete(f.shares, 0, 1)
		}
	}
	r.shares, r.previous = nil, nil
}

func (e *Estimator) onArrivals(from *peer.Peer, m *wire.Arrivals, waited time.Duration) {
	f := e.flows.Find(from)
	if f == nil || m.Last >= from.Sealed {
		return
	}
	for _, s := range f.shares {
		if news := s.count(m); news.reported > 0 {
			s.add(news)
			s.round.add(news)
			s.time(from, m, e.env.Now()-waited)
			e.judge(s)
			e.judgeFlow(s)
		}
	}
}

// count returns what a report says for the first time of the share's datagrams.
func (s *share) count(m *wire.Arrivals) (news tally) {
	end, from := m.Last+1, max(s.next, s.turns[0].first)
	s.next = max(s.next, end)
	for i, run := range m.Runs {
		if end <= from {
			break
		}
		first := end - min(uint32(run), end-from)
		for _, t := range s.turns {
			n := max(0, int(min(end, t.end))-int(max(first, t.first)))
			if news.reported += n; i%2 == 1 && !m.Crowded {
				news.lost += n
			}
		}
		end = first
	}
	return news
}

// time works out how long the report's last datagram stood in queues, if it is one of the share's.
func (s *share) time(from *peer.Peer, m *wire.Arrivals, now env.Time) {
	i := slices.IndexFunc(s.turns, func(t turn) bool { return t.first <= m.Last && m.Last < t.end })
	if i < 0 {
		return
	}
	t, f := s.turns[i], s.flow
	part := float64(m.Last+1-t.first) / float64(t.end-t.first)
	left := t.begins + time.Duration(part*float64(t.ends-t.begins))
	transit := m.AtMicros - uint32(left.Microseconds())
	delay := time.Duration(int32(transit-f.transit)) * time.Microsecond
	// The clocks drift, but no queue is longer than the report was late.
	if delay = max(0, min(delay, now-left-from.RTT)); !f.timed {
		delay = 0
	}
	f.transit, f.timed = transit-uint32(delay.Microseconds()), true
	if delay = max(0, delay-2*from.SchedDelay()); m.Crowded {
		delay = 0
	}
	s.delay, s.timed = delay, true
}

// tally counts datagrams that were reported on.
type tally struct{ reported, lost int }

func (t tally) loss() float64 { return float64(t.lost) / float64(max(t.reported, 1)) }

func (t *tally) add(other tally) { t.reported, t.lost = t.reported+other.reported, t.lost+other.lost }

// testimony is what most peers say of a round.
type testimony struct {
	tally
	peers int // that it went to
	delay time.Duration
	timed bool
}

// testimony is empty until over half of the round's peers, or of its witnesses, have reported. The third of
// them that fared worst is not heard: their own paths may be the cause, or they lie.
func (r *round) testimony(witnessesOnly bool) (t testimony) {
	tallies, delays := make([]tally, 0, 64), make([]time.Duration, 0, 64)
	for _, s := range r.shares {
		if witnessesOnly && !s.witness {
			continue
		}
		if t.peers++; s.reported > 0 {
			tallies = append(tallies, s.tally)
		}
		if s.timed {
			delays = append(delays, s.delay)
		}
	}
	unheard := (t.peers + 1) / 3
	if 2*len(tallies) > t.peers {
		slices.SortStableFunc(tallies, func(a, b tally) int { return cmp.Compare(a.loss(), b.loss()) })
		// A peer that was sent much counts for no more than the median one.
		sizes := make([]int, 0, 64)
		for _, one := range tallies {
			sizes = append(sizes, one.reported)
		}
		slices.Sort(sizes)
		for _, heard := range tallies[:len(tallies)-unheard] {
			most := min(heard.reported, sizes[len(sizes)/2])
			t.add(tally{most, heard.lost * most / heard.reported})
		}
	}
	if t.timed = 2*len(delays) > t.peers; t.timed {
		slices.Sort(delays)
		t.delay = delays[(len(delays)-unheard-1)/2]
	}
	return t
}

// span returns over how long the round's bytes left. It goes by their variance, so that a stray datagram before a burst does not stretch it.
func (r *round) span() time.Duration {
	mean := r.moment1 / float64(r.bytes)
	even := time.Duration(math.Sqrt(12*max(0, r.moment2/float64(r.bytes)-mean*mean)) * float64(time.Second))
	return max(min(even, r.ends-r.begins), uplink.Duration(r.bytes, r.pace))
}

// delivery returns the rates at which the latest congested rounds, up to this one, were sent and delivered.
// It errs on the high side: too low a rate leaves the link idle, and too high a one only loses what would not have fitted.
func (r *round) delivery() (sent, delivered float64) {
	var bytes, passed, came float64
	var span, growth time.Duration
	for n, p := 0, r; n < pooledRounds && p != nil; p = p.previous {
		if p.congested {
			bytes, passed = bytes+float64(p.bytes), passed+float64(p.bytes)*(1-p.loss())
			came += float64(p.reported - p.lost)
			span, growth, n = span+p.span(), growth+p.growth(), n+1
		}
	}
	return bytes / span.Seconds(), passed * (1 + doubt/came) / (span + max(growth, 0)).Seconds()
}

// growth returns by how much the queue grew in the round. That is time which the bottleneck needed on top of the round's own.
func (r *round) growth() time.Duration {
	p := r.previous
	switch {
	case p == nil || r.begins-p.ends > r.delay:
		return r.delay
	case r.timed && p.timed:
		return r.delay - max(0, p.delay-(r.begins-p.ends))
	}
	return 0
}

// full reports whether the round's pace was what limited it.
func (r *round) full() bool {
	return float64(r.bytes) > overfull*r.pace*(r.closes-r.begins).Seconds()
}

// flows returns among how many peers the round was shared, if they all got as much as those that got most of it.
func (r *round) flows() float64 {
	var sum, squares float64
	for _, s := range r.shares {
		sum, squares = sum+float64(s.bytes), squares+float64(s.bytes)*float64(s.bytes)
	}
	return sum * sum / squares
}
