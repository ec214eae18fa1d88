package striped

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Stripes leave the producer in order. So one that is still missing long after later ones have come is lost, and a node need not
// wait for the push to end to know how it fares, nor which relays have brought their share. See journal/idle-relays.md.

// mostMissing is the share of the stripes that long paths and queues explain. Less draws inquiries on a calm network.
const mostMissing = 0.2

// survey follows the front of a push, and judges the stripes behind it.
type survey struct {
	fronts []front // those that are not overdue yet, in order
	// The stripes below judged are overdue, and came of them have come.
	judged, came int
	via          []*member // by place: who brought each stripe
	// recent is the share that came of the latest overdue stripes.
	recent float64
	dues   []due // nil until the push is first found short
}

// front says that the stripes below end are overdue from a time on.
type front struct {
	end int
	by  env.Time
}

// due is a relay's share of the last hop.
type due struct {
	*member
	share float64
}

func newSurvey(stripes int) survey { return survey{via: make([]*member, stripes), recent: 1} }

// noteBrought takes a stripe of which the first shred has passed its check.
func (f *flight) noteBrought(by *member, index int) {
	s, now := &f.survey, f.Env.Now()
	by.brought++
	if s.via[index] != nil {
		return
	}
	if s.via[index] = by; index < s.judged {
		s.came++
		s.recent = min(1, s.recent+1.0/sampleStripes)
		by.owed -= paidPerStripe
	}
	if f.review.done || f.seen[index] != asLeaf {
		return
	}
	if last := len(s.fronts) - 1; last < 0 || index >= s.fronts[last].end {
		s.fronts = append(s.fronts, front{index + 1, now + f.farRoundTrips(frontSpread)})
	}
	overdue := s.judged
	for len(s.fronts) > 0 && s.fronts[0].by <= now {
		overdue = max(overdue, s.fronts[0].end)
		if len(s.fronts) == 1 {
			break
		}
		s.fronts = s.fronts[1:]
	}
	// Nor is a stripe late while the neighbourhood's uplinks explain it.
	planned := float64(f.pushed) * float64(now-f.first-f.farRoundTrips(frontSpread)) / float64(max(f.plan().time, tick))
	if overdue = min(overdue, int(planned), max(f.pushed, f.reach)); overdue >= s.judged+sampleStripes && f.collecting() {
		f.judgeUpTo(overdue)
		f.settleAccounts()
		f.topUpAhead()
	}
}

// judgeUpTo takes the stripes below end to be overdue. If many are missing, each relay is held to its share of those that came.
func (f *flight) judgeUpTo(end int) {
	s := &f.survey
	if end <= s.judged {
		return
	}
	came, missing := 0, 0
	for i := s.judged; i < end; i++ {
		if m := s.via[i]; m != nil {
			came++
			m.owed -= paidPerStripe
		} else if f.seen[i] == unseen {
			missing++
		}
	}
	short := float64(missing) > mostMissing*float64(end-s.judged)
	yield := float64(came) / float64(end-s.judged)
	s.judged, s.came, s.recent = end, s.came+came, (s.recent+yield)/2
	if short && !f.crowded() && !f.saturated() {
		if s.dues == nil {
			s.dues = f.dues()
		}
		for _, d := range s.dues {
			d.owed += d.share * float64(came)
		}
	}
}

// settleAccounts enters what the neighbours owe for this block. The stripes of a far one may have had to go there and back, so
// it has that much longer.
func (f *flight) settleAccounts() {
	var wait time.Duration
	for _, p := range f.neighbours() {
		m := f.members[p]
		if m == nil {
			continue
		}
		if left := f.first + p.RTT + f.farRoundTrips(relaySpread) - f.Env.Now(); left > 0 && m.owed > 0 {
			wait = max(wait, left)
			continue
		}
		if m.unchecked { // which proves no work, nor that it has done none
			m.owed = min(0, m.owed)
		}
		if f.enter(p, m.owed); m.owed > 0 && f.worth(p) < 1 {
			f.probe(m)
		}
		m.owed = 0
	}
	if f.considerInquiry(); wait > 0 && f.review.done {
		f.Env.After(wait, f.settleAccounts)
	}
}

// probe asks a member that is idle and silent for a sign of life. If it is dead, the last hop is spared its copy.
func (f *flight) probe(m *member) {
	sent := f.Env.Now()
	if m.probed || sent-m.Heard < stall || m.Suspect() {
		return
	}
	m.probed = true
	f.Uplink.Send(m.Peer, wire.Control, &wire.Audit{Block: f.ref})
	f.Env.After(m.Timeout()+tick, func() {
		if m.Heard <= sent {
			m.Missed(f.Env.Now())
		}
	})
}

// dues returns the shares that senders are likely to give the neighbourhood's other relays.
func (f *flight) dues() []due {
	total := 0.0
	dues := make([]due, 0, len(f.neighbours()))
	for _, p := range f.neighbours() {
		if m := f.member(p); p.Reachable && p.Key != f.header.Producer && !m.producer {
			d := due{m, f.lastHopWeight(f.believed(p)) * f.reliance(p) * p.Promptness()}
			dues, total = append(dues, d), total+d.share
		}
	}
	for i := range dues {
		dues[i].share /= total
	}
	return slices.DeleteFunc(dues, func(d due) bool { return !(d.share > 0) })
}

// topUpAhead tops up a push that is under way, if it will come short should the rest fare as its latest stripes have.
func (f *flight) topUpAhead() {
	s := &f.survey
	if f.crowded() || f.saturated() {
		return
	}
	yield := max(s.recent, 1/float64(f.header.Beta))
	if float64(s.came)+yield*float64(max(f.pushed, f.reach)-s.judged) < float64(f.leastStripes()) {
		f.topUp(s.judged + int(float64(f.wantedStripes()-s.came)/yield))
	}
	if f.reach > 0 {
		f.repace(yield)
	}
}
