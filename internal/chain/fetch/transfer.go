package fetch

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/spread"
)

// A peer is given up on, for one block, when its strikes reach the patience. An answer with at least
// half of what was asked for clears them.
const (
	patience       = 60
	holderStrike   = 10 // a request left unanswered by a peer that claims the block
	strangerStrike = 30 // and by one that does not
	busyStrike     = 1  // with the rest after each, about 15 s of being told to wait
	lackFor        = time.Second
	// inTouch is how lately a failing holder must have been heard for the failure to be its own.
	inTouch = 3 * time.Second
	// lastChunks is so few that asking twice for them costs less than waiting.
	lastChunks = 32
)

// transfer is one block on its way in.
type transfer struct {
	*Target
	layout block.Layout

	// The three slices are indexed by chunk. The largest waits for the first chunk and the others for the
	// first request, so that false claims cost little. Pushed shreds have no sender, and the parity
	// among them makes chunks longer than the others.
	chunks  [][]byte
	from    []*peer.Peer // who sent the chunk, or else who was last asked for it
	flying  []bool       // asked for, and neither here nor given up on
	have    int
	pending int // chunks in flight
	cursor  int // every chunk below it is here or in flight

	asked     []*peer.Peer // for the last chunks
	strangers []*peer.Peer // those asked before they claimed the block
	strikes   map[*peer.Peer]int
	lacked    map[*peer.Peer]env.Time // when a peer last said that it does not have the block
	forgery
	// desperate is set once only shunned or doubted holders are left. A peer that forged data once may be the
	// only one with the block, and the hash keeps out whatever it forges now.
	desperate bool
	over      bool
}

func newTransfer(target *Target, pushed spread.Collection) *transfer {
	t := &transfer{
		Target: target, layout: target.Header.Layout(), forgery: forgery{proven: pushed.Proven, check: pushed.Contradicts},
		strikes: map[*peer.Peer]int{}, lacked: map[*peer.Peer]env.Time{},
	}
	t.buildOn(pushed.Shreds)
	return t
}

// buildOn begins an attempt with pushed shreds, if there are any.
func (t *transfer) buildOn(pushed [][]byte) {
	count := 0
	for _, shred := range pushed {
		if shred != nil {
			count++
		}
	}
	// Enough shreds that gave no block are not all good.
	if count > 0 && count < t.layout.Data {
		t.reset()
		t.chunks = make([][]byte, max(len(pushed), t.layout.Data))
		copy(t.chunks, pushed)
		t.have = count
	}
}

// ending reports whether only the last chunks are missing.
func (t *transfer) ending() bool { return t.layout.Data-t.have <= lastChunks }

func (t *transfer) complete() bool { return t.have >= t.layout.Data }

func (t *transfer) lacks(index int) bool { return t.chunks == nil || t.chunks[index] == nil }

// hasFrom reports whether any chunk that is here came from p.
func (t *transfer) hasFrom(p *peer.Peer) bool {
	for i, from := range t.from {
		if from == p && !t.lacks(i) {
			return true
		}
	}
	return false
}

// open counts the chunks that are needed besides those here and in flight.
func (t *transfer) open() int { return max(0, t.layout.Data-t.have-t.pending) }

func (t *transfer) exhausted(p *peer.Peer, now env.Time) bool {
	return p.Gone || !t.desperate && (p.ShunnedFor(t.Header.Producer, now) || t.doubted(p)) || t.strikes[p] >= patience
}

// worthAsking also gives another chance to a peer that lacked the block, which may have it by now.
// Such a peer does not keep the transfer going.
func (t *transfer) worthAsking(p *peer.Peer, now env.Time) bool {
	at, lacked := t.lacked[p]
	return !t.exhausted(p, now) || lacked && now-at >= lackFor && p.Usable(now) && !t.doubted(p)
}

// welcome forgives a holder its failures from before it claimed the block, and reports whether that is news.
func (t *transfer) welcome(p *peer.Peer) bool {
	i := slices.Index(t.strangers, p)
	if i >= 0 {
		t.strangers = slices.Delete(t.strangers, i, i+1)
		delete(t.strikes, p)
		delete(t.lacked, p)
	}
	return i >= 0
}

// strike notes a request that a peer left mostly unanswered.
func (t *transfer) strike(p *peer.Peer) {
	delete(t.lacked, p)
	switch {
	case !slices.Contains(t.holders, p):
		t.strikes[p] += strangerStrike
	case t.Dogged:
		t.strikes[p] += holderStrike / 2
	default:
		t.strikes[p] += holderStrike
	}
}

// refuted reports whether the holders' failure cannot be put down to this node's link.
func (t *transfer) refuted(now env.Time) bool {
	return slices.ContainsFunc(t.holders, func(p *peer.Peer) bool { return now-p.Heard < inTouch })
}

// take marks up to n open chunks as asked of p, and returns them in order. It also reports whether
// p was asked for any of them before.
func (t *transfer) take(p *peer.Peer, n int) (taken []uint16, again bool) {
	if t.from == nil {
		t.reset()
	}
	if !slices.Contains(t.holders, p) && !slices.Contains(t.strangers, p) {
		t.strangers = append(t.strangers, p)
	}
	if t.spoiled != nil {
		t.sole = p
	} else if t.ending() && len(t.asked) < maxSources && !slices.Contains(t.asked, p) {
		t.asked = append(t.asked, p)
	}
	n = min(n, t.open())
	taken = make([]uint16, 0, n)
	for ; t.cursor < t.layout.Data && len(taken) < n; t.cursor++ {
		if i := t.cursor; t.lacks(i) && !t.flying[i] {
			again = again || t.from[i] == p
			t.from[i], t.flying[i] = p, true
			taken = append(taken, uint16(i))
		}
	}
	t.pending += len(taken)
	return taken, again
}

// release opens again the chunks that p was asked for and has not sent.
func (t *transfer) release(p *peer.Peer, indexes []uint16) {
	for _, i := range indexes {
		if t.from != nil && t.flying[i] && t.from[i] == p {
			t.flying[i] = false
			t.pending--
			t.cursor = min(t.cursor, int(i))
		}
	}
}

// expects reports whether a chunk is missing and p is the last peer that was asked for it. The last
// chunks are asked for again so soon that a late answer is welcome too.
func (t *transfer) expects(index int, p *peer.Peer) bool {
	return !t.complete() && index < len(t.from) && t.lacks(index) && (t.from[index] == p || slices.Contains(t.asked, p))
}

func (t *transfer) accept(index int, from *peer.Peer, data []byte) {
	if t.flying[index] {
		t.flying[index] = false
		t.pending--
	}
	if t.chunks == nil {
		t.chunks = make([][]byte, t.layout.Data)
	}
	t.chunks[index], t.from[index] = data, from
	t.have++
}

func (t *transfer) reset() {
	n := t.layout.Data
	t.chunks, t.from, t.flying = nil, make([]*peer.Peer, n), make([]bool, n)
	t.have, t.pending, t.cursor, t.sole, t.asked = 0, 0, 0, nil, nil
}
