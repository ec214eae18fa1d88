package fetch_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestOnlyCatchUpLeavesRoomForWhatAnotherServiceHasBooked(t *testing.T) {
	r := newRig(t, 2)
	holder, asker, b := r.nodes[0], r.nodes[1], newSample(1, 1, 100_000)
	holder.hold(b, history)
	asker.fetcher.Book(3 * linkRate)
	asker.fetcher.Book(-2 * linkRate)
	asker.want(b, history, holder)
	young := newSample(2, 1, 50_000)
	holder.hold(young, time.Second)
	asker.want(young, time.Second, holder)
	if r.run(900 * time.Millisecond); holder.sent != int(young.Size) {
		t.Errorf("%d bytes were pulled in the booked second", holder.sent)
	}
	asker.await(400*time.Millisecond, 2)
}

func TestThePaceLeavesMoreOfTheLinkFreeTheLongerAnswersWait(t *testing.T) {
	const ms = time.Millisecond
	for wait, want := range map[time.Duration]time.Duration{30 * ms: 0, 120 * ms: 100 * ms, time.Second: 260 * ms} {
		r := newRig(t, 1)
		f := r.nodes[0].fetcher
		for range 100 {
			f.Timed(wait)
		}
		f.Book(linkRate)
		r.run(time.Second)
		if left := f.Backlog(); (left - want).Abs() > 10*ms {
			t.Errorf("after waits of %v, %v of a second were left free", wait, left)
		}
	}
}

func TestANodeIsBehindOnlyWhileOldBlocksShareItsLinkWithABusyChain(t *testing.T) {
	for share, want := range map[float64]bool{0.1: false, 0.7: true} {
		r := newRig(t, 2)
		holder, asker := r.nodes[0], r.nodes[1]
		asker.fetcher.Cap = linkRate / 20
		for age := range 5 { // it hears of the blocks of the last seconds, and needs none to arrive
			asker.fetcher.Remove(asker.want(newSample(2, uint64(5-age), int(share*asker.fetcher.Cap)), time.Duration(age)*time.Second))
		}
		b := newSample(1, 1, 1_500_000)
		holder.hold(b, history)
		asker.want(b, history, holder)
		for _, step := range []time.Duration{200 * time.Millisecond, 1800 * time.Millisecond} {
			if r.run(step); asker.fetcher.Behind() != want {
				t.Errorf("with %v of its link taken, behind is not %v at %v", share, want, r.env.Now())
			}
		}
		if asker.await(20*time.Second, 1); asker.fetcher.Behind() {
			t.Error("it is behind with nothing to fetch")
		}
	}
}

func TestANodeIsPressedOnlyIfItsMissedBlocksCanBeInTime(t *testing.T) {
	for missed, want := range map[int]bool{2: true, 5: false} {
		r := newRig(t, 2)
		holder, asker := r.nodes[0], r.nodes[1]
		asker.fetcher.Cap = linkRate / 20
		for i := range missed {
			b, age := newSample(1, uint64(missed-i), 800_000), time.Duration(i)*3*time.Second+time.Second
			holder.hold(b, age)
			target := &fetch.Target{Header: b.Header, Ref: b.Ref(), Born: r.env.Now() - age, Missed: true}
			asker.fetcher.Add(target)
			target.Offer(asker.peers[holder.index], r.env)
		}
		if r.run(200 * time.Millisecond); !asker.fetcher.Behind() || asker.fetcher.Pressed() != want {
			t.Errorf("with %d missed blocks, behind is %v and pressed %v", missed, asker.fetcher.Behind(), asker.fetcher.Pressed())
		}
	}
}

func TestANodeStaysBehindWhileLiveBlocksTakeAllOfThePace(t *testing.T) {
	r := newRig(t, 2)
	holder, asker := r.nodes[0], r.nodes[1]
	asker.fetcher.Cap = linkRate / 20
	for i, age := range []time.Duration{history, 0} {
		b := newSample(byte(i), 1, 1_500_000)
		holder.hold(b, age)
		asker.want(b, age, holder)
	}
	if r.run(1500 * time.Millisecond); !asker.fetcher.Behind() {
		t.Error("it is not behind")
	}
}

// fillDownlink has bytes arrive unasked at the link's rate, as the hints of later blocks do.
func (n *node) fillDownlink() {
	n.fetcher.Cap = linkRate
	began := n.rig.env.Now()
	n.fetcher.Received = func() int { return n.received + int(linkRate*(n.rig.env.Now()-began).Seconds()) }
}

func TestOnlyAWidePushThatGoesOnLeavesThePullNoShareOfAFullDownlink(t *testing.T) {
	const share = 3 * linkRate / 10 // of 3 s
	short, later := newSample(1, 1, 12_000_000), newSample(2, 1, 12_000_000)
	for _, goesOn := range []bool{false, true} {
		r := newRig(t, 2)
		holder, asker := r.nodes[0], r.nodes[1]
		asker.fillDownlink()
		asker.fetcher.Book(linkRate / 10)
		holder.hold(short, 0)
		first := func(stripe int) bool { return stripe == 0 }
		asker.pushed(short, first).Offer(asker.peers[holder.index], r.env)
		asker.pushed(later, first)
		if goesOn {
			asker.expected = map[block.Ref]int{later.Ref(): later.Layout().Data}
		}
		if r.run(3 * time.Second); goesOn && holder.sent > share/10 || !goesOn && holder.sent < share*2/3 {
			t.Errorf("it pulled %d bytes in 3 s, and the later block's push goes on: %v", holder.sent, goesOn)
		}
	}
}

func TestAnOverdueBlockMakesANodeBehindFromItsFirstAnswer(t *testing.T) {
	for _, served := range []bool{true, false} {
		r := newRig(t, 2)
		holder, asker, b := r.nodes[0], r.nodes[1], newSample(1, 1, 16_000_000)
		asker.fillDownlink()
		holder.hold(b, 3*time.Second)
		if !served {
			holder.alter = func(wire.Message) wire.Message { return nil }
		}
		asker.fetcher.Remove(asker.want(newSample(2, 1, 12_000_000), 0)) // the chain is busy
		asker.want(b, 3*time.Second, holder)
		if r.run(500 * time.Millisecond); asker.fetcher.Behind() != served {
			t.Errorf("after %d bytes, behind is not %v", holder.sent, served)
		}
	}
}

// So it is after a partition, for the peers on the node's own side.
func TestPeersThatLackTheBlocksDoNotLeaveTheDownlinkIdle(t *testing.T) {
	took := func(lacking int) time.Duration {
		r := newRig(t, 5+lacking)
		n, holders := r.nodes[0], r.nodes[1:5]
		n.fetcher.Cap = linkRate / 2
		for _, h := range holders {
			n.peers[h.index].RTT = 250 * time.Millisecond // so the others are asked first
		}
		blocks, began := oldBlocks(20, holders...), r.env.Now()
		for _, b := range blocks {
			n.want(b, history, holders...)
		}
		n.await(time.Minute, len(blocks))
		return r.env.Now() - began
	}
	alone, among := took(0), took(40)
	if t.Logf("catch-up took %v among them, and %v without them", among, alone); among > alone+alone/20 {
		t.Fail()
	}
}
