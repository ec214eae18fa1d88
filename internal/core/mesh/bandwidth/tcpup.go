package bandwidth

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// TCP hides loss, and a train would measure a connection's window. So a node with only TCP to go by finds its uplink from the delay of the
// data that it sends. Small probes queue behind the data. If the later ones take longer, it has sent faster than the
// connections deliver, and by how much. Medians keep a retransmission or one slow peer from deciding.

const (
	// A series has seriesMarks probes, and is judged once seriesAnswers are back.
	seriesMarks, seriesAnswers = 16, 14
	// They are markBytes apart, and markGap at least.
	markBytes, markGap = 16 << 10, 6 * time.Millisecond
	// A series ends unjudged when the uplink idles for seriesIdle, or answers are still missing after seriesLife.
	seriesIdle, seriesLife = 100 * time.Millisecond, 5 * time.Second
	// A delay of over longDelay that grows by overSlope of the time shows a full link. The rate then goes to what was delivered.
	longDelay, overSlope = 100 * time.Millisecond, 0.1
	// Below shortDelay the rate rises. In between, a queue drains or a window opens, and the rate stays.
	shortDelay = 50 * time.Millisecond
	// One series changes the rate by a factor of firstStep at most, and of laterStep once it has been cut.
	firstStep, laterStep = 2, 1.2
	// tcpShare is what TCP's larger headers and its retransmissions leave of a configured rate.
	tcpShare = 0.95
)

// mark is a probe that has left behind data.
type mark struct {
	to       *peer.Peer
	id       uint16
	at       env.Time
	offset   int // the series' bytes before it
	answered env.Time
}

// series is the probes of one stretch of sending.
type series struct {
	marks    []mark
	bytes    int
	busyTill env.Time
	answers  int
	wasCut   bool // outlasts the series
}

// sentOverTCP takes a turn of data, on a node that is measuredByTCP.
func (e *Estimator) sentOverTCP(t uplink.Turn) {
	s := &e.series
	full := len(s.marks) == seriesMarks
	if full && t.At-s.marks[0].at > seriesLife || !full && t.At > s.busyTill+seriesIdle {
		*s, full = series{wasCut: s.wasCut}, false
	}
	if full {
		return
	}
	s.bytes, s.busyTill = s.bytes+t.Bytes, t.At+uplink.Duration(t.Bytes, e.up.rate)
	if n := len(s.marks); n > 0 && (s.bytes-s.marks[n-1].offset < markBytes || t.At-s.marks[n-1].at < markGap) {
		return
	}
	e.lastID++
	s.marks = append(s.marks, mark{to: t.To, id: e.lastID, at: t.At, offset: s.bytes})
	probe := uplink.Run{To: t.To, Class: wire.Live, Rank: math.MinInt64, Messages: []wire.Message{&wire.Probe{ID: e.lastID}}}
	e.env.After(0, func() { e.uplink.Queue(probe) }) // the scheduler is amid a turn
}

func (e *Estimator) onMarkAnswered(from *peer.Peer, id uint16) {
	s, now := &e.series, e.env.Now()
	i := slices.IndexFunc(s.marks, func(m mark) bool { return m.to == from && m.id == id && m.answered == 0 })
	if i < 0 {
		return
	}
	s.marks[i].answered = now
	if s.answers++; s.answers < seriesAnswers || len(s.marks) < seriesMarks {
		return
	}
	early, late := s.marks[:seriesMarks/2], s.marks[seriesMarks/2:]
	a, b := early[len(early)/2], late[len(late)/2]
	took := (b.at - a.at).Seconds()
	delay := medianDelay(late, now)
	sent, slope := float64(b.offset-a.offset)/took, (delay-medianDelay(early, now)).Seconds()/took
	rate, step := e.up.rate, stepAfter(s.wasCut)
	switch {
	case delay > longDelay && slope > overSlope && e.widespread(s.marks):
		rate, s.wasCut = max(min(sent, rate)/(1+slope), rate/step), true
	case delay < shortDelay && sent >= fullShare*rate: // else the rate was not what held the data back
		rate *= step
	}
	e.up.rate = min(max(rate, minRate), tcpShare*e.up.limit, maxUnverified)
	e.up.tested = e.up.rate
	*s = series{wasCut: s.wasCut}
}

// widespread reports whether probes went to enough peers to speak for the link. One that fetches or streams alone may be the slow end.
func (e *Estimator) widespread(marks []mark) bool {
	peers := map[*peer.Peer]bool{}
	for _, m := range marks {
		peers[m.to] = true
	}
	return len(peers) >= min(len(e.table.Within(ident.Subtree{}))/2+1, leastWitnesses)
}

func stepAfter(cut bool) float64 {
	if cut {
		return laterStep
	}
	return firstStep
}

// medianDelay returns how much longer than a round trip some probes took. One that is still out counts as back now.
func medianDelay(marks []mark, now env.Time) time.Duration {
	delays := make([]time.Duration, len(marks))
	for i, m := range marks {
		if m.answered == 0 {
			m.answered = now
		}
		delays[i] = m.answered - m.at - m.to.RTT
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
