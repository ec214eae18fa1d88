package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestALostPullIsRepeatedAndARepeatIsAnsweredOnce(t *testing.T) {
	for name, holdUp := range map[string]time.Duration{"lost": time.Hour, "delayed": 150 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			r, first, b := newRig(t, 2), newSample(0, 1, 10_000), newSample(0, 2, 10_000)
			holder, n := r.nodes[0], r.nodes[1]
			holder.hold(first, history)
			holder.hold(b, history)
			n.want(first, history, holder)
			n.await(time.Second, 1)
			once := holder.sent
			n.alter = func(m wire.Message) wire.Message {
				if m.Type() != wire.TypePull {
					return m
				}
				n.alter = nil
				r.env.After(holdUp, func() { holder.receive(n, m) })
				return nil
			}
			n.want(b, history, holder)
			n.await(time.Second, 2)
			r.run(time.Second)
			if repeats := r.env.Counts()["pulls_repeated"]; repeats != 1 || holder.sent != 2*once {
				t.Errorf("%d repeats, and %d bytes for two blocks of %d", repeats, holder.sent, once)
			}
		})
	}
}

// BenchmarkLoss reports the simulated time of one block from a sole holder, with 17% of datagrams lost.
func BenchmarkLoss(b *testing.B) {
	for name, age := range map[string]time.Duration{"live": 0, "old": history} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, 2)
			r.Loss = 0.17
			holder, n, began := r.nodes[0], r.nodes[1], r.env.Now()
			for i := range b.N {
				s := newSample(0, uint64(1+i), 1_500_000)
				holder.hold(s, age)
				n.want(s, age, holder)
				n.await(time.Minute, 1+i)
			}
			b.ReportMetric((r.env.Now()-began).Seconds()/float64(b.N), "s/block")
			b.ReportMetric(float64(holder.sent)/1.5e6/float64(b.N), "copies")
		})
	}
}

// dropNth returns an alter that loses the nth message of a type.
func dropNth(kind wire.Type, nth int) func(wire.Message) wire.Message {
	return func(m wire.Message) wire.Message {
		if m.Type() != kind {
			return m
		}
		nth--
		if nth == 0 {
			return nil
		}
		return m
	}
}

// Of the requests that were out together, one is refused and the refusal of another is lost.
func TestAPeerThatLackedABlockIsStillSoughtAfterALostRefusal(t *testing.T) {
	r, b := newRig(t, 3), newSample(0, 1, 500_000)
	n, other, mute := r.nodes[0], r.nodes[1], r.nodes[2]
	mute.alter = func(wire.Message) wire.Message { return nil }
	other.alter = dropNth(wire.TypeLack, 2)
	n.want(b, history, mute)
	r.run(3 * time.Second)
	other.hold(b, history)
	n.await(3*time.Second, 1)
}

func TestALostSeekIsSoonRenewedOnAPathThatLosesMuch(t *testing.T) {
	r := newRig(t, 3)
	n, other, mute := r.nodes[0], r.nodes[1], r.nodes[2]
	mute.alter = func(wire.Message) wire.Message { return nil }
	r.Loss = 0.15
	n.want(oldBlocks(1, other)[0], history, other)
	n.await(5*time.Second, 1)

	r.Loss = 0
	n.alter = dropNth(wire.TypeSeek, 1)
	b := newSample(0, 2, 100_000)
	n.want(b, history, mute)
	r.run(200 * time.Millisecond)
	other.hold(b, history)
	n.await(1200*time.Millisecond, 2)
}

// All holders but the farthest are dead. A request takes the link 80 ms, if it is answered.
func TestRequestsToDeadHoldersDoNotUseUpASlowLinksPace(t *testing.T) {
	r, b := newRig(t, 24), newSample(0, 1, 200_000)
	n, holders := r.nodes[0], r.nodes[1:]
	n.fetcher.Cap = 2 * wire.Mbit
	for _, h := range holders[1:] {
		h.alter = func(wire.Message) wire.Message { return nil }
	}
	holders[0].hold(b, 0)
	n.peers[holders[0].index].RTT = 300 * time.Millisecond
	n.want(b, 0, holders...)
	n.await(2*time.Second, 1)
}

// From a first window of 96 shreds, the block would take four round trips.
func TestAFarHolderIsAskedForAsMuchAsThePathHoldsAtOnce(t *testing.T) {
	const roundTrip = 500 * time.Millisecond
	r, b := newRig(t, 2), newSample(0, 1, 1_000_000)
	n, holder := r.nodes[0], r.nodes[1]
	n.peers[holder.index].RTT = roundTrip
	n.alter = func(m wire.Message) wire.Message {
		r.env.After(roundTrip-oneWay, func() { holder.receive(n, m) })
		return nil
	}
	holder.hold(b, history)
	n.want(b, history, holder)
	n.await(2*roundTrip, 1)
}
