package link_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	ms   = time.Millisecond
	full = 1000 - wire.IPOverhead // takes 1 ms at 8 Mbit/s
)

// pair joins node 0, on a link that a test may change, to node 1 on a fast one.
func pair(edit func(*scenario.Link, *link.Topology)) (home, far *link.Port) {
	t := &link.Topology{
		Classes: []scenario.Link{
			{UpMbit: 8, DownMbit: 16, AccessMs: 10, QueueMs: 100, MTU: 1500}, {UpMbit: 8000, DownMbit: 8000, AccessMs: 1, MTU: 1500},
		},
		Regions: []scenario.Region{{RTTMs: []float64{2, 80}}, {RTTMs: []float64{80, 4}}},
		Places:  []link.Place{{}, {Class: 1, Region: 1}, {}},
	}
	edit(&t.Classes[0], t)
	return link.NewPort(t, 0), link.NewPort(t, 1)
}

func plain(*scenario.Link, *link.Topology) {}

func TestAPacketPassesQueuesAndDelays(t *testing.T) {
	home, far := pair(func(_ *scenario.Link, topology *link.Topology) {
		if topology.MinDelayTo(1) != (1+2+1)*ms || topology.Floor(0, 1, 100_000) != 151*ms {
			t.Error(topology.MinDelayTo(1), topology.Floor(0, 1, 100_000))
		}
	})
	first, second := home.Send(0, link.Destination{Node: 1}, full, wire.Tag{}), home.Send(0, link.Destination{Node: 1}, full, wire.Tag{})
	if first.At != (1+10+40+1)*ms || second.At != first.At+ms {
		t.Errorf("arrivals at %v and %v", first.At, second.At)
	}
	back := far.Send(0, link.Destination{Node: 0}, full, wire.Tag{})
	if at, drop := home.Receive(back.At, 1, full); drop != link.Passed || at != back.At+ms/2 {
		t.Errorf("delivered at %v, %v", at, drop)
	}
}

func TestQueuesDropTheirTail(t *testing.T) {
	for queueMs, fits := range map[float64]int64{100: 100, 1: 64} { // the least queue is 64 KB
		home, _ := pair(func(l *scenario.Link, _ *link.Topology) { l.QueueMs = queueMs })
		for range 300 {
			home.Send(0, link.Destination{Node: 1}, full, wire.Tag{})
			home.Receive(0, 1, full)
		}
		if drops := home.Take().Drops; drops[link.DropUpQueue] != 300-fits || drops[link.DropDownQueue] != 300-max(64, 2*int64(queueMs)) {
			t.Errorf("a queue of %v ms dropped %v", queueMs, drops)
		}
	}
}

func TestLossHasItsMeanAndItsBursts(t *testing.T) {
	for _, c := range []struct{ loss, burst, wantBurst float64 }{{0.05, 3, 3}, {0.1, 1, 1}, {0.8, 1, 4}, {1, 2, 200_000}} {
		home, _ := pair(func(l *scenario.Link, _ *link.Topology) { l.Loss, l.LossBurst = c.loss, c.burst })
		lost, runs, losing := 0.0, 0.0, false
		for i := range 200_000 {
			was := losing
			if losing = home.Send(time.Duration(i)*ms, link.Destination{Node: 1}, full, wire.Tag{}).Drop == link.DropUpLoss; losing {
				if lost++; !was {
					runs++
				}
			}
		}
		if math.Abs(lost/200_000/c.loss-1) > 0.06 || math.Abs(lost/runs/c.wantBurst-1) > 0.06 {
			t.Errorf("%+v: lost %v in runs of %v", c, lost/200_000, lost/runs)
		}
	}
}

func TestJitterKeepsAPairInOrder(t *testing.T) {
	home, _ := pair(func(l *scenario.Link, _ *link.Topology) { l.JitterMs = 8 })
	var last, most time.Duration
	for i := range 5000 {
		now := time.Duration(i) * 3 * ms
		f := home.Send(now, link.Destination{Node: 1}, full, wire.Tag{})
		home.Send(now, link.Destination{Node: 2}, full, wire.Tag{})
		if f.At <= last || f.At < now+52*ms {
			t.Fatalf("packet %d arrives at %v, after one at %v", i, f.At, last)
		}
		last, most = f.At, max(most, f.At-now-52*ms)
	}
	if most < 7*ms || most > 8*ms {
		t.Errorf("the largest jitter is %v", most)
	}
}

func TestNATAdmitsThoseSentToForThirtySeconds(t *testing.T) {
	home, _ := pair(func(_ *scenario.Link, topology *link.Topology) { topology.Places[0].NAT = true })
	expect := func(at time.Duration, from int, want link.Drop) {
		t.Helper()
		if _, got := home.Receive(at, from, full); got != want {
			t.Errorf("from node %d at %v: %v, want %v", from, at, got, want)
		}
	}
	expect(0, 1, link.DropNAT)
	home.Send(time.Second, link.Destination{Node: 1}, full, wire.Tag{})
	expect(2*time.Second, 2, link.DropNAT)
	expect(31*time.Second, 1, link.Passed)
	expect(32*time.Second, 1, link.DropNAT)
	home.Send(40*time.Second, link.Destination{Node: 2}, full, wire.Tag{}) // forgets the idle path
	expect(41*time.Second, 2, link.Passed)
	expect(42*time.Second, 1, link.DropNAT)
}

func TestTheSmallerMTUOfAPairDecides(t *testing.T) {
	home, far := pair(func(l *scenario.Link, _ *link.Topology) { l.MTU = 1000 })
	if home.Send(0, link.Destination{Node: 1}, full, wire.Tag{}).Drop != link.Passed || home.Send(0, link.Destination{Node: 1}, full+1, wire.Tag{}).Drop != link.DropMTU ||
		far.Send(0, link.Destination{Node: 0}, full+1, wire.Tag{}).Drop != link.DropMTU {
		t.Error("a packet of 1,000 bytes must pass, and a larger one vanish both ways")
	}
}

func TestConditions(t *testing.T) {
	home, far := pair(func(_ *scenario.Link, topology *link.Topology) {
		topology.Cuts = []link.Cut{{Picked: []bool{true, false, true}}, {Picked: []bool{true, false, true}, OneWay: true}}
	})
	for cut, wantBack := range []link.Drop{link.DropPartition, link.Passed} {
		home.Set(link.Conditions{Cuts: []int{cut}})
		far.Set(link.Conditions{Cuts: []int{cut}})
		if home.Send(0, link.Destination{Node: 1}, full, wire.Tag{}).Drop != link.DropPartition || far.Send(0, link.Destination{Node: 0}, full, wire.Tag{}).Drop != wantBack ||
			home.Send(0, link.Destination{Node: 2}, full, wire.Tag{}).Drop != link.Passed {
			t.Errorf("cut %d", cut)
		}
	}
	home.Set(link.Conditions{Loss: new(1.0)})
	if f := home.Send(time.Second, link.Destination{Node: 1}, full, wire.Tag{}); f.Drop != link.DropUpLoss {
		t.Errorf("at full loss: %+v", f)
	}
	home.Set(link.Conditions{UpMbit: 1, Duplicate: 1})
	if f := home.Send(2*time.Second, link.Destination{Node: 1}, full, wire.Tag{}); f.At != 2059*ms || !f.Twice || f.Again < f.At {
		t.Errorf("degraded: %+v", f)
	}
	home.Set(link.Conditions{Reorder: 1})
	overtaken, last := 0, time.Duration(0)
	for range 50 {
		f := home.Send(3*time.Second, link.Destination{Node: 1}, full, wire.Tag{})
		if f.At < last {
			overtaken++
		}
		last = f.At
	}
	if overtaken == 0 {
		t.Error("nothing was reordered")
	}
}

func TestBytesAreCountedByTagWithoutAllocating(t *testing.T) {
	home, _ := pair(plain)
	if n := testing.AllocsPerRun(99, func() {
		home.Send(0, link.Destination{Node: 1}, full, wire.Tag{Class: wire.Live, Block: 7, Payload: 900})
		home.Send(0, link.Destination{Node: 2}, 72, wire.Tag{Class: wire.Repair, Block: 8, Payload: 10})
		home.Send(0, link.Destination{Node: 1}, 72, wire.Tag{Class: wire.Votes})
		home.Receive(0, 1, full)
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
	c := home.Take()
	if c.Packets != 300 || c.Sent.Wire[wire.Votes] != 10_000 || len(c.Blocks) != 2 ||
		c.Blocks[7].Wire[wire.Live] != 100_000 || c.Blocks[7].Payload[wire.Live] != 90_000 || c.Blocks[8].Wire[wire.Repair] != 10_000 {
		t.Errorf("%+v", c)
	}
	home.Send(0, link.Destination{Node: 2}, 72, wire.Tag{Class: wire.Repair, Block: 8})
	if next := home.Take(); next.Packets != 1 || next.Blocks[8].Wire[wire.Repair] != 100 {
		t.Errorf("after Take: %+v", next)
	}
}

func BenchmarkPacket(b *testing.B) {
	home, far := pair(func(l *scenario.Link, _ *link.Topology) { l.Loss, l.JitterMs = 0.005, 5 })
	var now time.Duration
	for b.Loop() {
		now += ms
		far.Receive(home.Send(now, link.Destination{Node: 1}, full, wire.Tag{Class: wire.Live, Block: 7}).At, 0, full)
	}
}

// hosts is a link.Directory of consecutive ports on one address.
type hosts struct{ ip netip.Addr }

func (h hosts) Address(node int) netip.AddrPort { return netip.AddrPortFrom(h.ip, uint16(7000+node)) }

func (h hosts) Node(a netip.AddrPort) (int, bool) { return int(a.Port()) - 7000, a.Addr() == h.ip }

func TestAHardNATAnswersEachPeerOnItsOwnPortOnly(t *testing.T) {
	for _, ip := range []string{"127.0.0.1", "10.0.0.1", "203.0.113.1"} {
		var topology *link.Topology
		_, far := pair(func(_ *scenario.Link, all *link.Topology) {
			topology = all
			all.Places[0].NAT, all.Places[0].HardNAT, all.Places[1].NAT = true, true, true
		})
		d := hosts{netip.MustParseAddr(ip)}
		seenByFar, seenByThird := topology.Source(d, 0, 1), topology.Source(d, 0, 2)
		if seenByFar.Addr() != seenByThird.Addr() || seenByFar == seenByThird || topology.Source(d, 1, 2) != d.Address(1) {
			t.Fatalf("the hard NAT is seen at %v and %v, the ordinary one at %v", seenByFar, seenByThird, topology.Source(d, 1, 2))
		}
		for _, c := range []struct {
			to   netip.AddrPort
			want link.Drop
		}{{seenByThird, link.DropNAT}, {d.Address(0), link.DropNAT}, {seenByFar, link.Passed}} {
			to, known := topology.Route(d, 1, c.to)
			if got := far.Send(0, to, full, wire.Tag{}).Drop; !known || to.Node != 0 || got != c.want {
				t.Errorf("to %v: node %d, %v, want node 0, %v", c.to, to.Node, got, c.want)
			}
			// Sending to another port must not open the sender's own NAT for the answer.
			if _, got := far.Receive(time.Second, 0, full); got != c.want {
				t.Errorf("the answer after sending to %v: %v, want %v", c.to, got, c.want)
			}
		}
		if flows := far.Take().Flows; flows != 1 {
			t.Errorf("%d flows, want 1", flows)
		}
	}
}

func TestSegmentsThatAreSecondsApartShareNoRunOfLosses(t *testing.T) {
	home, _ := pair(func(l *scenario.Link, _ *link.Topology) { l.Loss, l.LossBurst = 0.1, 5 })
	lost, inARow, last := 0, 0, false
	for i := range 10_000 {
		dropped := home.SendSegment(time.Duration(i)*time.Second, 1, 60, false).Drop != link.Passed
		if dropped {
			lost++
		}
		if dropped && last {
			inARow++
		}
		last = dropped
	}
	if lost < 900 || lost > 1100 || inARow > 150 {
		t.Errorf("%d of 10,000 were lost, %d of them after another", lost, inARow)
	}
}
