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
