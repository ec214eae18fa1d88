package bandwidth

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// unreported is a peer's datagrams that it has not been told of: those with counters from first to before next.
type unreported struct {
	first, next uint32
	missing     []uint32 // ascending
	since       env.Time // when the first came
	data        bool     // some are more than a small message
	crowded     bool
	urgent      bool // a report waits in the scheduler
	// overcounted is how many came after they had been given up. The next report names that many fewer, so reordering adds no loss.
	overcounted int
}

// noteArrival adds the peer's latest n datagrams to what it will be told.
func (e *Estimator) noteArrival(from *peer.Peer, carrier wire.Type, n, bytes int) {
	u, now := &e.flows.Of(from).unreported, e.env.Now()
	if from.Overtaken {
		if i, found := slices.BinarySearch(u.missing, from.Counter); found {
			u.missing = slices.Delete(u.missing, i, i+1)
		} else if carrier != wire.TypeTrain {
			u.overcounted = min(u.overcounted+1, maxMissing)
		}
		return
	}
	first := from.Counter - uint32(n-1)
	gap := first - min(from.Skipped, maxMissing)
	if u.first == u.next || gap != u.next || now-u.since > memory || len(u.missing) > maxMissing || carrier == wire.TypeTrain {
		*u = unreported{first: gap, since: now, urgent: u.urgent, overcounted: u.overcounted}
	}
	for ; gap < first; gap++ {
		u.missing = append(u.missing, gap)
	}
	u.next, u.crowded = from.Counter+1, u.crowded || e.crowded()
	u.data = carrier != wire.TypeTrain && (u.data || bytes > smallDatagram || from.Skipped > 0)
	if len(u.missing) >= urgentMissing && !u.crowded && !u.urgent && e.complaints.Take(now, 1, complaintRate, complaintBurst) {
		e.reportSoon(from)
	}
}

// reportSoon has a report go to the peer, alone if need be.
func (e *Estimator) reportSoon(to *peer.Peer) {
	if u := &e.flows.Of(to).unreported; u.data && !u.urgent {
		u.urgent = true
		e.uplink.Piggyback(to, urgentWait, func() wire.Message {
			u.urgent = false
			return u.report(wire.MaxMessage)
		})
	}
}

// crowded reports whether this node's own downlink or socket has lately been losing data.
func (e *Estimator) crowded() bool {
	return e.down.since > 0 && e.env.Now()-e.down.since < regularFor || e.lagging()
}

// Append implements uplink.Feedback.
func (e *Estimator) Append(piggybacks []wire.Message, to *peer.Peer, class wire.Class, room int) []wire.Message {
	f := e.flows.Find(to)
	if f == nil {
		return piggybacks
	}
	if ask := (&wire.ArrivalsAsk{}); e.wantsReport(f, class) && room >= wire.Size(ask)+uplink.PiggybackFraming {
		piggybacks, room = append(piggybacks, ask), room-wire.Size(ask)-uplink.PiggybackFraming
	}
	if m := f.unreported.report(room - uplink.PiggybackFraming); m != nil {
		piggybacks = append(piggybacks, m)
	}
	return piggybacks
}

// wantsReport reports whether a limit may be holding data back. It then grows, until a report shows loss.
func (e *Estimator) wantsReport(f *flow, class wire.Class) bool {
	return class != wire.Control && (f.limits(e.env.Now()) || e.Congestion().Limited && e.uplink.Backlog(class) > 0)
}

// report returns nil if there is nothing to tell in so many bytes.
func (u *unreported) report(room int) wire.Message {
	if !u.data {
		return nil
	}
	offset := min(u.overcounted, len(u.missing))
	u.missing, u.overcounted = u.missing[:len(u.missing)-offset], u.overcounted-offset
	m := &wire.Arrivals{Last: u.next - 1, Crowded: u.crowded, Runs: u.runs()}
	if wire.Size(m) > room {
		return nil
	}
	*u = unreported{first: u.next, next: u.next, urgent: u.urgent, overcounted: u.overcounted}
	return m
}

// runs returns the Runs of a report. They leave out the oldest datagrams if there are too many.
func (u *unreported) runs() (runs []uint16) {
	end, missing := u.next, u.missing
	for len(runs) < wire.MaxArrivalRuns-1 && len(missing) > 0 {
		lost, last := 1, missing[len(missing)-1]
		for lost < len(missing) && missing[len(missing)-1-lost] == last-uint32(lost) {
			lost++
		}
		if end-last-1 > math.MaxUint16 {
			break
		}
		runs = append(runs, uint16(end-last-1), uint16(lost))
		end, missing = last+1-uint32(lost), missing[:len(missing)-lost]
	}
	if len(missing) == 0 && end > u.first {
		runs = append(runs, uint16(min(end-u.first, math.MaxUint16)))
	}
	return runs
}
