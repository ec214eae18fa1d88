package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// PollSize contacts are asked whether they have a block, and pollHolders of them show that it has spread.
const PollSize, pollHolders = 8, 3

// poll finds out whether a block has spread.
type poll struct {
	size       int // how many contacts are to be asked
	asked      []*peer.Peer
	offers     map[*peer.Peer]*wire.Offer
	answeredBy env.Time
	timer      *env.Timer
}

// Poll asks random contacts for a block, and tells whether it has spread whole, or else which stripes have.
// It waits for up to liveFor to have asked least of them. If that is PollSize, it ends as soon as more than
// pollHolders offer any of it: the caller is about to push, and a stripe too many costs less than a wait.
// A block whose push may be going on is not polled.
func (f *Fetcher) Poll(h *block.Header, least int, result func(serve.Spread)) {
	ref, stripes := h.Ref(), h.Layout().Stripes()
	if t := f.targets[ref]; f.polls[ref] != nil || t != nil && f.Env.Now()-t.Born < commonAfter {
		return
	}
	seek := &wire.Seek{Block: ref, Stripes: bytes.Repeat([]byte{0xff}, len(wire.NewStripes(stripes)))}
	p, end := &poll{size: PollSize, offers: map[*peer.Peer]*wire.Offer{}}, f.Env.Now()+liveFor
	f.polls[ref] = p
	hurried := least >= PollSize
	var step func()
	step = func() {
		now := f.Env.Now()
		contacts := f.Table.Within(ident.Subtree{})
		for _, i := range f.Env.Rand.Perm(len(contacts)) {
			if to := contacts[i]; len(p.asked) < p.size && to.Usable(now) && !slices.Contains(p.asked, to) {
				p.asked, p.answeredBy = append(p.asked, to), max(p.answeredBy, now+min(to.Timeout(), time.Second/2))
				f.Uplink.Send(to, wire.Control, seek)
			}
		}
		whole := p.count(func(o *wire.Offer) bool { return o.Whole })
		few := 2*whole <= len(p.asked) && whole*len(contacts) <= fewHolders*len(p.asked)
		switch {
		case now >= end:
			delete(f.polls, ref)
		case whole >= pollHolders && (!few || hurried || now >= p.answeredBy):
			delete(f.polls, ref)
			result(serve.Spread{Whole: true, Few: few})
		case len(p.asked) == PollSize && p.size == PollSize && now >= p.answeredBy && p.inconclusive():
			p.size = 2 * PollSize
			step()
		case len(p.asked) >= least && (now >= p.answeredBy || hurried && len(p.offers) > pollHolders):
			delete(f.polls, ref)
			spread := wire.NewStripes(stripes)
			for i := range stripes {
				if p.count(func(o *wire.Offer) bool { return o.Stripes.Has(i) }) >= pollHolders {
					spread.Add(i)
				}
			}
			result(serve.Spread{Begun: len(p.offers) > 0, Stripes: spread})
		default:
			p.timer.Reset(tendEvery)
		}
	}
	p.timer = f.Env.After(0, step)
}

func (p *poll) offered(by *peer.Peer, m *wire.Offer) {
	if slices.Contains(p.asked, by) {
		p.offers[by] = &wire.Offer{Whole: m.Whole, Stripes: slices.Clone(m.Stripes)}
		p.timer.Within(0)
	}
}

// inconclusive reports whether some contacts offer the block or a part of it, but too few to show what has spread.
// The silent ones may have restarted along with the producer, and say nothing about the rest of the network.
func (p *poll) inconclusive() bool {
	return len(p.offers) > 0 && len(p.offers) < pollHolders
}

// count returns how many of the offers match.
func (p *poll) count(match func(*wire.Offer) bool) (n int) {
	for _, o := range p.offers {
		if match(o) {
			n++
		}
	}
	return n
}
