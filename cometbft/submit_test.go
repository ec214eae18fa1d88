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
		for _, m := range net.Members[1:] {
			net.Network.Trusted = append(net.Network.Trusted, m.Trusted())
		}
		net.Network.Confirmations = 2
		net.Write()
		m := net.StartAll()[0]
		m.MustPublish([]byte("one"))
		for _, stopped := range []*nodetest.Member{net.Members[4], net.Members[5], m} {
			nodetest.Must(t, stopped.Close())
		}
		m.LoseBlocks()
		ctx := nodetest.Context(t)
		nodetest.Must(t, m.Start().WaitReady(ctx))
		nodetest.Must(t, submitProposal(ctx, m.Node, larkcast.Draft{Body: []byte("a proposal")}))
	})
}
