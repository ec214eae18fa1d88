package topics

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/streams"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Neighbours that withhold messages look like a quiet topic, whatever they report. Only another subscriber can show the difference.
// So one of a node's dialed links, the scout, moves on to another peer several times while a message is offered.
const (
	scoutEvery = stageTime / 3
	// The scouts of all topics together keep to half of the handshakes that a peer allows one origin.
	scoutsApart = 2 * time.Second / streams.OriginRate
	// Each new link is offered all that is fresh. Beyond scoutBelow bytes of that, moving costs too much.
	scoutBelow = 1 << 20
	maxSpares  = 64
)

type scouting struct {
	// spares is subscribers to dial, so that moving needs no search: every search asks the same few nodes.
	spares queue[ident.Key]
	next   time.Time
	source *account // that brought the latest accepted message
}

// putLast makes a peer the last spare.
func (s *scouting) putLast(peer ident.Key) {
	s.spares = slices.DeleteFunc(s.spares, func(spare ident.Key) bool { return spare == peer })
	if s.spares.push(peer); len(s.spares) > maxSpares {
		s.spares.pop()
	}
}

// keepSpares notes the first of the subscribers that a search has left over. Later ones are more often the same in all searches.
func (t *Topic) keepSpares(keys []ident.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys[:min(len(keys), wantDialed)] {
		if !slices.Contains(t.scouting.spares, key) {
			t.scouting.putLast(key)
		}
	}
}

// scout dials the next spare, if that is due. A node that only posts does so while it has something to offer.
func (t *Topic) scout(now time.Time) {
	s, fresh := &t.scouting, t.store.freshBytes()
	if now.Before(s.next) || fresh >= scoutBelow || fresh == 0 && !t.subscribed {
		return
	}
	every := max(scoutEvery, time.Duration(t.share.topics)*scoutsApart)
	s.next = now.Add(every*3/4 + rand.N(every/2))
	i := slices.IndexFunc(s.spares, t.neighbours.worthDialing)
	if i < 0 {
		return
	}
	peer := s.spares[i]
	s.spares = slices.Delete(s.spares, i, i+1) // it comes back when its link is replaced
	t.running.Go(func() { t.dial(t.life, peer, true) })
}

// replacedBy returns which of a full set of dialed links gives way to a new one: the last scout to a scout, or else
// one that is mute, or else the oldest. The one that brought the latest message stays, since it may be the only one that brings any.
func (t *Topic) replacedBy(l *link) *link {
	others := t.neighbours.where(func(o *link) bool { return o.dialed && (o.account != t.scouting.source || o.reports.mute) })
	i := slices.IndexFunc(others, func(o *link) bool { return o.scout && l.scout })
	if i < 0 {
		i = max(0, slices.IndexFunc(others, func(o *link) bool { return o.reports.mute }))
	}
	t.scouting.putLast(others[i].conn.Peer())
	return others[i]
}
