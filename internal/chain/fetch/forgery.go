package fetch

import (
	"bytes"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

// provenAttempts is how many attempts may build on proven shreds after the first has failed. It is
// bounded because a producer can prove shreds that are not its block's encoding.
const provenAttempts = 2

// forgery is what a transfer keeps to find out who alters chunks, which carry no proof of their own.
type forgery struct {
	proven [][]byte                          // pushed shreds, which outlast a wrong hash
	check  func(index int, data []byte) bool // against the proofs that the push brought; may be nil
	doubts []doubt

	spoiled  *attempt     // the first complete attempt, if its hash was wrong
	failed   int          // attempts
	onProven bool         // the present attempt began with the proven shreds
	compared []*peer.Peer // the senders of the first attempt that the second has met
	disputed int          // how many of them it disagrees with
	borrowed bool         // it has taken over chunks from one that it agrees with
	sole     *peer.Peer   // after a wrong hash, the only peer being asked
}

// attempt is a full set of chunks, with their senders.
type attempt struct {
	chunks [][]byte
	from   []*peer.Peer
}

// doubt is a peer whose chunks disagree with the producer's proofs or with most other peers, with one
// such chunk if it is known. Either side may be lying, so the peer is the last resort, and only the true
// body convicts it.
type doubt struct {
	peer  *peer.Peer
	index int
	data  []byte
}

func (t *transfer) doubted(p *peer.Peer) bool {
	return slices.ContainsFunc(t.doubts, func(d doubt) bool { return d.peer == p })
}

// soleFailed reports whether the sole source should make way. It is allowed one refusal, once it has begun.
func (t *transfer) soleFailed(now env.Time) bool {
	strikes := t.strikes[t.sole]
	return strikes > busyStrike || strikes > 0 && !t.hasFrom(t.sole) || t.exhausted(t.sole, now)
}

// contradicts reports whether a chunk is refused for not fitting its proof.
func (t *transfer) contradicts(index int, data []byte) bool {
	return !t.desperate && t.check != nil && t.check(index, data)
}

// distrust takes a doubt, and opens again every chunk that its peer has sent or was asked for.
func (t *transfer) distrust(d doubt) {
	t.doubts, t.cursor = append(t.doubts, d), 0
	t.asked = slices.DeleteFunc(t.asked, func(p *peer.Peer) bool { return p == d.peer })
	for i, p := range t.from {
		switch {
		case p != d.peer:
			continue
		case t.flying[i]:
			t.flying[i] = false
			t.pending--
		case !t.lacks(i):
			t.chunks[i] = nil
			t.have--
		}
		t.from[i] = nil
	}
}

// salvage spares the second attempt the chunks of a peer whose first one it confirms. Only a peer that
// alters some of its chunks and not others spoils that, and the third attempt takes nothing on trust.
func (t *transfer) salvage(index int) {
	if t.failed != 1 {
		return
	}
	earlier, sender := t.spoiled, t.spoiled.from[index]
	if sender == nil || earlier.chunks[index] == nil || slices.Contains(t.compared, sender) {
		return
	}
	if t.compared = append(t.compared, sender); !bytes.Equal(earlier.chunks[index], t.chunks[index]) {
		t.disputed++
		return
	}
	credit := sender
	if sender != t.from[index] {
		credit, t.borrowed = nil, true // so that nobody is blamed for them
	}
	for i, p := range earlier.from {
		if p == sender && earlier.chunks[i] != nil && t.lacks(i) && !t.flying[i] {
			t.accept(i, credit, earlier.chunks[i])
		}
	}
}

// spoil starts over after a wrong hash. It returns the sender if all came from one.
func (t *transfer) spoil() *peer.Peer {
	liar := t.from[0]
	if len(t.chunks) > len(t.from) || slices.ContainsFunc(t.from, func(p *peer.Peer) bool { return p != liar }) {
		liar = nil
	}
	outvoted := t.failed == 1 && 2*t.disputed > len(t.compared)
	alone := !slices.ContainsFunc(t.from, func(p *peer.Peer) bool { return p != nil && p != t.sole })
	if outvoted || alone && t.onProven && !t.borrowed {
		t.doubts = append(t.doubts, doubt{peer: t.sole})
	}
	if t.spoiled == nil {
		t.spoiled = &attempt{t.chunks, t.from}
	} else {
		// Those who left off halfway are not asked again, or one of them could spoil every attempt.
		for _, p := range t.from {
			if p != nil && p != t.sole {
				t.strikes[p] = patience
			}
		}
	}
	t.reset()
	if t.failed++; t.failed <= provenAttempts && !t.desperate {
		t.buildOn(t.proven)
	}
	t.onProven, t.borrowed = t.have > 0, false
	return liar
}

// liars returns who sent chunks that are not part of the true body.
func (t *transfer) liars(body []byte) (found []*peer.Peer) {
	judge := func(p *peer.Peer, index int, chunk []byte) {
		if p != nil && chunk != nil && !slices.Contains(found, p) && !bytes.Equal(chunk, t.layout.DataShred(body, index)) {
			found = append(found, p)
		}
	}
	for _, d := range t.doubts {
		judge(d.peer, d.index, d.data)
	}
	if t.spoiled != nil {
		for i, p := range t.spoiled.from {
			judge(p, i, t.spoiled.chunks[i])
		}
	}
	return found
}
