package striped

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The chain does not fetch a block that is said to be arriving.
func TestADripOfShredsDoesNotKeepABlockFromBeingFetched(t *testing.T) {
	r, b := newRig(8, 0), newSample(0, 1_500_000, 3)
	r.hear(r.Contacts[0], b.manifest(0, wire.Leaf))
	began := r.Env.Now()
	for i := 16; r.awaits(b.Ref()) || r.Busy(); i++ {
		r.hear(r.Contacts[0], b.manifest(b.Layout().StripeOf(i), wire.Leaf), &wire.Shred{Block: b.Ref(), Index: uint16(i), Data: b.coded.Shreds[i]})
		r.run(200 * time.Millisecond)
	}
	held := r.Env.Now() - began
	if t.Logf("held up for %v", held); held > 4*time.Second {
		t.Error("that leaves too little of the 10 s for a fetch")
	}
}

func TestABlockFromASlowProducerCountsAsArrivingToItsEnd(t *testing.T) {
	r, b := newRig(8, 0), newSample(0, 8_000_000, 1)
	for stripe := range b.Layout().Stripes() {
		r.hear(r.Contacts[0], b.manifest(stripe, wire.Leaf))
		if r.hear(r.Contacts[0], b.shreds(stripe)...); !r.awaits(b.Ref()) && r.flights[b.Ref()].collecting() {
			t.Fatalf("given up at stripe %d", stripe)
		}
		r.run(25 * time.Millisecond) // 6 Mbit/s
	}
	if !bytes.Equal(r.delivered[b.Ref()], b.body) {
		t.Error("it was not delivered")
	}
}

func TestOneProducersHeadersDoNotPushOutAnothersBlock(t *testing.T) {
	for name, size := range map[string]int{"many": 1, "large": 1_500_000} {
		r, honest, hostile := newRig(8, 0), newSample(0, 100_000, 3), newSample(1, size, 3)
		r.hear(r.Contacts[0], honest.manifest(0, wire.Leaf))
		for seq := range 2 * maxFlights {
			r.hear(r.Contacts[1], hostile.numbered(1+seq).manifest(0, wire.Leaf))
		}
		if !r.awaits(honest.Ref()) || len(r.flights) > maxFlights || r.bytes > maxFlightBytes {
			t.Errorf("%s: %d flights of %d bytes, and the honest one among them: %v", name, len(r.flights), r.bytes, r.awaits(honest.Ref()))
		}
	}
}

func TestADelegateThatClaimsNoDownlinkIsNotWaitedFor(t *testing.T) {
	r, b := newRig(8, 0), newSample(0, 300_000, 3)
	liar := r.Contacts[0]
	liar.UpKbit, liar.DownKbit = 1_000_000, 1
	taken := map[uint16]bool{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok && to != liar {
			taken[m.Proof.Stripe] = true
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	r.Originate(b.Header, b.coded, nil)
	if r.run(3 * time.Second); len(taken) != b.Layout().Stripes() {
		t.Errorf("%d of %d stripes reached an honest delegate", len(taken), b.Layout().Stripes())
	}
}

func TestRepeatsOfAHandoffThatWasHandedOnLeaveNothingBehind(t *testing.T) {
	r, b := newRig(200, 0), newSample(0, 1_500_000, 3)
	handoff := b.manifest(0, 0)
	handoff.Redirects = 1
	r.hear(r.Contacts[0], b.manifest(1, wire.Leaf))
	r.flights[b.Ref()].load = 1 << 30 // so that it hands on
	for range 1000 {
		r.hear(r.Contacts[0], handoff)
	}
	if d := r.flights[b.Ref()].duties[0]; d.redirected == nil || len(d.handoffs) != 1 {
		t.Errorf("the stripe was redirected %d times", len(d.handoffs))
	}
}

func TestEverLargerSubtreesGetNoMemberAStripeTwice(t *testing.T) {
	r, b := newRig(30, 0), newSample(0, 20_000, 3)
	got := map[*peer.Peer]int{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok && m.Depth == wire.Leaf {
			got[to]++
		}
	}
	for depth := uint8(64); depth > 0; depth-- {
		r.hear(r.Contacts[0], b.manifest(0, depth))
	}
	r.run(time.Second)
	for _, copies := range got {
		if copies > 1 {
			t.Errorf("a member got %d copies", copies)
		}
	}
	if len(got) == 0 {
		t.Error("nothing was pushed")
	}
}

func TestAForgerCostsAFewSignatureChecks(t *testing.T) {
	r, b := newRig(8, 0), newSample(0, 1000, 3)
	r.verdict = spread.Forged
	for seq := range 1000 {
		r.hear(r.Contacts[0], b.numbered(1+seq).manifest(0, wire.Leaf))
	}
	if r.admits > 3 {
		t.Errorf("%d headers were checked", r.admits)
	}
}

// Answers are control traffic, which goes ahead of all data.
func TestFloodsOfSmallQuestionsTakeLittleOfTheUplink(t *testing.T) {
	const seconds = 2
	b, held := newSample(0, 1000, 3), newSample(1, 1000, 3)
	audit := &wire.Audit{Block: b.Ref()}
	for name, questions := range map[string][]wire.Message{
		"probes":                    {&wire.Probe{}},
		"audits":                    {audit},
		"repeated handoffs":         {b.manifest(0, 64)},
		"manifests of a held block": {held.manifest(0, wire.Leaf)},
		"probes and audits":         {&wire.Probe{}, audit},
	} {
		for askers, most := range map[int]float64{1: 0.03, 100: 0.08} {
			r := newRig(100, 0)
			r.hear(r.Contacts[0], b.manifest(0, 64))
			r.verdict = spread.Held
			answers := 0
			r.onSend = func(_ *peer.Peer, m wire.Message) {
				if m.Type() != wire.TypeTrain {
					answers += wire.Size(m) + wire.MaxEnvelope + wire.IPOverhead
				}
			}
			for range 400 * seconds {
				for i := range 100 {
					r.hear(r.Contacts[i%askers], questions...)
				}
				r.run(time.Second / 400)
			}
			share := float64(answers) / (seconds * rigUpMbit * 125_000)
			if t.Logf("%s from %d: %.3f of the uplink", name, askers, share); share == 0 || share > most {
				t.Errorf("%s from %d: want some answers, and at most %.2f", name, askers, most)
			}
		}
	}
}

func TestAPeerThatOnceAlteredAShredCanStillPushABlock(t *testing.T) {
	r, b := newRig(2, 0), newSample(0, 100_000, 3)
	r.Contacts[0].Forged(r.Env.Now())
	for stripe := range b.Layout().Stripes() {
		r.hear(r.Contacts[0], b.manifest(stripe, wire.Leaf))
		r.hear(r.Contacts[0], b.shreds(stripe)...)
	}
	if r.run(time.Second); !bytes.Equal(r.delivered[b.Ref()], b.body) {
		t.Error("it was not delivered")
	}
}

// The surplus of a push comes when the block is whole, so its shreds are not checked or kept.
func TestASurplusStripeThatCameAsALeafIsNotRelayedWithAnInflatedHeight(t *testing.T) {
	r, b := newRig(64, 2), newSample(0, 600_000, 3)
	surplus := b.Layout().DataStripes() + 1
	for stripe := range surplus + 1 {
		r.hear(r.Contacts[0], b.manifest(stripe, wire.Leaf))
		r.hear(r.Contacts[0], b.shreds(stripe)...)
	}
	relayed := 0
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m.Type() == wire.TypeShred {
			relayed++
		}
	}
	r.hear(r.Contacts[1], b.manifest(surplus, 0))
	r.hear(r.Contacts[1], b.shreds(surplus)...)
	r.run(100 * time.Millisecond)
	if relayed > 0 {
		t.Errorf("%d shreds were relayed", relayed)
	}
}

// twinLedger has another body under the Ref of each block, as a producer can arrange with a hint.
type twinLedger struct {
	*rig
	twin *block.Header
}

func (l twinLedger) Admit(*block.Header) spread.Verdict { return l.rig.Admit(l.twin) }

func TestAPushIsDeclinedWhileAnotherBodyHasItsRef(t *testing.T) {
	r, large := newRig(2, 0), newSample(0, 1_500_000, 3)
	r.Ledger = twinLedger{r, newSample(0, 10_000, 3).Header}
	r.hear(r.Contacts[0], large.manifest(large.Layout().Stripes()-1, wire.Leaf))
	if len(r.flights) > 0 {
		t.Error("a flight began")
	}
}
