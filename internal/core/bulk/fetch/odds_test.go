package fetch

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAHolderThatIsSilentSinceItFailedIsNotCountedOnWhileOthersDeliver(t *testing.T) {
	const now = time.Hour
	f := New(Config{Env: env.New([32]byte{}, now, time.Time{}, slog.New(slog.DiscardHandler), nil)})
	block := &Target{added: now - 5*time.Second, began: now - 5*time.Second, progress: now, answered: now}
	holder := &claim{source: &source{peer: &peer.Peer{Heard: now - 3*time.Second}, delivered: now - 3*time.Second}, struck: now - time.Second}
	if odds := f.odds(block, holder); odds != leastOdds {
		t.Errorf("its odds are %v", odds)
	}
	holder.peer.Heard = now
	if odds := f.odds(block, holder); odds != 1 {
		t.Errorf("once it is heard again, its odds are %v", odds)
	}
}

func TestStrayPushedShredsDoNotVouchForHoldersThatHaveGoneSilent(t *testing.T) {
	const now = time.Hour
	f := New(Config{Env: env.New([32]byte{}, now, time.Time{}, slog.New(slog.DiscardHandler), nil)})
	block := &Target{added: now - 5*time.Second, began: now - 5*time.Second, progress: now}
	holder := &claim{source: &source{peer: &peer.Peer{Heard: now - 3*time.Second}, delivered: now - 3*time.Second}}
	if odds := f.odds(block, holder); odds != leastOdds {
		t.Errorf("its odds are %v, though no request has been answered for seconds", odds)
	}
}

// Such a request would hide the other gaps of its block for a round trip.
func TestARequestIsNotCountedOnForShredsThatALateAnswerHasBrought(t *testing.T) {
	f := New(Config{Env: env.New([32]byte{}, time.Hour, time.Time{}, slog.New(slog.DiscardHandler), nil), Suite: suite.Real()})
	coded := shred.Encode(make([]byte, 100_000), 3)
	b := &Target{Header: &block.Header{Size: 100_000, Beta: 3, Root: coded.Root()}}
	f.Add(b)
	f.begin(b)
	holder := &claim{source: f.source(new(peer.Peer)), whole: true}
	worth := b.pick(holder, 1, f.Env)
	b.requests = []*request{{parts: holder.draft, worth: worth, odds: 1}}
	stripe := int(holder.draft[0].Stripe)
	b.parts.AddProof(coded.Prove(b.Header, stripe))
	first := stripe * b.parts.Layout.StripeLen
	b.parts.Add(holder.peer, first, coded.Shreds[first])
	if pending := b.pending(); pending != worth-1 {
		t.Errorf("%d shreds of %d are pending", pending, worth)
	}
}

func TestHoldersThatSendALiveBlockElsewhereTakeNoTimeOfTheDownlink(t *testing.T) {
	for why, freed := range map[wire.Refusal]time.Duration{wire.Elsewhere: time.Millisecond, wire.Absent: time.Millisecond, wire.Busy: 0} {
		f := New(Config{Env: env.New([32]byte{}, time.Hour, time.Time{}, slog.New(slog.DiscardHandler), nil)})
		holder := &claim{source: f.source(new(peer.Peer)), whole: true}
		if f.refusedBy(&request{target: new(Target), claim: holder, live: true, took: time.Millisecond}, why); f.link.refused != freed {
			t.Errorf("refusal %d freed %v", why, f.link.refused)
		}
	}
}
