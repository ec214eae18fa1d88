package striped

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// push has a peer push those of a block's first stripes that are not lost, all at once.
func (r *rig) push(b sample, stripes int, comes func(stripe int) bool) {
	for _, p := range r.Contacts {
		r.hear(p) // the others push nothing, but are alive
	}
	for stripe := range stripes {
		if comes(stripe) {
			r.hear(r.Contacts[0], b.manifest(stripe, wire.Leaf))
			r.hear(r.Contacts[0], b.shreds(stripe)...)
		}
	}
}

// hand has a peer hand the whole network's last hop of some stripes to the node, which may not redirect them.
func (r *rig) hand(b sample, stripes ...int) {
	for _, stripe := range stripes {
		m := b.manifest(stripe, 0)
		m.Redirects, m.Shreds = maxLoadRedirects, 0xffff
		r.hear(r.Contacts[0], m)
		r.hear(r.Contacts[0], b.shreds(stripe)...)
	}
}

// pushedTo returns the list, as it grows, of the stripes that the node pushes to a peer.
func (r *rig) pushedTo(p *peer.Peer) *[]int {
	var stripes []int
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok && to == p {
			stripes = append(stripes, int(m.Proof.Stripe))
		}
	}
	return &stripes
}

func TestARelayPushesSpareStripesOnlyAsFarAsItsOwnPushCameShort(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for lostOneIn, want := range map[int][]int{1000: {5}, 4: {5, 105}, 2: {5, 105, 150}} {
		r := newRig(4, 0)
		got := r.pushedTo(r.Contacts[1])
		r.hand(b, 5, 105, 150, 240)
		r.push(b, r.flights[b.Ref()].pushed, func(stripe int) bool { return stripe%lostOneIn > 0 })
		if r.run(900 * time.Millisecond); !slices.Equal(*got, want) {
			t.Errorf("with one stripe in %d lost, it pushed %v and not %v", lostOneIn, *got, want)
		}
	}
}

func TestARelayThatItsOwnSpareStripesHaveCompletedStillTopsUp(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	got := r.pushedTo(r.Contacts[1])
	r.hand(b, 100, 101, 102, 103, 104, 105, 106, 107)
	r.push(b, 100, func(stripe int) bool { return stripe%5 > 0 })
	if r.run(900 * time.Millisecond); r.delivered[b.Ref()] == nil || len(*got) != 8 {
		t.Errorf("it pushed %v", *got)
	}
}

func TestATopUpIsWithdrawnWhenTheMissingStripesComeAfterAll(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	got := r.pushedTo(r.Contacts[1])
	r.hand(b, 5)
	r.push(b, 100, func(stripe int) bool { return stripe%2 > 0 })
	r.run(stall)
	r.hand(b, 120)
	r.run(stall)
	r.push(b, 100, func(stripe int) bool { return stripe%2 == 0 })
	r.hand(b, 110, 111)
	if r.run(stall); !slices.Equal(*got, []int{5, 120}) {
		t.Errorf("it pushed %v", *got)
	}
}

func TestTheAdviceFollowsLossesUpAndDownWithinThreeBlocks(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	var advised uint16
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Done); ok {
			advised = m.Advice.PushPercent
		}
	}
	seq := 0
	for _, c := range []struct {
		lostOneIn   int
		least, most uint16
	}{{3, 155, 175}, {1000, 105, 105}} {
		for range 3 {
			seq++
			r.push(b.numbered(seq), 150, func(stripe int) bool { return stripe%c.lostOneIn > 0 })
			r.run(3 * time.Second)
		}
		if advised < c.least || advised > c.most {
			t.Errorf("with one stripe in %d lost, it asks for %d%%", c.lostOneIn, advised)
		}
	}
}

func TestWhereUplinksAreTheLimitNobodyGetsASurplusFirst(t *testing.T) {
	r, b := newRig(12, 0), newSample(0, 1_500_000, 3)
	for i, p := range r.Contacts {
		p.UpKbit, p.DownKbit = 5_000, []uint32{50_000, 1_000_000}[i%2]
	}
	var order []int
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			order = append(order, int(m.Proof.Stripe))
		}
	}
	r.hand(b, 90, 70, 3)
	if r.run(time.Second); len(order) != 3*11 || !slices.IsSorted(order) {
		t.Errorf("the stripes left in the order %v", order)
	}
}

func TestAHandoffIsAckedAtItsLastShredOrAfterAGap(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	acks := map[uint16]uint16{}
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Ack); ok {
			acks[m.Stripe] = m.Shreds
		}
	}
	for stripe, c := range []struct{ listed, from, to int }{{0xffff, 1, 16}, {0x00ff, 0, 8}, {0xffff, 0, 15}} {
		m := b.manifest(stripe, 64)
		m.Shreds = uint16(c.listed)
		r.hear(r.Contacts[0], m)
		r.hear(r.Contacts[0], b.shreds(stripe)[c.from:c.to]...)
	}
	if r.run(gap / 2); !maps.Equal(acks, map[uint16]uint16{0: 0xfffe, 1: 0x00ff}) {
		t.Errorf("at once, the acks were %x", acks)
	}
	if r.run(gap); acks[2] != 0x7fff {
		t.Errorf("after the gap, the acks were %x", acks)
	}
}

func TestThePushIsLeanOnlyWithoutAnySignOfAFault(t *testing.T) {
	l := newSample(0, 1_500_000, 3).Layout()
	for name, c := range map[string]struct {
		outcome
		want float64
	}{
		"calm":           {outcome{sent: l.Data * 96 / 100, arrived: l.Data * 95 / 100}, leanPush},
		"a lossy link":   {outcome{sent: l.Data, arrived: l.Data * 97 / 100}, widePush},
		"silent relays":  {outcome{sent: l.Data, arrived: l.Data, distrust: 0.2}, widePush},
		"missing relays": {outcome{sent: l.Data * 7 / 10, arrived: l.Data * 7 / 10}, 1.55},
	} {
		a := newAdvisor()
		for range 3 {
			a.learn(l, c.outcome)
		}
		if math.Abs(a.advice.push-c.want) > 0.02 {
			t.Errorf("%s: it asks for %.2f block sizes", name, a.advice.push)
		}
	}
}

func TestARelayTopsUpLeanMembersThoughItsOwnWidePushWasWhole(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	r.hear(r.Contacts[1], &wire.Done{Advice: advice{push: leanPush, burst: maxBurst}.wire(wire.NoPool)})
	got := r.pushedTo(r.Contacts[1])
	r.hand(b, 5, 91, 120)
	r.push(b, 100, func(stripe int) bool { return stripe%10 > 0 })
	if r.run(900 * time.Millisecond); !slices.Equal(*got, []int{5, 91}) {
		t.Errorf("it pushed %v", *got)
	}
}

func TestADoneThatStopsNothingWaitsButNotUntilTheNodeIsSuspected(t *testing.T) {
	r, b := newRig(16, 1), newSample(0, 200_000, 3)
	dones := 0
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if _, ok := m.(*wire.Done); ok {
			dones++
		}
	}
	for seq, c := range []struct {
		push   float64
		atOnce int
	}{{widePush, 1}, {leanPush, 0}} {
		r.advisor.advice.push, dones = c.push, 0
		r.push(b.numbered(seq+1), b.Layout().DataStripes(), func(int) bool { return true })
		if r.run(10 * time.Millisecond); dones != c.atOnce {
			t.Errorf("a push of %v drew %d Dones at once", c.push, dones)
		}
		if r.run(settle - 20*time.Millisecond); dones == 0 {
			t.Errorf("a push of %v drew no Done", c.push)
		}
	}
}

func TestADoneThatWaitsReachesAFarRelayOfTheFirstStripeInTime(t *testing.T) {
	for offset := range 8 { // the wait ends on a round time
		r, b := newRig(16, 1), newSample(0, 200_000, 3)
		r.run(time.Duration(offset) * 35 * time.Millisecond)
		r.advisor.advice.push, r.Contacts[0].RTT = leanPush, 300*time.Millisecond
		dones := 0
		r.onSend = func(_ *peer.Peer, m wire.Message) {
			if _, ok := m.(*wire.Done); ok {
				dones++
			}
		}
		r.push(b, 1, func(int) bool { return true })
		r.run(200 * time.Millisecond)
		r.push(b, b.Layout().DataStripes(), func(stripe int) bool { return stripe > 0 })
		if r.run(settle - 500*time.Millisecond); dones == 0 {
			t.Errorf("offset %d: the relay has heard nothing when it suspects the silent", offset)
		}
	}
}
