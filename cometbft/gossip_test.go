package cometbft_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cosmos/gogoproto/proto"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// gossiper is a peer of node 0 for which the test speaks.
type gossiper struct {
	*chain
	key      larkcast.Key
	channels *conn.MConnection
	got      chan string // each transaction, after the field of a post if it has that
}

func (c *chain) gossiper(node *larkcast.Node) *gossiper {
	var stream larkcast.PeerConn
	nodetest.Until(c.t, "the node takes peers", func() bool {
		var err error
		stream, err = node.Dial(c.ctx, c.nodes[0].Key, cometbft.PeerService)
		return err == nil
	})
	g := &gossiper{chain: c, key: node.Key(), got: make(chan string, 100)}
	channels := []*conn.ChannelDescriptor{{ID: mempool.MempoolChannel, Priority: 1}, {ID: blocksync.BlocksyncChannel, Priority: 1}}
	g.channels = conn.NewMConnection(stream, channels, func(channel byte, data []byte) {
		if m := new(mempoolpb.Message); channel == mempool.MempoolChannel && m.Unmarshal(data) == nil {
			rest := bytes.TrimPrefix(data, []byte(cometbft.PostField))
			g.got <- string(data[:len(data)-len(rest)]) + string(m.GetTxs().Txs[0])
		}
	}, nil)
	g.channels.SetLogger(log.NewNopLogger())
	must(c.t, g.channels.Start())
	c.t.Cleanup(func() { _ = g.channels.Stop() }) // it may have stopped itself
	return g
}

func (g *gossiper) write(channel byte, prefix string, m p2p.Wrapper) {
	data, err := proto.Marshal(m.Wrap())
	must(g.t, err)
	g.channels.Send(channel, append([]byte(prefix), data...))
}

func (g *gossiper) send(prefix, tx string) {
	g.write(mempool.MempoolChannel, prefix, &mempoolpb.Txs{Txs: [][]byte{[]byte(tx)}})
}

// tell returns once the node knows the peer's height.
func (g *gossiper) tell(node *cometbft.Node, height int64) {
	g.write(blocksync.BlocksyncChannel, "", &blocksyncpb.StatusResponse{Height: height})
	nodetest.Until(g.t, "the node knows the height", func() bool {
		return slices.ContainsFunc(node.Comet().Switch().Peers().List(), func(p p2p.Peer) bool {
			return p.RemoteAddr() == larkcast.PeerAddr(g.key) && p.(mempool.PeerState).GetHeight() == height
		})
	})
}

func (g *gossiper) expect(txs ...string) {
	g.t.Helper()
	for _, want := range txs {
		nodetest.Until(g.t, "the peer gets "+want, func() bool { return len(g.got) > 0 })
		if got := <-g.got; got != want {
			g.t.Fatalf("the peer got %q, want %q", got, want)
		}
	}
}

func TestAFailedTransactionCanBeSentAgainThroughAPeerThatLags(t *testing.T) {
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.nodes[0].Comet.Storage.DiscardABCIResponses = true
	c.start(0)
	c.await(0, 1, nil)
	lagging := c.plain(1)
	c.submit(0, "validator/nobody=1")
	nodetest.Until(t, "it is committed", func() bool { return len(c.committed(0)) > 0 })
	must(t, c.nodes.Stop())
	c.start(0)
	c.await(0, 1, nil)
	peer := c.gossiper(lagging)
	peer.send("", "validator/nobody=1")
	peer.send("", "last=2")
	c.awaitValue(0, "last", "2")
	if got := strings.Join(c.committed(0), " "); got != "validator/nobody validator/nobody last" {
		t.Errorf("the chain has %v", got)
	}
}

func TestPeersAreToldWhichTransactionsCameByTheTopic(t *testing.T) {
	e, node, _ := oneOfFour(t)
	from, to := e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2))
	to.tell(node, 1)
	_, err := cometbft.JudgeTransactions(node, e.ctx, []larkcast.Message{{Data: []byte("posted")}})
	must(t, err)
	must(t, node.Comet().Mempool().CheckTx([]byte("own"), nil, mempool.TxInfo{}))
	from.send(cometbft.PostField, "relayed")
	from.send("", "plain")
	to.expect(cometbft.PostField+"posted", "own", cometbft.PostField+"relayed", "plain")
}

func TestANodeThatLagsOffersItsMempoolToAFurtherPeerOnlyOnceItIsLevel(t *testing.T) {
	e, node, _ := oneOfFour(t)
	submit := func(tx string) { must(t, node.Comet().Mempool().CheckTx([]byte(tx), nil, mempool.TxInfo{})) }
	submit("early")
	first := e.gossiper(e.startPlain(1))
	first.tell(node, 100)
	first.expect("early")

	further := e.gossiper(e.startPlain(2))
	further.tell(node, 100)
	submit("late")
	further.expect("late")
	further.tell(node, 0)
	further.expect("early", "late")

	level := e.gossiper(e.startPlain(3))
	level.tell(node, 0)
	level.expect("early", "late")
}

func TestWhatANodeThatLagsOffersToItsNextPeer(t *testing.T) {
	for name, want := range map[string]string{
		"after a private one": "early", "after the loss of all": "late", "that lags too": "late", "after a sudden pause": "late", "one block ahead": "late",
	} {
		t.Run(name, func(t *testing.T) {
			e, node, _ := oneOfFour(t, func(e *embedded) {
				if name == "after a private one" {
					e.config.Larkcast.PrivatePeers = []larkcast.Key{e.nodes[1].Key}
				}
			})
			must(t, node.Comet().Mempool().CheckTx([]byte("early"), nil, mempool.TxInfo{}))
			first, height := e.gossiper(e.startPlain(1)), int64(100)
			first.tell(node, height)
			first.expect("early")
			switch name {
			case "after the loss of all":
				time.Sleep(cometbft.StatusPause)
				first.tell(node, height+1)
				fallthrough
			case "after a sudden pause":
				must(t, first.channels.Stop())
				nodetest.Until(t, "the peer is gone", func() bool { return node.Comet().Switch().Peers().Size() == 0 })
			case "that lags too":
				for _, n := range e.nodes[1:] {
					node.SawVote(larkcast.Key(n.Validator.PubKey.Bytes()), height)
				}
				fallthrough
			case "one block ahead":
				height = 1
			}
			next := e.gossiper(e.startPlain(2))
			next.tell(node, height)
			must(t, node.Comet().Mempool().CheckTx([]byte("late"), nil, mempool.TxInfo{}))
			next.expect(want)
		})
	}
}

// It may never be level, so what a cut can have swallowed must not wait for that.
func TestANodeThatLaggedBeforeACutOffersItsLastTransactionsAsPosts(t *testing.T) {
	peerAfterACut(t).expect(cometbft.PostField+"sent", "unsent")
}

// Such a peer skips the mark, and the node cannot tell it from one that heeds it.
func TestANodeThatLaggedBeforeACutRepeatsNothingThroughAnEarlierRelease(t *testing.T) {
	knownbug.Expect(t, "the peer got")
	peerAfterACut(t).expect("unsent")
}

// peerAfterACut returns the next peer of a node that lags, has given "sent" to a peer that it then lost, and has since taken "unsent".
func peerAfterACut(t *testing.T) *gossiper {
	e, node, _ := oneOfFour(t)
	submit := func(tx string) { must(t, node.Comet().Mempool().CheckTx([]byte(tx), nil, mempool.TxInfo{})) }
	for _, n := range e.nodes[1:] {
		node.SawVote(larkcast.Key(n.Validator.PubKey.Bytes()), 100)
	}
	first := e.gossiper(e.startPlain(1))
	first.tell(node, 100)
	submit("sent")
	first.expect("sent")
	must(t, first.channels.Stop())
	nodetest.Until(t, "the peer is gone", func() bool { return node.Carriers() == 0 })
	submit("unsent")
	next := e.gossiper(e.startPlain(2))
	next.tell(node, 100)
	return next
}

func TestAServerOfStateSyncCountsAsAWayToTheChain(t *testing.T) {
	e := embed(t, 1, 3)
	node := e.run()
	nodetest.Until(t, "there is a state, which spares the sync", func() bool { return node.Comet().BlockStore().Height() > 1 })
	must(t, node.Close())
	s := e.config.Comet.StateSync
	s.Enable, s.TrustHeight, s.TrustHash = true, 1, strings.Repeat("00", 32)
	s.RPCServers = []string{e.nodes[1].Key.String(), e.nodes[2].Key.String()}
	node = e.run()
	if e.gossiper(e.startPlain(1)).tell(node, 1_000_000); node.Carriers() != 1 {
		t.Error("it counts as a private peer")
	}
}

// The peer has been silent since before the transaction came, as in a cut.
func TestANodeThatWasLevelOffersWhatItTookInACutBeforeItHasCaughtUp(t *testing.T) {
	knownbug.Expect(t, "was withheld")
	e, node, _ := oneOfFour(t)
	lost := e.gossiper(e.startPlain(1))
	lost.tell(node, 0)
	nodetest.Until(t, "the peer is heard", func() bool { return node.Carriers() == 1 })
	time.Sleep(2 * cometbft.StatusPause)
	must(t, node.Comet().Mempool().CheckTx([]byte("accepted"), nil, mempool.TxInfo{}))
	must(t, lost.channels.Stop())
	nodetest.Until(t, "the peer is gone", func() bool { return node.Carriers() == 0 })
	e.gossiper(e.startPlain(2)).expectFromFarAhead(node, "accepted")
}

func TestANodeThatLagsOffersWhatOnlyAPeerThatLagsHasHad(t *testing.T) {
	knownbug.Expect(t, "was withheld")
	e, node, _ := oneOfFour(t)
	for _, n := range e.nodes[1:] {
		node.SawVote(larkcast.Key(n.Validator.PubKey.Bytes()), 100)
	}
	lagging := e.gossiper(e.startPlain(1))
	lagging.tell(node, 1)
	must(t, node.Comet().Mempool().CheckTx([]byte("accepted"), nil, mempool.TxInfo{}))
	lagging.expect("accepted")
	e.gossiper(e.startPlain(2)).expectFromFarAhead(node, "accepted")
}

// expectFromFarAhead tells a height far above the node's, and wants a transaction, as a post or not, before a later one.
func (g *gossiper) expectFromFarAhead(node *cometbft.Node, tx string) {
	g.t.Helper()
	g.tell(node, 100)
	must(g.t, node.Comet().Mempool().CheckTx([]byte("late"), nil, mempool.TxInfo{}))
	nodetest.Until(g.t, "the peer gets a transaction", func() bool { return len(g.got) > 0 })
	if got := strings.TrimPrefix(<-g.got, cometbft.PostField); got != tx {
		g.t.Fatalf("%q was withheld, and %q passed it", tx, got)
	}
}
