package cometbft_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

const initialHeight = 1000

// alone runs a chain's only validator. It waits 2 s before each height.
func alone(t *testing.T) *cometbft.Node {
	e := embed(t, 1, 1)
	e.nodes[0].Comet.Consensus.TimeoutCommit = 2 * time.Second
	e.editGenesis(func(g *types.GenesisDoc) { g.InitialHeight = initialHeight })
	return e.run()
}

func TestAPrecommitFromBeforeTheFirstHeightIsIgnored(t *testing.T) {
	node := alone(t)
	vote := &types.Vote{Type: typespb.PrecommitType, Height: initialHeight - 1, ValidatorAddress: nodetest.Random(20), Signature: nodetest.Random(64)}
	must(t, cometbft.Take(node, t.Context(), &consensus.VoteMessage{Vote: vote}, "stranger"))
	nodetest.Until(t, "the first block is committed", func() bool {
		select {
		case <-node.Done():
			t.Fatal("the node has ended")
		default:
		}
		return node.Comet().BlockStore().Height() >= initialHeight
	})
}

func TestAPeerThatIsDialedOverTCPIsNotAdmitted(t *testing.T) {
	sw := alone(t).Comet().Switch()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	key, info := ed25519.GenPrivKey(), sw.NodeInfo().(p2p.DefaultNodeInfo)
	info.DefaultNodeID = p2p.PubKeyToID(key.PubKey())
	go func() { // a failure here fails the dial in another way
		c, err := l.Accept()
		if err != nil {
			return
		}
		defer c.Close()
		if secret, err := conn.MakeSecretConnection(c, key); err == nil {
			_, _ = protoio.NewDelimitedWriter(secret).WriteMsg(info.ToProto())
		}
		<-t.Context().Done()
	}()
	err = sw.DialPeerWithAddress(p2p.NewNetAddress(info.ID(), l.Addr()))
	if rejected, _ := errors.AsType[p2p.ErrRejected](err); !rejected.IsFiltered() || sw.Peers().Size() > 0 {
		t.Errorf("the dial gave %v, and left %d peers", err, sw.Peers().Size())
	}
}
