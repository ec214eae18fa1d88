package cometbft_test

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cosmos/gogoproto/proto"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// gossiper is a peer of node 0 for which the test speaks.
type gossiper struct {
	*chain
	key      larkcast.Key
	channels *conn.MConnection
	got      chan string // each transaction, after its stamp and the field of a post if it has them
	answers  chan string // the node's StatusResponses
	started  time.Time   // when its clock read zero. If that is unset, it tells none.
	telling  sync.Mutex
	status   func()       // answers a request for its height, once it has told one
	base     atomic.Int64 // the height of its first block
}

func (c *chain) gossiper(node *larkcast.Node) *gossiper {
	var stream larkcast.PeerConn
	nodetest.Until(c.t, "the node takes peers", func() bool {
		var err error
		stream, err = node.Dial(c.ctx, c.nodes[0].Key, cometbft.PeerService)
		return err == nil
	})
	g := &gossiper{chain: c, key: node.Key(), got: make(chan string, 100), answers: make(chan string, 100)}
	channels := []*conn.ChannelDescriptor{{ID: mempool.MempoolChannel, Priority: 1}, {ID: blocksync.BlocksyncChannel, Priority: 1}}
	g.channels = conn.NewMConnection(stream, channels, func(channel byte, data []byte) {
		if m := new(blocksyncpb.Message); channel == blocksync.BlocksyncChannel && m.Unmarshal(data) == nil && m.GetStatusRequest() != nil {
			g.answer(nil)
		} else if m.GetStatusResponse() != nil && len(g.answers) < cap(g.answers) {
			g.answers <- string(data)
		}
		if m := new(mempoolpb.Message); channel == mempool.MempoolChannel && m.Unmarshal(data) == nil {
			g.got <- string(data[:len(data)-m.Size()]) + string(m.GetTxs().Txs[0])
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

// answer gives the peer's height, in a new way from now on unless that is nil.
func (g *gossiper) answer(status func()) {
	g.telling.Lock()
	defer g.telling.Unlock()
	if status != nil {
		g.status = status
	}
	if g.status != nil {
		g.status()
	}
}

// tell returns once the node knows the peer's height.
func (g *gossiper) tell(node *cometbft.Node, height int64) {
	prefix := cometbft.Stamp(height)
	g.answer(func() {
		var clock string
		if !g.started.IsZero() {
			clock = cometbft.Clock(time.Since(g.started))
		}
		g.write(blocksync.BlocksyncChannel, prefix+clock, &blocksyncpb.StatusResponse{Base: g.base.Load(), Height: height})
	})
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
	from.send(cometbft.Stamp(1)+cometbft.PostField, "stamped")
	stamp, post := cometbft.Stamp(1), cometbft.Stamp(0)+cometbft.PostField
	to.expect(post+"posted", stamp+"own", post+"relayed", stamp+"plain", stamp+cometbft.PostField+"stamped")
}

func submit(t *testing.T, node *cometbft.Node, tx string) {
	must(t, node.Comet().Mempool().CheckTx([]byte(tx), nil, mempool.TxInfo{}))
}

// fallBehind has the other validators vote at a height.
func (e *embedded) fallBehind(node *cometbft.Node, height int64) {
	for _, n := range e.nodes[1:] {
		node.SawVote(larkcast.Key(n.Validator.PubKey.Bytes()), height)
	}
}

func (g *gossiper) leave(node *cometbft.Node) {
	must(g.t, g.channels.Stop())
	nodetest.Until(g.t, "the peer is gone", func() bool { return node.Comet().Switch().Peers().Size() == 0 })
}

func TestEachPeerGetsTheWholeMempoolInOrderWithTheStampsOfItsFirstOffer(t *testing.T) {
	for _, scene := range []string{"beside the first", "after a private one", "after the loss of all", "that lags too", "one block ahead"} {
		t.Run(scene, func(t *testing.T) {
			e, node, _ := oneOfFour(t, func(e *embedded) {
				if scene == "after a private one" {
					e.config.Larkcast.PrivatePeers = []larkcast.Key{e.nodes[1].Key}
				}
			})
			submit(t, node, "early")
			first, height, highest := e.gossiper(e.startPlain(1)), int64(200), int64(200)
			first.tell(node, 100)
			first.send(cometbft.Stamp(50), "relayed")
			first.expect(cometbft.Stamp(100) + "early")
			nodetest.Until(t, "the mempool has both", func() bool { return node.Comet().Mempool().Size() == 2 })
			switch scene {
			case "after the loss of all":
				first.leave(node)
			case "that lags too":
				e.fallBehind(node, 200)
				height = 1
			case "one block ahead":
				height, highest = 1, 100
			}
			next := e.gossiper(e.startPlain(2))
			next.tell(node, height)
			submit(t, node, "late")
			next.expect(cometbft.Stamp(100)+"early", cometbft.Stamp(50)+"relayed", cometbft.Stamp(highest)+"late")
		})
	}
}

// The transaction may have failed in a block during the cut. A stamp from before that would make it a repeat.
func TestWhatIsAcceptedInACutIsStampedAfterIt(t *testing.T) {
	e, node, _ := oneOfFour(t)
	peer := e.gossiper(e.startPlain(1))
	peer.tell(node, 100)
	peer.answer(func() {})
	peer.send("", "the last word")
	nodetest.Until(t, "the node has heard it", func() bool { return node.Comet().Mempool().Size() == 1 })
	time.Sleep(cometbft.SilentPeer + time.Second)
	submit(t, node, "resent")
	time.Sleep(time.Second) // for a node that does not wait to send it
	peer.tell(node, 200)
	peer.expect(cometbft.Stamp(200) + "resent")
}

func TestTheSameMemoryCanBeSubmittedAgain(t *testing.T) {
	e, node, _ := oneOfFour(t)
	peer, tx := e.gossiper(e.startPlain(1)), []byte("again")
	for _, height := range []int64{100, 200} {
		peer.tell(node, height)
		must(t, node.Comet().Mempool().CheckTx(tx, nil, mempool.TxInfo{}))
		peer.expect(cometbft.Stamp(height) + "again")
		node.Comet().Mempool().Flush()
	}
}

func TestANodeThatLaggedBeforeACutStampsWhatItHadSent(t *testing.T) {
	e, node, _ := oneOfFour(t)
	e.fallBehind(node, 100)
	first := e.gossiper(e.startPlain(1))
	first.tell(node, 100)
	submit(t, node, "sent")
	first.expect(cometbft.Stamp(100) + "sent")
	first.leave(node)
	submit(t, node, "unsent")
	next := e.gossiper(e.startPlain(2))
	next.tell(node, 300)
	next.expect(cometbft.Stamp(100)+"sent", cometbft.Stamp(300)+"unsent")
}

func TestANodeThatWasLevelOffersWhatItTookInACutBeforeItHasCaughtUp(t *testing.T) {
	expectAccepted(t, 0, func(e *embedded, node *cometbft.Node) {
		lost := e.gossiper(e.startPlain(1))
		lost.tell(node, 0)
		submit(e.t, node, "accepted")
		lost.expect(cometbft.Stamp(0) + "accepted") // which the cut swallows
		lost.leave(node)
	})
}

func TestANodeThatLagsOffersWhatOnlyAPeerThatLagsHasHad(t *testing.T) {
	expectAccepted(t, 50, func(e *embedded, node *cometbft.Node) {
		e.fallBehind(node, 50)
		lagging := e.gossiper(e.startPlain(1))
		lagging.tell(node, 1)
		submit(e.t, node, "accepted")
		lagging.expect(cometbft.Stamp(50) + "accepted")
	})
}

// expectAccepted has a peer from far ahead join after a scene. It must get "accepted" before a later transaction, and be able to check it.
func expectAccepted(t *testing.T, stamp int64, scene func(*embedded, *cometbft.Node)) {
	e, node, _ := oneOfFour(t)
	scene(e, node)
	g := e.gossiper(e.startPlain(2))
	g.tell(node, 100)
	submit(t, node, "late")
	g.expect(cometbft.Stamp(stamp) + "accepted")
}

// The cache has no room, and the validator has restarted, so only its blocks can tell.
func TestTheReceiverDropsWhatIsCommittedAboveItsStampAndNothingElse(t *testing.T) {
	for _, key := range []string{"sound", "validator/nobody"} {
		t.Run(key, func(t *testing.T) {
			c := planChain(t, 2, testnet.Plan{Validators: 1})
			c.nodes[0].Comet.Mempool.CacheSize = 0
			c.start(0)
			c.await(0, 1, nil)
			lagging := c.plain(1)
			c.submit(0, key+"=1")
			first, err := c.nodes[0].Await(c.ctx, 1, func(commit testnet.Commit) bool { return commit.Transactions > 0 })
			must(t, err)
			must(t, c.nodes.Stop())
			c.start(0)
			c.await(0, 1, nil)
			peer := c.gossiper(lagging)
			peer.send(cometbft.Stamp(first.Height-1), key+"=1")
			peer.send(cometbft.Stamp(0), "between=1")
			peer.send(cometbft.Stamp(first.Height), key+"=1")
			peer.send(cometbft.Stamp(0), "last=1")
			c.awaitValue(0, "last", "1")
			if got := c.committed(0); !slices.Equal(got, []string{key, "between", key, "last"}) {
				t.Errorf("the chain has %v", got)
			}
		})
	}
}

func TestATransactionOfTheLargestSizeHasRoomForItsStamp(t *testing.T) {
	e, node, _ := oneOfFour(t)
	e.gossiper(e.startPlain(1)).send(cometbft.Stamp(math.MaxInt64)+cometbft.Clock(math.MinInt64)+cometbft.PostField, strings.Repeat("x", e.config.Comet.Mempool.MaxTxBytes))
	nodetest.Until(t, "the mempool has it", func() bool { return node.Comet().Mempool().Size() == 1 })
}

// nonceApp takes "next" only once it has committed a block, which waits for the test.
type nonceApp struct {
	abci.BaseApplication
	executing, finish chan struct{}
	committed         atomic.Bool
}

func (a *nonceApp) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if string(r.Tx) == "next" && !a.committed.Load() {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *nonceApp) FinalizeBlock(ctx context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	close(a.executing)
	<-a.finish
	return a.BaseApplication.FinalizeBlock(ctx, r)
}

func (a *nonceApp) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.committed.Store(true)
	return &abci.ResponseCommit{}, nil
}

func TestTheNonceAfterARepeatWaitsForTheBlockThatIsBeingExecuted(t *testing.T) {
	app := &nonceApp{executing: make(chan struct{}), finish: make(chan struct{})}
	e, node, state := oneOfFour(t, func(e *embedded) { e.config.App = proxy.NewConnSyncLocalClientCreator(app) })
	peer := e.gossiper(e.startPlain(1))
	e.decideFirst(node, state, typespb.PrecommitType)
	<-app.executing
	peer.send(cometbft.Stamp(0), "decided")
	peer.send(cometbft.Stamp(0), "next")
	time.Sleep(time.Second) // for a node that does not wait to refuse it
	close(app.finish)
	nodetest.Until(t, "the mempool has only the next one", func() bool {
		txs := node.Comet().Mempool().ReapMaxTxs(-1)
		return len(txs) == 1 && string(txs[0]) == "next"
	})
}

// countingApp takes the numbers from 0 on, each only after the one before it.
type countingApp struct {
	abci.BaseApplication
	next int
}

func (a *countingApp) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if string(r.Tx) != strconv.Itoa(a.next) {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	a.next++
	return &abci.ResponseCheckTx{}, nil
}

// All peers offer the same backlog at once, as when a partition heals.
func TestNoncesThatComeFromSeveralPeersAtOnceKeepTheirOrder(t *testing.T) {
	e, node, _ := oneOfFour(t, func(e *embedded) { e.config.App = proxy.NewLocalClientCreator(&countingApp{}) })
	peers := []*gossiper{e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2)), e.gossiper(e.startPlain(3))}
	const count = 4000
	var sending sync.WaitGroup
	for _, peer := range peers {
		sending.Go(func() {
			for i := range count {
				peer.send(cometbft.Stamp(0), strconv.Itoa(i))
			}
		})
	}
	sending.Wait()
	nodetest.Until(t, "the mempool has them all", func() bool { return node.Comet().Mempool().Size() == count })
	for i, tx := range node.Comet().Mempool().ReapMaxTxs(-1) {
		if string(tx) != strconv.Itoa(i) {
			t.Fatalf("number %s is in place %d", []byte(tx), i)
		}
	}
}

func TestATransactionIsNotSentBackToAPeerWhoseCopyCameLater(t *testing.T) {
	e, node, _ := oneOfFour(t, func(*embedded) {})
	first, second, other := e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2)), e.gossiper(e.startPlain(3))
	other.tell(node, 0)
	first.send(cometbft.Stamp(0), "copied=1")
	other.expect(cometbft.Stamp(0) + "copied=1")
	second.send(cometbft.Stamp(0), "copied=1")
	second.send(cometbft.Stamp(0), "own=1")
	other.expect(cometbft.Stamp(0) + "own=1")
	first.send(cometbft.Stamp(0), "new=1")
	second.tell(node, 0)
	second.expect(cometbft.Stamp(0) + "new=1")
}
