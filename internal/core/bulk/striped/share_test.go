package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestFarRelaysGetPushedStripesOnlyOnceStripesGoMissing(t *testing.T) {
	const far = 80 * time.Millisecond
	b := newSample(0, 600_000, 3)
	for yield, wantFar := range map[float64]bool{1: false, 0.7: true} {
		r := newRig(60, 2)
		r.advisor.yield = yield
		for i, p := range r.Contacts {
			if p.UpKbit = 1_000_000; i%3 > 0 {
				p.RTT = far
			}
		}
		r.Originate(b.Header, b.coded, nil)
		f, stripes, toFar := r.flights[b.Ref()], map[*peer.Peer]int{}, 0
		for _, d := range f.inOrder[:f.pushed] {
			to := d.handoffs[0].To()
			if stripes[to]++; to.RTT == far {
				toFar++
			}
		}
		if toFar > 0 != wantFar || len(stripes) < firstDelegates {
			t.Errorf("at a yield of %v, %d stripes went far, and %d delegates had any", yield, toFar, len(stripes))
		}
	}
}

// leavesTo counts the leaf pushes that leave for each member.
func (r *rig) leavesTo() map[*peer.Peer]int {
	leaves := map[*peer.Peer]int{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok && m.Depth == wire.Leaf {
			leaves[to]++
		}
	}
	return leaves
}

func TestASuspectMemberIsPushedToUntilItCouldHaveAnswered(t *testing.T) {
	b := newSample(0, 200_000, 3)
	for suspectFor, want := range map[time.Duration]int{0: 1, 10 * time.Second: 0} {
		r := newRig(8, 0)
		leaves, suspect := r.leavesTo(), r.Contacts[3]
		r.run(2 * lostAfter)
		suspect.Missed(r.Env.Now())
		r.run(suspectFor)
		r.hand(b, 0)
		if r.run(time.Second); leaves[suspect] != want {
			t.Errorf("suspect for %v, it was pushed %d stripes", suspectFor, leaves[suspect])
		}
	}
}

func TestARelayThatSeemedAloneGoesOnAsSoonAsEnoughOthersShow(t *testing.T) {
	const stripes = 5
	r, b := newRig(50, 0), newSample(0, 15_000, 3)
	for _, p := range r.Contacts {
		p.RTT = 600 * time.Millisecond
	}
	leaves := r.leavesTo()
	pushed := func() (sum int) {
		for _, n := range leaves {
			sum += n
		}
		return sum
	}
	for stripe := range stripes {
		handoff := b.manifest(stripe, 0)
		handoff.Redirects = maxBoundRedirects
		handoff.Shreds = 1
		r.hear(r.Contacts[0], append([]wire.Message{handoff}, b.shreds(stripe)...)...)
	}
	all := stripes * (len(r.Contacts) - 1)
	if r.run(200 * time.Millisecond); pushed() == all {
		t.Fatal("nothing was held back")
	}
	r.hear(r.Contacts[1], b.manifest(stripes, wire.Leaf))
	if r.run(100 * time.Millisecond); pushed() == all {
		t.Fatal("three relays would push to 50 members")
	}
	for _, relay := range r.Contacts[2 : len(r.Contacts)/3] {
		r.hear(relay, b.manifest(stripes, wire.Leaf))
	}
	if r.run(200 * time.Millisecond); pushed() != all {
		t.Errorf("%d of %d leaves were pushed", pushed(), all)
	}
}

func TestAPushThatSlowUplinksDrawOutStaysWide(t *testing.T) {
	b := newSample(0, 200_000, 3)
	for upKbit, want := range map[uint32]float64{100_000: leanPush, 2_000: widePush} {
		r := newRig(32, 1)
		for _, p := range r.Contacts {
			p.UpKbit = upKbit
		}
		r.push(b, b.Layout().DataStripes(), func(int) bool { return true })
		if r.run(3 * time.Second); r.advisor.advice.push != want {
			t.Errorf("among relays of %d kbit/s it advises %v", upKbit, r.advisor.advice.push)
		}
	}
}

// Each stripe's last shred comes after the relay has passed on the others, or held them back.
func TestAStragglerGoesOnlyWhereItsManifestHas(t *testing.T) {
	r, b := newRig(50, 0), newSample(0, 200_000, 3)
	type leaf struct {
		to     *peer.Peer
		stripe int
	}
	proven := map[leaf]bool{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		switch m := m.(type) {
		case *wire.Manifest:
			proven[leaf{to, int(m.Proof.Stripe)}] = true
		case *wire.Shred:
			if !proven[leaf{to, b.Layout().StripeOf(int(m.Index))}] {
				t.Fatalf("shred %d left without its manifest", m.Index)
			}
		}
	}
	for stripe := range 6 {
		handoff, shreds := b.manifest(stripe, 0), b.shreds(stripe)
		handoff.Redirects, handoff.Shreds = maxBoundRedirects, 0xffff
		r.hear(r.Contacts[0], append([]wire.Message{handoff}, shreds[:len(shreds)-1]...)...)
		r.run(30 * time.Millisecond)
		r.hear(r.Contacts[0], shreds[len(shreds)-1])
		r.run(30 * time.Millisecond)
	}
}

// A small relay has sent the last stripe at once. The large ones wait for each other, as this node would.
func TestAPushThatItsRelaysHeldBackIsNotToppedUp(t *testing.T) {
	r, b := newRig(50, 1), newSample(0, 1_500_000, 3)
	for _, p := range r.Contacts {
		p.RTT = 300 * time.Millisecond
	}
	push := func(stripe int) {
		r.hear(r.Contacts[stripe%len(r.Contacts)], append([]wire.Message{b.manifest(stripe, wire.Leaf)}, b.shreds(stripe)...)...)
	}
	last, enough := b.Layout().DataStripes()-1, len(r.Contacts)/2
	push(last)
	for stripe := range (advice{push: widePush}).stripes(b.Layout()) {
		if stripe == 0 || stripe == enough {
			r.run(150 * time.Millisecond)
		}
		push(stripe)
	}
	if r.run(time.Second); r.Env.Counts()["top_ups"] > 0 || r.delivered[b.Ref()] == nil {
		t.Error(r.Env.Counts())
	}
}
