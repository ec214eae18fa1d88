package striped

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// listedSample is a block of which all but the first tenth is listed.
type listedSample struct {
	sample
	list *listing.Coded
}

func newListedSample() listedSample {
	s, key := newSample(0, 300_000, 3), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	s.Producer = ident.KeyOf(key)
	list := listing.Encode(s.Layout(), s.Hash, []listing.Span{{Offset: 30_000, Length: 270_000}})
	list.Outline.Sig = suite.Real().Sign(key, listing.Signed(&list.Outline, s.Header))
	return listedSample{s, list}
}

// handoff returns the stripe at some place in the push, as it is handed over with an outline.
func (s listedSample) handoff(index int, o *wire.Outline) []wire.Message {
	number := s.Layout().DataStripes() + index
	m := s.manifest(number, 0)
	m.Outline, m.Redirects, m.Shreds = o, maxBoundRedirects, 1<<s.Layout().StripeLen-1
	return append([]wire.Message{m}, s.shreds(number)...)
}

// newListRig returns a rig, and the stripes that each peer is sent.
func newListRig(peers int) (*rig, map[*peer.Peer][]*wire.Manifest) {
	r, sent := newRig(peers, 0), map[*peer.Peer][]*wire.Manifest{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			sent[to] = append(sent[to], m)
		}
	}
	return r, sent
}

func TestEachMemberIsPushedWhatItNeedsOnce(t *testing.T) {
	r, sent := newListRig(3)
	s, silent, warm, sender := newListedSample(), r.Contacts[0], r.Contacts[1], r.Contacts[2]
	r.hear(warm, &wire.Need{Holds: wire.HoldsAll})
	r.hear(sender, s.handoff(0, &s.list.Outline)...)
	r.hear(sender, s.handoff(40, &s.list.Outline)...)
	if r.run(100 * time.Millisecond); len(sent[silent]) != 2 || len(sent[warm]) != 1 {
		t.Fatalf("they get %d and %d stripes", len(sent[silent]), len(sent[warm]))
	}
	for _, shreds := range []uint16{200, 1, 65535} {
		r.hear(warm, &wire.Need{Block: s.Ref(), Shreds: shreds, Holds: wire.HoldsAll})
	}
	if r.run(100 * time.Millisecond); len(sent[warm]) != 2 {
		t.Errorf("a member that needs more has got %d stripes", len(sent[warm]))
	}
}

func TestASenderThatStripsTheOutlineCannotStopARelay(t *testing.T) {
	r, sent := newListRig(3)
	s := newListedSample()
	r.hear(r.Contacts[0], s.handoff(40, nil)...)
	r.hear(r.Contacts[1], s.handoff(41, &s.list.Outline)...)
	if r.run(100 * time.Millisecond); len(sent[r.Contacts[2]]) != 2 {
		t.Errorf("the member has got %d stripes", len(sent[r.Contacts[2]]))
	}
}

func TestAnAlteredOutlineCostsItsSenderAndGoesNoFurther(t *testing.T) {
	r, sent := newListRig(2)
	s, liar := newListedSample(), r.Contacts[0]
	s.list.Outline.Least--
	r.hear(liar, s.handoff(0, &s.list.Outline)...)
	score := liar.OwnScore(r.Env.Now())
	if r.run(100 * time.Millisecond); score != 0 || sent[r.Contacts[1]][0].Outline != nil {
		t.Errorf("its score is %v, or the outline was passed on", score)
	}
}

func TestAWitnessOfAListedBlockAccusesNobodyOverDataStripes(t *testing.T) {
	r, _ := newListRig(2)
	s := newListedSample()
	r.hear(r.Contacts[0], s.handoff(1, &s.list.Outline)...)
	data, seen := s.Layout().DataStripes(), r.flights[s.Ref()].testimony().Stripes
	if !has(seen, 0) || !has(seen, data-1) || has(seen, data) || !has(seen, data+1) {
		t.Errorf("it reports %08b", seen)
	}
}

func TestAWitnessOnOneSiteAccusesNobodyOverStripesThatItsDoneWithdrew(t *testing.T) {
	for wait, accuses := range map[time.Duration]bool{0: false, 2 * time.Second: true} {
		r, _ := newListRig(2)
		s := newListedSample()
		r.hear(r.Contacts[0], s.handoff(1, &s.list.Outline)...)
		r.run(wait)
		r.SayDone(s.Ref())
		if has(r.flights[s.Ref()].testimony().Stripes, s.Layout().DataStripes()) == accuses {
			t.Errorf("done after %v, it should accuse: %v", wait, accuses)
		}
	}
}

func TestALateNeedDrawsNothingFromAFlightThatHasShedItsShreds(t *testing.T) {
	r, sent := newListRig(2)
	s, member := newListedSample(), r.Contacts[0]
	r.hear(member, &wire.Need{Holds: wire.HoldsAll})
	r.hear(r.Contacts[1], s.handoff(40, &s.list.Outline)...)
	r.shed(r.flights[s.Ref()])
	r.hear(member, &wire.Need{Block: s.Ref(), Shreds: 260})
	if r.run(100 * time.Millisecond); len(sent[member]) > 0 {
		t.Errorf("it is sent %v", sent[member])
	}
}

func TestSheddingEndsWhatAFlightHadPutOff(t *testing.T) {
	for name, putOff := range map[string]func(*rig, *peer.Peer){
		"the copy for a private peer": func(r *rig, p *peer.Peer) { r.Guarded, r.Contacts = []*peer.Peer{p}, r.Contacts[1:] },
		"the push to a slow member": func(r *rig, p *peer.Peer) {
			p.DownKbit = 5000
			r.hear(p, &wire.Done{Advice: wire.Advice{PushPercent: 150}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, sent := newListRig(2)
			s, waiting, sender := newListedSample(), r.Contacts[0], r.Contacts[1]
			putOff(r, waiting)
			r.hear(sender, s.handoff(40, &s.list.Outline)...)
			f := r.flights[s.Ref()]
			r.shed(f)
			if r.run(900 * time.Millisecond); len(sent[waiting]) > 0 || f.promised != 0 {
				t.Fatalf("it is sent %d stripes, and %d bytes stay promised", len(sent[waiting]), f.promised)
			}
			r.hear(sender, s.handoff(41, &s.list.Outline)...)
			if r.run(time.Second); len(sent[waiting]) != 1 {
				t.Errorf("of one later stripe it is sent %d", len(sent[waiting]))
			}
		})
	}
}

// The relay needs a tenth of the block, so each stripe of its top-up is worth several to a member that needs it all.
func TestANeedAfterATopUpReachesNoFurtherThanTheBlock(t *testing.T) {
	r, sent := newListRig(2)
	s, member := newListedSample(), r.Contacts[0]
	r.hear(member, &wire.Done{Advice: wire.Advice{PushPercent: 100 * barePush, BurstKB: 1500, Holds: wire.HoldsNone}})
	r.hear(r.Contacts[1], s.handoff(0, &s.list.Outline)...)
	f := r.flights[s.Ref()]
	f.asked = int(s.list.Outline.Least)
	f.topUp(s.Layout().DataStripes())
	r.hear(member, &wire.Need{Block: s.Ref(), Shreds: 65535})
	r.hear(r.Contacts[1], s.handoff(1, &s.list.Outline)...)
	if r.run(100 * time.Millisecond); len(sent[member]) != 2 {
		t.Errorf("the member has got %d stripes", len(sent[member]))
	}
}
