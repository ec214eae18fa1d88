package sim

import (
	"crypto/ed25519"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// owner returns the producer whose key signs this node's blocks.
func (h *host) owner() *plan.Node { return &h.world.plan.Nodes[h.world.plan.Owner(h.index)] }

// giveKey lets the node sign with its owner's key, and has each of its signatures recorded.
func (h *host) giveKey(config *core.Config) {
	if h.owner().Producer {
		config.Signers = []signer.Signer{signer.Of(h.owner().Private)}
		config.Suite = watchedSuite{config.Suite, h}
	}
}

// watchedSuite records the headers that a node signs.
type watchedSuite struct {
	suite.Suite
	host *host
}

func (s watchedSuite) Sign(key ed25519.PrivateKey, message []byte) block.Signature {
	const hashAt = 16 + 32 + 32 + 8 + 32 // after the domain, the network, the producer, the number and the predecessor
	slot, err := block.ParseSigned(message)
	if err == nil {
		s.host.recorder.Signed(s.host.clock(), record.Block{Producer: ident.KeyOf(key), Seq: slot.Seq, Hash: ident.Hash(message[hashAt:])})
	}
	return s.Suite.Sign(key, message)
}

// noteReceipt records a message that is leaving, if it is a receipt of the node's own.
func (h *host) noteReceipt(_ *peer.Peer, m wire.Message) wire.Message {
	receipt, ok := m.(*wire.Receipt)
	if word, signed := m.(*wire.Word); signed { // another kind's payload would not name the node's key there
		receipt = new(wire.Receipt)
		ok = wire.Unmarshal(word.Payload, receipt) == nil
	}
	if ok && receipt.Replica == h.world.plan.Nodes[h.index].Key {
		h.process.reportEarly(receipt.Block)
		h.recorder.GaveReceipt(h.clock(), receipt.Block)
	}
	return m
}
