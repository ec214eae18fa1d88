package cometbft_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// embedded is a chain of which one node runs in this process.
type embedded struct {
	*chain
	config  cometbft.Config
	decided time.Time // the time in decideFirst's votes, if it is not the present
}

func embed(t *testing.T, validators, nodes int) *embedded {
	return planChain(t, nodes, testnet.Plan{Validators: validators}).embed(0)
}

func (c *chain) embed(node int) *embedded {
	n := c.nodes[node]
	n.Comet.RPC.ListenAddress = ""
	return &embedded{chain: c, config: cometbft.Config{
		Comet: n.Comet, App: proxy.NewLocalClientCreator(abci.NewBaseApplication()),
		Larkcast: larkcast.Config{DataDir: n.DataDir(), NetworkFile: n.NetworkFile, Listen: n.Listen, NoPortMapping: true},
	}}
}

func (e *embedded) editGenesis(edit func(*types.GenesisDoc)) {
	genesis, err := types.GenesisDocFromFile(e.config.Comet.Genesis)
	must(e.t, err)
	edit(genesis)
	must(e.t, genesis.SaveAs(e.config.Comet.Genesis))
}

func (e *embedded) run() *cometbft.Node {
	node, err := cometbft.Start(e.ctx, e.config)
	must(e.t, err)
	e.t.Cleanup(func() { must(e.t, node.Close()) })
	return node
}

// offer has a plain node offer a service. Its callers are kept waiting.
func (e *embedded) offer(node int, service string) <-chan net.Conn {
	l, err := e.startPlain(node).Listen(service)
	must(e.t, err)
	callers := make(chan net.Conn, 1000)
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			callers <- c
		}
	}()
	return callers
}

// awaitProposals waits until Larkcast has some more of the node's proposals.
func awaitProposals(t *testing.T, node *cometbft.Node, more uint64) {
	t.Helper()
	head := func() uint64 {
		status, err := node.Larkcast().Status()
		must(t, err)
		return status.Heads[0].Seq
	}
	wanted := head() + more
	nodetest.Until(t, "proposals are broadcast", func() bool { return head() >= wanted })
}

func TestAFullSentryAdmitsAndCountsItsValidator(t *testing.T) {
	e := embed(t, 1, 3)
	metrics := e.config.Comet.Instrumentation
	metrics.Prometheus, metrics.PrometheusListenAddr, metrics.Namespace = true, "", "test"+rand.Text()
	e.config.Comet.P2P.MaxNumInboundPeers, e.config.Larkcast.PrivatePeers = 1, []larkcast.Key{e.nodes[2].Key}
	node := e.run()
	for i := 1; i <= 2; i++ {
		stream, err := e.plain(i).Dial(e.ctx, e.nodes[0].Key, cometbft.PeerService)
		must(t, err)
		defer stream.Close()
		nodetest.Until(t, "the peer is admitted", func() bool { return node.Comet().Switch().Peers().Size() == i })
	}
	nodetest.Until(t, "the metric counts two peers", func() bool {
		families, err := prometheus.DefaultGatherer.Gather()
		must(t, err)
		for _, f := range families {
			if f.GetName() == metrics.Namespace+"_p2p_peers" {
				return f.GetMetric()[0].GetGauge().GetValue() == 2
			}
		}
		return false
	})
}

func TestANodeWithAllItsPeersSwapsOne(t *testing.T) {
	e := embed(t, 1, 3)
	e.config.Comet.P2P.MaxNumOutboundPeers = 1
	node := e.run()
	for i := 1; i <= 2; i++ {
		e.offer(i, cometbft.PeerService)
		nodetest.Until(t, "the newest provider is the only peer", func() bool {
			if peers := node.Comet().Switch().Peers().List(); len(peers) == 1 && peers[0].RemoteAddr() == larkcast.PeerAddr(e.nodes[i].Key) {
				return true
			}
			node.Swap()
			return false
		})
	}
}

func TestAStalledNodeAsksBeyondItsPeers(t *testing.T) {
	e := embed(t, 1, 2)
	e.config.Comet.Consensus.CreateEmptyBlocks = false // so consensus stands still
	e.run()
	callers := e.offer(1, cometbft.CatchUpService)
	nodetest.Until(t, "a node that is no peer is asked", func() bool { return len(callers) > 0 })
}

func TestValidatorsBroadcastThoughMostFullNodesStayAway(t *testing.T) {
	e := embed(t, 1, 6)
	node := e.run()
	var full []*larkcast.Node
	for i := 1; i < len(e.nodes); i++ {
		full = append(full, e.startPlain(i))
	}
	nodetest.Until(t, "all nodes know each other", func() bool {
		return !slices.ContainsFunc(append(full[:1:1], node.Larkcast()), func(n *larkcast.Node) bool {
			status, err := n.Status()
			return err != nil || !status.Ready || status.Peers.Contacts < len(full)
		})
	})
	must(t, node.Close())
	for _, n := range full {
		must(t, n.Close())
	}
	e.startPlain(1)
	awaitProposals(t, e.run(), 3)
}

// A key can have only so many blocks pending, after which its proposals would be refused.
func TestProposalsAreConfirmedThoughTheTrustedNodesAreDown(t *testing.T) {
	e := embed(t, 1, 3)
	file := e.config.Larkcast.NetworkFile
	text, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, fmt.Appendf(text, "trusted = [\"%v@%s\"]\n", e.nodes[2].Key, e.nodes[2].Listen), 0o600))
	node := e.run()
	e.startPlain(1)
	must(t, node.Larkcast().Reload())
	awaitProposals(t, node, 3)
	nodetest.Until(t, "no proposal is pending", func() bool {
		status, err := node.Larkcast().Status()
		return err == nil && status.Unconfirmed == 0
	})
}

// wiped returns a chain that has run and stopped, and whose node has lost CometBFT's blocks but kept Larkcast's folder.
func wiped(t *testing.T) *embedded {
	e := embed(t, 1, 2)
	node := e.run()
	other := e.plain(1)
	awaitProposals(t, node, 3)
	nodetest.Until(t, "a position is saved", func() bool { return cometbft.CountPositions(t, node.Larkcast()) > 0 })
	must(t, errors.Join(node.Close(), other.Close()))
	e.config.Comet.DBPath = "relaunched"
	return e
}

// The new node must get the new run's proposals by broadcast, though those of the old one come first and are for heights far ahead.
func TestARelaunchFromTheSameGenesisFileSilencesNoValidatorWithANewDisk(t *testing.T) {
	c := newChain(t, 4, 0)
	for _, n := range c.nodes {
		n.Comet.Consensus.TimeoutCommit = 10 * time.Millisecond
	}
	c.start(0, 1, 2, 3)
	old := c.await(0, 100, nil)
	must(t, c.nodes.Stop())
	for _, n := range c.nodes {
		n.Comet.Consensus.TimeoutCommit = 500 * time.Millisecond
		must(t, n.Reset())
	}
	must(t, os.RemoveAll(c.nodes[3].DataDir()))
	c.start(0, 1, 2, 3)
	if c.awaitWork(3); c.nodes[0].Last().Height >= old.Height {
		t.Errorf("the validator was silent until the chain had passed its old height, %d", old.Height)
	}
}

func TestARelaunchNeedsAnEmptyStoreAndDropsItsPositions(t *testing.T) {
	e := wiped(t)
	e.editGenesis(func(g *types.GenesisDoc) { g.ChainID += "-2" })
	if _, err := cometbft.Start(e.ctx, e.config); !errors.Is(err, larkcast.ErrInvalid) {
		t.Fatalf("a start on the old chain's proposals gave %v", err)
	}
	must(t, os.RemoveAll(filepath.Join(e.config.Larkcast.DataDir, "store")))
	if kept := cometbft.CountPositions(t, e.run().Larkcast()); kept > 0 {
		t.Errorf("%d positions have outlived the store", kept)
	}
}

func TestTheWaitForTheGenesisTimeEndsWithTheContext(t *testing.T) {
	e := embed(t, 1, 1)
	e.editGenesis(func(g *types.GenesisDoc) { g.GenesisTime = time.Now().Add(2 * time.Minute) })
	ctx, cancel := context.WithTimeout(e.ctx, 2*time.Second)
	defer cancel()
	if _, err := cometbft.Start(ctx, e.config); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the start gave %v", err)
	}
}

func TestOnePeerCanTellOfEverMoreRounds(t *testing.T) {
	e := embed(t, 1, 2)
	e.config.Comet.Consensus.CreateEmptyBlocks = false
	node := e.run()
	env, err := node.Comet().ConfigureRPC()
	must(t, err)
	state, callers := env.ConsensusState.(*consensus.State), e.offer(1, cometbft.CatchUpService)
	nodetest.Until(t, "consensus stands still", func() bool { return state.GetRoundState().Height == 2 })
	for round := int32(10); round < 13; round++ {
		vote := &types.Vote{Type: typespb.PrevoteType, Height: 2, Round: round, ValidatorAddress: nodetest.Random(20), Signature: nodetest.Random(64)}
		nodetest.Until(t, "consensus looks at the round", func() bool {
			if len(callers) > 0 {
				caller := <-callers
				defer caller.Close()
				_ = cometbft.WriteMessage(caller, &consensus.VoteMessage{Vote: vote}) // it may have given up
			}
			return state.GetRoundState().Votes.Prevotes(round) != nil
		})
	}
}

func TestANodeThatSyncsMakesPeersOfItsServers(t *testing.T) {
	c := planChain(t, 3, testnet.Plan{Validators: 1})
	c.start(0, 1)
	trusted, joiner := c.await(1, 1, nil), c.nodes[2].Comet
	c.await(1, 13, nil)
	joiner.P2P.MaxNumInboundPeers, joiner.P2P.MaxNumOutboundPeers = 0, 0 // as if others had taken all places
	s := joiner.StateSync
	s.Enable, s.TrustHeight, s.TrustHash, s.DiscoveryTime = true, trusted.Height, trusted.Hash, 5*time.Second
	s.RPCServers = []string{c.nodes[0].Key.String(), c.nodes[1].Key.String()}
	c.start(2)
	c.await(2, 1, nil)
}

func TestStreamsAreFavouredJustWhileANodeSyncs(t *testing.T) {
	e := embed(t, 2, 2)
	node := e.run()
	told := func(want bool) func() bool {
		return func() bool { on, _ := favoured.Load(node.Larkcast()); return on == want }
	}
	nodetest.Until(t, "a node that waits for a peer to sync from favours streams", told(true))
	e.embed(1).run()
	nodetest.Until(t, "that ends", told(false))
	if node.Comet().ConsensusReactor().WaitSync() {
		t.Error("it has ended before the sync")
	}
}

// On a busy machine any validator misses a commit now and then, so the run of 20 need not be the first.
func TestAValidatorWithAWrongClockSignsTheCommits(t *testing.T) {
	newChain(t, 4, 0).signWithAWrongClock(20)
}

// These nodes wait long for every precommit, so a busy machine explains no absence.
func TestAValidatorWithAWrongClockMissesNoCommitThatWaitsForIt(t *testing.T) {
	c := newChain(t, 4, 0)
	for _, n := range c.nodes {
		s := n.Comet.Consensus
		s.TimeoutPropose, s.TimeoutCommit, s.SkipTimeoutCommit = 20*time.Second, 8*time.Second, true
	}
	first := c.signWithAWrongClock(len(c.nodes)) + 1 // each proposer has asked for its votes by then
	for height := first; height < first+20; height++ {
		commit, err := c.nodes[0].Await(c.ctx, height, nil)
		if must(t, err); commit.LastAbsent > 0 {
			t.Fatalf("the commit in block %d lacks a validator", commit.Height)
		}
	}
}

// signWithAWrongClock starts a chain whose last validator has one. It returns the height at which that has signed so many commits in a row.
func (c *chain) signWithAWrongClock(commits int) int64 {
	t, skewed := c.t, c.nodes[3].Validator
	must(t, os.WriteFile(filepath.Join(filepath.Dir(c.nodes[3].NetworkFile), skewedFile), skewed.PubKey.Bytes(), 0o600))
	c.start(0, 1, 2, 3)
	for i := range c.nodes {
		_, err := c.nodes[i].Await(c.ctx, 3, nil)
		must(t, err)
	}
	height := c.nodes[0].Last().Height
	for signed := 0; signed < commits; height++ {
		commit, err := c.nodes[0].Await(c.ctx, height+1, nil)
		must(t, err)
		if signed++; !slices.ContainsFunc(commit.LastSigners, func(a types.Address) bool { return slices.Equal(a, skewed.Address) }) {
			signed = 0
		}
	}
	return height
}
