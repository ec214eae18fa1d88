package assembly

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Where the parity is signed apart, its producer can sign any number of false ones. Each stripe keeps the first proof that it gets.
// What is rebuilt from them must still fit the header, and if it does not, only data shreds count from then on.
// So false parity costs time alone. It must not cost an honest relay its name, which may have another proof than this node.

// maxParityRoots is how many verified roots are remembered. A producer signs one or two.
const maxParityRoots = 4

type parityRoot struct {
	signature wire.ParitySig
	root      block.Digest
}

// Vouched reports whether a proof that shred.Check passed may go to AddProof. If it has a ParitySig, that must be the producer's.
// Once its stripe has a proof it is not verified, since it would not be used.
func (a *Assembly) Vouched(arithmetic suite.Suite, from *peer.Peer, p *wire.Proof) bool {
	if p.Parity == nil {
		return true
	}
	s := a.Open(int(p.Stripe))
	if s.Proof == nil && !a.verify(arithmetic, p) {
		return false
	}
	if s.Proof == nil || slices.Equal(s.Proof.Digests, p.Digests) {
		s.prover = from
	} else if s.prover == from {
		s.prover = nil
	}
	return true
}

func (a *Assembly) verify(arithmetic suite.Suite, p *wire.Proof) bool {
	root, _ := shred.ParityRoot(p)
	claim := parityRoot{*p.Parity, root}
	if slices.Contains(a.parityRoots, claim) {
		return true
	}
	if !arithmetic.Verify([]suite.Signed{{Key: a.Header.Producer, Message: shred.SignedParity(a.Header, p.Parity, root), Sig: p.Parity.Sig}})[0] {
		return false
	}
	a.parityRoots = env.AppendLatest(a.parityRoots, maxParityRoots, claim)
	return true
}

// misfit takes a shred that does not fit its stripe's proof.
func (a *Assembly) misfit(from *peer.Peer, s *Stripe) {
	if s.Proof.Parity != nil && s.prover != from {
		a.config.Env.Count("drop_other_parity")
		return
	}
	a.convict(from)
}
