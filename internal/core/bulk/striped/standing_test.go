package striped

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// halves returns a rig in a network of two neighbourhoods, with the relays of its own and of the sibling.
func halves() (r *rig, own, sibling []*peer.Peer) {
	r = newRig(24, 1)
	return r, slices.Clone(r.neighbours()), slices.Clone(r.Within(r.id.Bucket(0)))
}

// pushBy has relays take turns to push the first stripes of a block, of which the idle ones lose theirs.
func (r *rig) pushBy(b sample, stripes int, relays, idle []*peer.Peer, each time.Duration) {
	for stripe := range stripes {
		if p := relays[stripe%len(relays)]; !slices.Contains(idle, p) {
			r.hear(p, b.manifest(stripe, wire.Leaf))
			r.hear(p, b.shreds(stripe)...)
		}
		r.run(each)
	}
}

func (r *rig) named(relays []*peer.Peer) []*peer.Peer {
	return slices.DeleteFunc(slices.Clone(relays), func(p *peer.Peer) bool { return worthIn(r.standing(), p) == 1 })
}

func TestIdleNeighboursAreNamedAfterOneBlockAndClearedByWork(t *testing.T) {
	r, own, _ := halves()
	b, idle := newSample(0, 1_500_000, 3), own[:len(own)/3]
	r.pushBy(b, 100, own, idle, 0)
	if r.run(time.Second); !slices.Equal(r.named(own), idle) {
		t.Fatalf("it names %d relays, and %d are idle", len(r.named(own)), len(idle))
	}
	r.pushBy(b.numbered(2), 100, own, nil, 0)
	if r.run(time.Second); len(r.named(own)) > 0 {
		t.Errorf("it still names %d relays", len(r.named(own)))
	}
}

func TestAWholePushByFewRelaysNamesNobodyAndDrawsNoInquiry(t *testing.T) {
	r, own, _ := halves()
	r.publishes = true
	r.pushBy(newSample(0, 1_500_000, 3), 100, own[:3], nil, 0)
	if r.run(time.Second); len(r.named(own)) > 0 || r.Env.Counts()["inquiries"] > 0 {
		t.Errorf("it names %d relays, and has inquired %d times", len(r.named(own)), r.Env.Counts()["inquiries"])
	}
}

func TestManifestsWithoutShredsClearNoName(t *testing.T) {
	r, own, _ := halves()
	b, idle := newSample(0, 1_500_000, 3), own[:len(own)/3]
	r.pushBy(b, 100, own, idle, 0)
	r.run(time.Second)
	b = b.numbered(2)
	for stripe := range 200 {
		r.hear(idle[stripe%len(idle)], b.manifest(stripe, wire.Leaf))
		if stripe >= 50 && stripe < 150 { // the block is whole before the last of them
			r.hear(own[len(own)-1], b.shreds(stripe)...)
		}
	}
	if r.run(time.Second); slices.ContainsFunc(idle, func(p *peer.Peer) bool { return r.worth(p) == 1 }) {
		t.Error("an idle relay has its full worth")
	}
}

func TestOnlyMostOfTheWitnessesThatWereAskedCanCallARelayIdle(t *testing.T) {
	for accusers, shunned := range map[int]bool{0: false, 2: false, 3: true} {
		r, _, sibling := halves()
		var asked []*peer.Peer
		r.onSend = func(to *peer.Peer, m wire.Message) {
			if m.Type() == wire.TypeInquiry {
				asked = append(asked, to)
			}
		}
		r.inquire()
		r.run(tick)
		accusation := &wire.Idle{Relays: []wire.IdleRelay{{Tag: sibling[0].Tag()}}}
		for _, p := range sibling {
			if i := slices.Index(asked, p); i < accusers {
				r.hear(p, accusation, accusation, accusation)
			} else {
				r.hear(p, &wire.Idle{})
			}
		}
		if worth := r.worth(sibling[0]); len(asked) != witnessesAsked || (worth < 1) != shunned || worth == 0 {
			t.Errorf("with %d accusers among %d witnesses, the relay is worth %.3f", accusers, len(asked), worth)
		}
		if r.run(hearsayLife); r.worth(sibling[0]) < 1 {
			t.Error("the word of the witnesses has not lapsed")
		}
	}
}

func TestALongPushThatComesShortIsToppedUpBeforeItsEnd(t *testing.T) {
	b := newSample(0, 8<<20, 3)
	for _, lost := range []int{0, 4} {
		r, own, _ := halves()
		for _, p := range own {
			p.UpKbit = 1_000_000
		}
		r.pushBy(b, b.Layout().DataStripes()*2/3, own, own[:lost], time.Millisecond)
		if f := r.flights[b.Ref()]; f.review.done || (f.reach > f.pushed) != (lost > 0) {
			t.Errorf("with %d of %d relays idle, it pushes %d stripes for %d", lost, len(own), f.reach, f.pushed)
		}
	}
}

func TestAWeakNeighbourhoodHandsStripesToAStrongSiblingAndPushesThemIfThatFails(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for name, c := range map[string]struct {
		upKbit uint32
		helps  bool
	}{"strong": {1_000_000, true}, "as weak": {20_000, false}} {
		r, own, sibling := halves()
		for _, p := range own {
			p.UpKbit = 20_000
		}
		for _, p := range sibling {
			p.UpKbit = c.upKbit
		}
		helped, pushed := 0, 0
		r.onSend = func(to *peer.Peer, m wire.Message) {
			if m, ok := m.(*wire.Manifest); ok && m.Audience == wire.SiblingMembers {
				helped++
			} else if ok && to == own[0] {
				pushed++
			}
		}
		for stripe := range 3 {
			m := b.manifest(stripe, 1)
			m.Redirects, m.Shreds = maxBoundRedirects, 0xffff
			r.hear(sibling[0], m)
			r.hear(sibling[0], b.shreds(stripe)...)
		}
		if r.run(2 * time.Second); (helped > 0) != c.helps || pushed != 3 {
			t.Errorf("%s: the sibling, which never acks, was handed %d stripes, and a member got %d of 3", name, helped, pushed)
		}
	}
}

func TestAHelperPushesAStripeToTheSiblingsReachableMembersOnce(t *testing.T) {
	r, _, sibling := halves()
	sibling[1].Reachable = false
	b, got := newSample(0, 1_500_000, 3), []ident.ID(nil)
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m.Type() == wire.TypeManifest {
			got = append(got, to.ID)
		}
	}
	m := b.manifest(0, 1)
	m.Audience, m.Shreds = wire.SiblingMembers, 0xffff
	for range 2 {
		r.hear(sibling[0], m)
		r.hear(sibling[0], b.shreds(0)...)
		r.run(200 * time.Millisecond)
	}
	slices.SortFunc(got, ident.ID.Compare)
	if !slices.EqualFunc(got, sibling[2:], func(id ident.ID, p *peer.Peer) bool { return id == p.ID }) {
		t.Errorf("it pushed to %d peers, and the sibling has %d other reachable members", len(got), len(sibling)-2)
	}
}
