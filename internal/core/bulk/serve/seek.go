package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// SeekFor is how long a Seek waits for its stripes.
const SeekFor = 1500 * time.Millisecond

const (
	// seekEvery is the time between looks at the waiting seeks. Less passes stripes on sooner, in smaller offers.
	seekEvery = 10 * time.Millisecond
	// maxSeeks bounds those that wait. Beyond it a peer may have only one.
	maxSeeks = 1024
)

// seeks is the requests for an offer that could not be answered at once.
type seeks struct {
	byRef map[block.Ref]*sought
	order []*sought
	count int
	timer *env.Timer
}

// sought is one block that peers wait for.
type sought struct {
	ref      block.Ref
	seekers  []seeker // oldest first
	verified int      // shreds, at the last look
}

type seeker struct {
	peer    *peer.Peer
	account *account
	stripes wire.Stripes
	until   env.Time
}

// Seek answers with an Offer now, or when this node has a stripe that the peer lacks.
func (s *Server) Seek(from *peer.Peer, m *wire.Seek) {
	now, account, all := s.Env.Now(), s.budget.account(from), &s.seeks
	if !account.requests.Take(now, 1, requestRate, requestRate/4) {
		s.Env.Count("drop_pull_flood")
		return
	}
	b := all.byRef[m.Block]
	if b != nil {
		all.drop(b, func(k seeker) bool { return k.peer == from })
	}
	if offer := s.offer(m.Block); offer != nil && (offer.Whole || offer.Stripes.Meets(m.Stripes)) {
		s.Uplink.Reply(from, offer)
		return
	}
	if all.count >= maxSeeks && account.seeks > 0 {
		s.Env.Count("drop_seek_too_many")
		return
	}
	if b == nil {
		b = &sought{ref: m.Block}
		all.byRef[m.Block], all.order = b, append(all.order, b)
	}
	b.seekers = append(b.seekers, seeker{from, account, slices.Clone(m.Stripes), now + SeekFor})
	all.count, account.seeks = all.count+1, account.seeks+1
	all.timer.Within(seekEvery)
}

func (all *seeks) drop(b *sought, done func(seeker) bool) {
	b.seekers = slices.DeleteFunc(b.seekers, func(k seeker) bool {
		if !done(k) {
			return false
		}
		all.count, k.account.seeks = all.count-1, k.account.seeks-1
		return true
	})
}

// offer names the stripes of which this node has more than half. It is nil for an unknown block.
func (s *Server) offer(ref block.Ref) *wire.Offer {
	parts := s.Unsaved(ref)
	switch {
	case s.Store.ByRef(ref) != nil || parts != nil && parts.State() == assembly.Complete:
		return &wire.Offer{Block: ref, Whole: true}
	case parts == nil:
		return nil
	}
	offer := &wire.Offer{Block: ref, Stripes: wire.NewStripes(parts.Layout.Stripes())}
	for i := range parts.Layout.Stripes() {
		if held := parts.Serves(i); held != 0 && 2*held.Count() > parts.Whole(i).Count() {
			offer.Stripes.Add(i)
		}
	}
	return offer
}

func (s *Server) reviewSeeks() {
	now, all := s.Env.Now(), &s.seeks
	all.order = slices.DeleteFunc(all.order, func(b *sought) bool {
		var offer *wire.Offer
		if parts := s.Unsaved(b.ref); parts == nil || parts.State() == assembly.Complete {
			offer = s.offer(b.ref)
		} else if parts.Verified() != b.verified {
			offer, b.verified = s.offer(b.ref), parts.Verified()
		}
		all.drop(b, func(k seeker) bool {
			if offer != nil && (offer.Whole || offer.Stripes.Meets(k.stripes)) {
				s.Uplink.Reply(k.peer, offer)
				return true
			}
			return now >= k.until
		})
		if len(b.seekers) == 0 {
			delete(all.byRef, b.ref)
		}
		return len(b.seekers) == 0
	})
	if len(all.order) > 0 {
		all.timer.Reset(seekEvery)
	}
}
