package fetch

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Holders are chosen by what they claim and how soon they answer. So a party that has most of them can take
// every request, and answer next to nothing. The fetch then falls back on the trusted holders.

const (
	// fallBackAfter is how long the other holders have for a block, and how long each trusted one has. Less sends trusted nodes more requests.
	fallBackAfter = time.Second
	// starvedRate is the bytes a second below which all fetches together are starved, if the downlink has room for several times that.
	// It must be well above the rate at which a start gives up on a holder.
	starvedRate, starvedShare = 128 << 10, 0.25
)

// Trust marks a peer that has been offered as a trusted node. No newcomer takes its place among the holders.
func (t *Target) Trust(p *peer.Peer) {
	t.trusted = slices.DeleteFunc(t.trusted, func(other *peer.Peer) bool { return other.Key == p.Key })
	t.trusted = append(t.trusted, p)
}

// placeToTake draws the holder that makes room for a newcomer.
func (t *Target) placeToTake(e *env.Env) int {
	at := e.Rand.IntN(maxHolders)
	for range maxHolders - 1 {
		if !slices.Contains(t.trusted, t.holders[at]) {
			break
		}
		at = (at + 1) % maxHolders
	}
	return at
}

// fallBack asks the trusted holder whose turn it is for a block that is starved, whoever else has been asked.
func (f *Fetcher) fallBack(t *Target, now env.Time) {
	if len(t.trusted) == 0 || t.asked == nil || !t.collecting() || now-max(t.began, t.fellBack) < fallBackAfter {
		return
	}
	if f.Rate() >= min(starvedRate, starvedShare*f.rate()) || f.room(oldBurst, now) == 0 {
		return
	}
	var next *claim
	for _, p := range t.trusted {
		f.addHolder(t, p)
		if c := t.find(f.source(p)); !c.spent() && c.ready(now) && (next == nil || c.askedAt < next.askedAt) {
			next = c
		}
	}
	if t.fellBack = now; next == nil || slices.ContainsFunc(t.requests, func(r *request) bool { return r.claim == next }) {
		return
	}
	for _, r := range slices.Clone(t.requests) {
		t.release(r)
	}
	if t.pick(next, min(t.missing(), wire.MaxPulled), f.Env) > 0 {
		f.send(t, next, 1, f.rate())
	}
}
