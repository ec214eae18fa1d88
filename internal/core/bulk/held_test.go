package bulk

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/hints"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// judgedPush is the owner and the strategy of a Mover to which one block is pushed.
type judgedPush struct {
	Owner
	spread.Strategy
	mover   *Mover
	from    peer.Peer
	ref     block.Ref
	verdict spread.Verdict // the owner's
	told    spread.Verdict // to the strategy, last
	shreds  []byte         // the first byte of each that the strategy got
}

func (p *judgedPush) Screen(*peer.Peer, wire.Message) bool          { return true }
func (p *judgedPush) Admit(*block.Header) spread.Verdict            { return p.verdict }
func (p *judgedPush) Awaited(block.Ref) (*Transfer, *latency.Trace) { return nil, nil }

func (p *judgedPush) Handle(_ *peer.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Manifest:
		p.told = p.mover.Admit(&m.Proof.Header)
	case *wire.Shred:
		p.shreds = append(p.shreds, m.Data[0])
	}
}

// pendingPush pushes a manifest and some shreds, which share their memory as a parser's do.
func pendingPush(shreds int) *judgedPush {
	manifest := &wire.Manifest{Proof: new(wire.Proof)}
	p := &judgedPush{verdict: spread.Pending, ref: manifest.Proof.Header.Ref()}
	e := env.New([32]byte{}, 0, time.Unix(0, 0), slog.New(slog.DiscardHandler), nil)
	p.mover = &Mover{hints: new(hints.Store), env: e, owner: p, strategy: p, meter: latency.NewMeter(e)}
	p.mover.held = heldPushes{env: e, handle: p.mover.push, byRef: map[block.Ref]*heldPush{}}
	p.mover.handle(&p.from, manifest, 0)
	shred := &wire.Shred{Block: p.ref, Data: []byte{0}}
	for range shreds {
		p.mover.handle(&p.from, shred, 0)
		shred.Data[0]++
	}
	return p
}

func (p *judgedPush) runUntil(now env.Time) {
	p.mover.env.SetClock(now, time.Unix(0, 0).Add(now))
	p.mover.env.FireTimers()
}

func TestAPushWaitsForItsVerdict(t *testing.T) {
	p := pendingPush(3)
	if p.runUntil(MaxHold / 2); p.told != spread.Pending || len(p.shreds) > 0 {
		t.Fatalf("before the verdict the strategy was told %v, and got %v", p.told, p.shreds)
	}
	p.verdict = spread.Wanted
	p.mover.Judged(p.ref)
	if p.runUntil(MaxHold / 2); p.told != spread.Wanted || !slices.Equal(p.shreds, []byte{0, 1, 2}) {
		t.Fatalf("after the verdict the strategy was told %v, and got %v", p.told, p.shreds)
	}
}

func TestAPushIsHeldOnlySoLongAndSoLarge(t *testing.T) {
	slow, large := pendingPush(3), pendingPush(maxHeld)
	slow.runUntil(MaxHold)
	for _, p := range []*judgedPush{slow, large} {
		if held := p.mover.held; p.told != spread.Refused || held.count > 0 || len(held.byRef) > 0 {
			t.Errorf("the strategy was told %v, and %d messages are held", p.told, held.count)
		}
	}
}

func (*judgedPush) Queued(*peer.Peer, block.Ref, time.Duration) {}
