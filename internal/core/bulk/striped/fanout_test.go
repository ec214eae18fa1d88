package striped

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestARelayPushesToEveryMemberThatNoDelegateCovers(t *testing.T) {
	for _, acks := range []bool{true, false} {
		r, b := newRig(12, 0), newSample(0, 1_500_000, 3)
		producer, reachable, unlinked, group := r.Contacts[0], r.Contacts[1], r.Contacts[2], r.Contacts[3:]
		reachable.UpKbit = 1000
		var links []uint32
		for _, p := range r.Contacts[1:] {
			links = append(links, p.Tag())
		}
		slices.Sort(links)
		unlinked.Reachable = false // whatever the others claim
		for _, p := range group {
			p.Reachable, p.Links = false, links
		}

		var delegates []*peer.Peer
		pushed := map[*peer.Peer]int{}
		r.onSend = func(to *peer.Peer, m wire.Message) {
			switch m, ok := m.(*wire.Manifest); {
			case ok && m.Audience == wire.MembersBehindNAT:
				if delegates = append(delegates, to); acks {
					r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Shreds: 0xffff}) })
				}
			case ok && m.Depth == wire.Leaf:
				pushed[to]++
			}
		}
		handoff := b.manifest(0, 0)
		handoff.Shreds = 0xffff
		r.hear(producer, append([]wire.Message{handoff}, b.shreds(0)...)...)
		r.run(2 * time.Second)

		if len(delegates) != 1 || !slices.Contains(group, delegates[0]) {
			t.Fatalf("the stripe went to %d delegates", len(delegates))
		}
		for i, p := range r.Contacts[1:] {
			want := 1
			if acks && slices.Contains(group, p) || p == delegates[0] { // which is suspect if it did not ack
				want = 0
			}
			if pushed[p] != want {
				t.Errorf("acks %v: member %d was pushed to %d times", acks, i, pushed[p])
			}
		}
	}
}

func TestAMemberCoversOnlyThoseBehindNATAndHandsNothingOn(t *testing.T) {
	r, b := newRig(20, 0), newSample(0, 1_500_000, 3)
	for _, p := range r.Contacts[10:] {
		p.Reachable = false
	}
	pushed := map[*peer.Peer]int{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			if pushed[to]++; m.Depth != wire.Leaf || to.Reachable {
				t.Fatalf("it sent a manifest of depth %d to a peer that is reachable: %v", m.Depth, to.Reachable)
			}
		}
	}
	const stripes = 20 // more than a relay with this uplink would take on
	for i := range stripes {
		handoff := b.manifest(i, 0)
		handoff.Shreds, handoff.Audience = 0xffff, wire.MembersBehindNAT
		r.hear(r.Contacts[0], append([]wire.Message{handoff}, b.shreds(i)...)...)
	}
	r.run(3 * time.Second)
	for _, p := range r.Contacts[10:] {
		if pushed[p] != stripes {
			t.Errorf("a member got %d of %d stripes", pushed[p], stripes)
		}
	}
}

func TestParityReachesReachableMembersThroughAMemberWithNoLinks(t *testing.T) {
	r, b := newRig(12, 0), newSample(0, 1_500_000, 3)
	producer, hard := r.Contacts[0], r.Contacts[1:3]
	for _, p := range r.Contacts {
		if p.Reachable = !slices.Contains(hard, p); p.Reachable {
			p.UpKbit = 10_000
		}
	}
	var delegates, leaves [2][]*peer.Peer
	last := b.Layout().DataStripes() - 1
	r.onSend = func(to *peer.Peer, m wire.Message) {
		switch m, ok := m.(*wire.Manifest); {
		case ok && m.Audience == wire.ReachableMembers:
			delegates[int(m.Proof.Stripe)-last] = append(delegates[int(m.Proof.Stripe)-last], to)
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		case ok && m.Depth == wire.Leaf:
			leaves[int(m.Proof.Stripe)-last] = append(leaves[int(m.Proof.Stripe)-last], to)
		}
	}
	for _, stripe := range []int{last, last + 1} {
		handoff := b.manifest(stripe, 0)
		handoff.Shreds = 0xffff
		r.hear(producer, append([]wire.Message{handoff}, b.shreds(stripe)...)...)
	}
	r.run(time.Second)
	if len(delegates[0]) != 0 || len(leaves[0]) != len(r.Contacts)-1 {
		t.Errorf("data went to %d delegates and %d leaves", len(delegates[0]), len(leaves[0]))
	}
	if both := slices.Concat(delegates[1], leaves[1]); len(delegates[1]) != 1 || len(both) != 2 || !slices.Contains(both, hard[0]) || !slices.Contains(both, hard[1]) {
		t.Errorf("parity went to %d delegates and %d leaves", len(delegates[1]), len(leaves[1]))
	}
}

func TestRelaysThatDoNoWorkAreNotCountedOnToKeepTheMean(t *testing.T) {
	r, b := newRig(60, 0), newSample(0, 300_000, 2)
	var links []uint32
	for _, p := range r.Contacts[40:] {
		links = append(links, p.Tag())
	}
	slices.Sort(links)
	for i, p := range r.Contacts {
		switch {
		case i < 20:
			p.UpKbit = 1_000_000
		case i < 40:
			p.Blame(r.Env.Now())
			p.Blame(r.Env.Now())
		default:
			p.Reachable, p.Links, p.UpKbit = false, links, 10_000
		}
	}
	r.hand(b, 0)
	fannedOut := 0
	for _, g := range r.order[0].plan().groups {
		fannedOut += g.end - g.first
	}
	if fannedOut == 0 {
		t.Error("21 relays are left to push to 60 members")
	}
}
