package providers

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A lookup misses a peer that drops its question, or that the node may not dial. So lookups take turns, and go one by one when dials are short.
const (
	// One contact is asked at about lookupRate a second, after lookupBurst. A lookup asks about lookupAsks of them.
	lookupRate, lookupBurst, lookupAsks = 4, 64, 12
	// maxLookups at once bound the sessions that they open.
	maxLookups = 32
)

// pendingLookup is a lookup of a service's holders that waits for its turn.
type pendingLookup struct {
	service uint64
	found   func(holders []*peer.Peer)
}

// The lines of lookups take turns, so that none starves another.
const (
	awaited  = iota // searches whose callers wait for their end
	followed        // those whose callers take early answers
	notices         // one for a service at most
	lines
)

type lookups struct {
	lines   [lines][]pendingLookup
	turn    int // the line that went last
	open    int
	budget  env.Bucket
	resting bool
}

// notify finds the holders that are to be told of a service. It replaces an earlier notice that still waits.
func (d *Directory) notify(service uint64, tell func([]*peer.Peer)) {
	line := &d.lookups.lines[notices]
	if i := slices.IndexFunc(*line, func(e pendingLookup) bool { return e.service == service }); i >= 0 {
		(*line)[i].found = tell
		return
	}
	*line = append(*line, pendingLookup{service, tell})
	d.lookUp()
}

// lookUp begins the lookups whose turn has come.
func (d *Directory) lookUp() {
	for l := &d.lookups; len(l.lines[awaited])+len(l.lines[followed])+len(l.lines[notices]) > 0 && l.open < maxLookups && !l.resting; {
		cost := lookupAsks / float64(max(lookupAsks, len(d.Overlay.Within(ident.Subtree{}))))
		if l.resting = l.open > 0 && !d.Overlay.DialsToSpare() || !l.budget.Take(d.Env.Now(), cost, lookupRate, lookupBurst); l.resting {
			d.Env.After(time.Second/lookupRate, func() {
				l.resting = false
				d.lookUp()
			})
			return
		}
		for l.turn = (l.turn + 1) % lines; len(l.lines[l.turn]) == 0; {
			l.turn = (l.turn + 1) % lines
		}
		line := &l.lines[l.turn]
		e := (*line)[0]
		*line = slices.Delete(*line, 0, 1)
		l.open++
		d.Overlay.Lookup(e.service, holders, func(found []*peer.Peer) {
			l.open--
			e.found(found)
			d.lookUp()
		})
	}
}
