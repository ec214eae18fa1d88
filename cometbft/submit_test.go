package cometbft

import (
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAProposalIsPublishedAboveACheckpoint(t *testing.T) {
	t.Parallel()
	m := nodetest.Rebuilt(t)
	nodetest.Must(t, submitProposal(nodetest.Context(t), m.Node, larkcast.Draft{Body: []byte("a proposal")}))
	_, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 3})
	nodetest.Must(t, err)
}

func TestProposal_WaitsForNoSilentTrustedNode(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 6)
		net.Network.Confirmations = 2
		net.Trust(net.Members[1:]...)
		net.Members[0].Config.NoTrustedConfirmations = true // as Start sets it
		m := net.StartAll()[0]
		m.MustPublish([]byte("one"))
		nodetest.Must(t, net.Members[4].Close())
		nodetest.Must(t, net.Members[5].Close())
		m.LoseBlocks()
		nodetest.Must(t, submitProposal(nodetest.Context(t), m.Node, larkcast.Draft{Body: []byte("a proposal")}))
	})
}
