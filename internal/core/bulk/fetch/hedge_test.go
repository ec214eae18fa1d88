package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheLastShredsDoNotWaitForEachDeadHolderInTurn(t *testing.T) {
	r, b := newRig(t, 17), newSample(0, 1, 2000)
	n, holders := r.nodes[0], r.nodes[1:]
	dead := map[*node]bool{} // the first 14 that are asked
	for _, h := range holders {
		h.hold(b, 0)
		h.alter = func(m wire.Message) wire.Message {
			if m.Type() != wire.TypeOffer && len(dead) < 14 {
				dead[h] = true
			}
			if dead[h] {
				return nil
			}
			return m
		}
	}
	n.want(b, 0, holders...)
	n.await(time.Second, 1)
}

// Its signer has sent nothing of use for 3 s, and every other peer has said that it lacks the block.
func TestNobodyInsistsOnTheFirstHoldersOfABlockThatWasHeldUp(t *testing.T) {
	r, b := newRig(t, 12), newSample(0, 1, 15_000)
	n, signer, others := r.nodes[0], r.nodes[1], r.nodes[2:]
	signer.hold(b, 0)
	signer.alter = func(wire.Message) wire.Message { return nil }
	n.want(b, 3*time.Second, signer).Stale = true
	r.run(3 * time.Second)
	insisted := false
	n.alter = func(m wire.Message) wire.Message {
		pull, is := m.(*wire.Pull)
		insisted = insisted || is && pull.Insist
		return m
	}
	for _, h := range others {
		h.hold(b, 6*time.Second)
	}
	n.await(time.Second, 1)
	if insisted {
		t.Error("it insisted")
	}
}

// The near holders have all died. A far one is heard all the time, and may not have announced the block.
func TestAStuckBlockIsAskedOfAPeerThatIsHeard(t *testing.T) {
	for _, announced := range []bool{true, false} {
		r, b := newRig(t, 24), newSample(0, 1, 100_000)
		n, far, holders := r.nodes[0], r.nodes[1], r.nodes[2:]
		n.fetcher.Cap, n.peers[far.index].RTT = 2*wire.Mbit, 600*time.Millisecond
		far.hold(b, 0)
		r.env.Every(100*time.Millisecond, func() { n.peers[far.index].Heard = r.env.Now() })
		for _, h := range holders {
			n.peers[h.index].RTT = 40 * time.Millisecond
			h.alter = func(wire.Message) wire.Message { return nil }
		}
		if announced {
			holders = r.nodes[1:]
		}
		target := n.pushed(b, func(stripe int) bool { return stripe < b.Layout().DataStripes()/2 })
		for _, h := range holders {
			target.Offer(n.peers[h.index], r.env)
		}
		n.await(1500*time.Millisecond, 1)
	}
}
