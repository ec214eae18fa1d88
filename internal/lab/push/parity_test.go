package push

import (
	"testing"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/bulk/striped"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// apart returns a trial with real arithmetic, whose headers sign their parity apart.
func apart(t *testing.T) *faults.Trial {
	t.Helper()
	trial := trial(t, 16, false, "blocks.size=1100000", "header_version=3", "duration=6s", "drain=6s")
	trial.Options.Real = true
	return trial
}

// coder is the type of spread.Parts.Parity.
type coder = func(h *block.Header, coded *shred.Coded, first, end int, done func(*shred.Parity))

func replaceParity(trial *faults.Trial, replace func(p spread.Parts) coder) {
	trial.Options.Configure = func(_ int, config *core.Config) {
		config.Strategy = func(p spread.Parts) spread.Strategy {
			p.Parity = replace(p)
			return striped.New(p)
		}
	}
}

func otherBytes(h *block.Header) *shred.Coded { return shred.Cut(make([]byte, h.Size), int(h.Beta)) }

// wantCounts fails unless each counter is above zero just if it is said to be.
func wantCounts(t *testing.T, o *faults.Outcome, want map[string]bool) {
	t.Helper()
	for name, count := range o.Counters {
		if counted, named := want[name]; named && counted == (count > 0) {
			delete(want, name)
		} else if named {
			t.Errorf("%s is %d", name, count)
		}
	}
	for name, counted := range want {
		if counted {
			t.Errorf("%s is 0", name)
		}
	}
}

func TestParityThatIsSignedApartRebuildsBlocks(t *testing.T) {
	t.Parallel()
	trial := apart(t)
	trial.Alter(func(_ int, _ *peer.Peer, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Manifest:
			if !m.Proof.Header.ParityApart() {
				t.Error("a header has waited for its parity")
			}
		case *wire.Shred:
			if m.Index == 7 { // which nobody can then pull either, but from a node that has rebuilt it
				return nil
			}
		case *wire.Chunk:
			if m.Index == 7 {
				return nil
			}
		}
		return m
	})
	wantCounts(t, runClean(t, trial), map[string]bool{"drop_bad_encoding": false, "drop_bad_manifest": false, "drop_forged_proof": false})
}

func TestABlockIsWholeWithoutItsParity(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		parity func(p spread.Parts) coder
		want   map[string]bool
	}{
		"the signer hangs": {func(spread.Parts) coder {
			return func(*block.Header, *shred.Coded, int, int, func(*shred.Parity)) {}
		}, nil},
		"it is false": {func(p spread.Parts) coder {
			return func(h *block.Header, _ *shred.Coded, first, end int, done func(*shred.Parity)) {
				p.Parity(h, otherBytes(h), first, end, done)
			}
		}, map[string]bool{"drop_bad_encoding": true, "drop_forged_shred": false, "drop_bad_manifest": false}},
		"some nodes get the proofs of other parity": {twoFaced, map[string]bool{"drop_other_parity": true, "drop_forged_shred": false, "drop_bad_manifest": false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := apart(t)
			replaceParity(trial, c.parity)
			wantCounts(t, runClean(t, trial), c.want)
		})
	}
}

// twoFaced signs false parity too, and sends its proofs to every other node ahead of the true stripes.
func twoFaced(p spread.Parts) coder {
	return func(h *block.Header, coded *shred.Coded, first, end int, done func(*shred.Parity)) {
		p.Parity(h, otherBytes(h), first, end, func(other *shred.Parity) {
			var proofs []wire.Message
			for stripe := first; stripe < min(end, first+20); stripe++ {
				proofs = append(proofs, &wire.Manifest{Depth: wire.Leaf, Proof: assembly.Cut(h, h.Ref(), other, stripe).Proof})
			}
			for i, to := range p.Table.Within(ident.Subtree{}) {
				if i%2 == 0 {
					p.Uplink.Queue(uplink.Run{To: to, Class: wire.Control, Messages: proofs})
				}
			}
			p.Parity(h, coded, first, end, done)
		})
	}
}

func TestARelayThatChangesParityOrItsSignatureIsFoundOutAndFalseMidstatesSpoilNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(p *wire.Proof)
		caught bool
	}{
		"signature": {func(p *wire.Proof) {
			if p.Parity != nil {
				p.Parity = new(*p.Parity)
				p.Parity.Sig[40]++
			}
		}, true},
		"digest": {func(p *wire.Proof) {
			if p.Parity != nil {
				p.Digests = append([]block.Digest{{1}}, p.Digests[1:]...)
			}
		}, true},
		"midstate": {func(p *wire.Proof) { p.Midstate = block.Midstate{1} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := apart(t)
			hostile := turn(trial, scenario.Corrupt, 3)
			trial.Options.Unfiltered = true
			trial.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
				manifest, ok := m.(*wire.Manifest)
				if !ok || !hostile[node] {
					return m
				}
				manifest = new(*manifest)
				manifest.Proof = new(*manifest.Proof)
				c.change(manifest.Proof)
				return manifest
			})
			wantCounts(t, runClean(t, trial), map[string]bool{"drop_bad_manifest": c.caught, "drop_bad_encoding": false, "drop_invalid_block": false})
		})
	}
}
