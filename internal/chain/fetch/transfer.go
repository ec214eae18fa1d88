package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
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

	strikes map[*peer.Peer]int
	lacked  map[*peer.Peer]env.Time // when a peer last said that it does not have the block
	spoiled *attempt                // the first complete attempt, if its hash was wrong
	sole    *peer.Peer              // after that, the only peer being asked
	// desperate is set once only shunned holders are left. A peer that forged data once may be the
	// only one with the block, and the hash keeps out whatever it forges now.
	desperate bool
	over      bool
}

// attempt is a full set of chunks, with their senders.
type attempt struct {
	chunks [][]byte
	from   []*peer.Peer
}

func newTransfer(target *Target, pushed [][]byte) *transfer {
	t := &transfer{Target: target, layout: target.Header.Layout(), strikes: map[*peer.Peer]int{}, lacked: map[*peer.Peer]env.Time{}}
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
	return t
}

func (t *transfer) complete() bool { return t.have >= t.layout.Data }

func (t *transfer) lacks(index int) bool { return t.chunks == nil || t.chunks[index] == nil }

// open counts the chunks that are needed besides those here and in flight.
func (t *transfer) open() int { return max(0, t.layout.Data-t.have-t.pending) }

func (t *transfer) exhausted(p *peer.Peer, now env.Time) bool {
	return p.Gone || p.Shunned(now) && !t.desperate || t.strikes[p] >= patience
}

// worthAsking also gives another chance to a peer that lacked the block, which may have it by now.
// Such a peer does not keep the transfer going.
func (t *transfer) worthAsking(p *peer.Peer, now env.Time) bool {
	at, lacked := t.lacked[p]
	return !t.exhausted(p, now) || lacked && now-at >= lackFor && p.Usable(now)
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
	if t.spoiled != nil {
		t.sole = p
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

// expects reports whether a chunk is missing and p is the last peer that was asked for it.
func (t *transfer) expects(index int, p *peer.Peer) bool {
	return !t.complete() && index < len(t.from) && t.lacks(index) && t.from[index] == p
}

func (t *transfer) accept(index int, data []byte) {
	if t.flying[index] {
		t.flying[index] = false
		t.pending--
	}
	if t.chunks == nil {
		t.chunks = make([][]byte, t.layout.Data)
	}
	t.chunks[index] = data
	t.have++
}

func (t *transfer) reset() {
	n := t.layout.Data
	t.chunks, t.from, t.flying = nil, make([]*peer.Peer, n), make([]bool, n)
	t.have, t.pending, t.cursor, t.sole = 0, 0, 0, nil
}

// spoil starts over after a wrong hash. It returns the sender if there was only one.
func (t *transfer) spoil() *peer.Peer {
	liar := t.from[0]
	if len(t.chunks) > len(t.from) || slices.ContainsFunc(t.from, func(p *peer.Peer) bool { return p != liar }) {
		liar = nil
	}
	if t.spoiled == nil {
		t.spoiled = &attempt{t.chunks, t.from}
	} else {
		// Those who left off halfway are not asked again, or one of them could spoil every attempt.
		for _, p := range t.from {
			if p != t.sole {
				t.strikes[p] = patience
			}
		}
	}
	t.reset()
	return liar
}

// liars returns who sent chunks that are not part of the true body.
func (t *transfer) liars(body []byte) (found []*peer.Peer) {
	if t.spoiled == nil {
		return nil
	}
	for i, p := range t.spoiled.from {
		if chunk := t.spoiled.chunks[i]; p != nil && chunk != nil && !slices.Contains(found, p) && !bytes.Equal(chunk, t.layout.DataShred(body, i)) {
			found = append(found, p)
		}
	}
	return found
}
