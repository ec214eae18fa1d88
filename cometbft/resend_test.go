package cometbft_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/blocksync"
	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	typespb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"

	"github.com/larkcast/larkcast/cometbft"
	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// clockReading is what a node's clock read at some moment from asked to answered.
type clockReading struct {
	value           time.Duration
	asked, answered time.Time
}

// readClock asks for the node's clock.
func (g *gossiper) readClock() clockReading {
	g.t.Helper()
	nodetest.Until(g.t, "the node has greeted", func() bool { return len(g.answers) == 1 })
	asked := time.Now()
	g.write(blocksync.BlocksyncChannel, "", &blocksyncpb.StatusRequest{})
	nodetest.Until(g.t, "the node answers", func() bool { return len(g.answers) == 2 })
	<-g.answers
	answer := <-g.answers
	g.answers <- answer // in the greeting's place
	return clockReading{cometbft.ClockOf(g.t, answer), asked, time.Now()}
}

func (g *gossiper) clock() time.Duration {
	g.t.Helper()
	return g.readClock().value
}

// expectLeft has a peer join, which must be told that "resent" left between two times. Only the way of its clock's reading may make that earlier.
func (g *gossiper) expectLeft(node *cometbft.Node, from, to time.Time) {
	g.t.Helper()
	joined := time.Now()
	g.started = joined.Add(-time.Hour)
	g.tell(node, 200)
	nodetest.Until(g.t, "the peer gets a transaction", func() bool { return len(g.got) > 0 })
	got := <-g.got
	if !strings.HasPrefix(got, cometbft.Stamp(100)) || !strings.HasSuffix(got, "resent") {
		g.t.Fatalf("the peer got %q", got)
	}
	earliest := from.Add(-time.Since(joined) - time.Since(from)/1000)
	if left := g.started.Add(cometbft.ClockOf(g.t, got)); left.Before(earliest) || left.After(to) {
		g.t.Errorf("it left at %v, want %v to %v", left, earliest, to)
	}
}

func TestWhatIsAcceptedAsACutBeginsTellsTheNextPeerWhenItLeft(t *testing.T) {
	e, node, _ := oneOfFour(t)
	lost := e.gossiper(e.startPlain(1))
	lost.tell(node, 100)
	from := time.Now()
	submit(t, node, "resent")
	lost.expect(cometbft.Stamp(100) + "resent") // which the cut swallows
	to := time.Now()
	lost.leave(node)
	e.gossiper(e.startPlain(2)).expectLeft(node, from, to)
}

func TestASentryThatIsCutOffPassesOnWhenATransactionLeft(t *testing.T) {
	e, node, _ := oneOfFour(t)
	hidden := e.gossiper(e.startPlain(1))
	from := time.Now()
	hidden.send(cometbft.Stamp(100)+cometbft.Clock(hidden.clock()-time.Minute), "resent")
	to := time.Now()
	nodetest.Until(t, "the mempool has it", func() bool { return node.Comet().Mempool().Size() == 1 })
	e.gossiper(e.startPlain(2)).expectLeft(node, from.Add(-time.Minute), to.Add(-time.Minute))
}

// offerAroundAFailure gives a validator two copies of a transaction that has failed, both with a stamp from before that.
// One left before the failure and is a repeat. The other left after it.
func offerAroundAFailure(t *testing.T, whileStopped func(*testnet.Node)) {
	const failing = "validator/nobody"
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.start(0)
	c.await(0, 1, nil)
	cut := c.plain(1)
	peer := c.gossiper(cut)
	before := peer.readClock()
	c.submit(0, failing+"=1")
	nodetest.Until(t, "it is committed", func() bool { return len(c.committed(0)) > 0 })
	c.await(0, 2, nil)
	after := peer.readClock()
	if whileStopped != nil {
		must(t, c.nodes.Stop())
		whileStopped(c.nodes[0])
		c.start(0)
		c.await(0, 1, nil)
		peer = c.gossiper(cut)
		// The clock has begun anew. A slow answer must not move either time across the failure.
		now := peer.readClock()
		before.value = now.value - now.answered.Sub(before.asked)
		after.value = now.value - now.asked.Sub(after.answered)
	}
	peer.send(cometbft.Stamp(0)+cometbft.Clock(before.value), failing+"=1")
	peer.send(cometbft.Stamp(0), "between=1")
	peer.send(cometbft.Stamp(0)+cometbft.Clock(after.value), failing+"=1")
	peer.send(cometbft.Stamp(0), "last=1")
	c.awaitValue(0, "last", "1")
	if got := c.committed(0); !slices.Equal(got, []string{failing, "between", failing, "last"}) {
		t.Errorf("the chain has %v", got)
	}
}

func TestWhatLeftAfterItsFailureIsCommittedAgainThoughItsStampIsOlder(t *testing.T) {
	offerAroundAFailure(t, nil)
}

func TestAPeerThatHasRestartedSinceTakesWhatLeftAfterItsFailure(t *testing.T) {
	offerAroundAFailure(t, func(*testnet.Node) {})
}

// A node that was away when the block came knows no more than one that has lost its record.
func TestAPeerThatNeverKnewTheHeightTakesWhatLeftAfterItsFailure(t *testing.T) {
	offerAroundAFailure(t, func(n *testnet.Node) {
		must(t, os.RemoveAll(filepath.Join(n.Comet.DBDir(), "larkcast_heights.db")))
	})
}

// Records that are an hour older are what a clock that has stepped forward makes of them.
func TestAPeerWhoseClockSteppedForwardWhileItWasDownRepeatsNothing(t *testing.T) {
	offerAroundAFailure(t, func(n *testnet.Node) {
		db, err := dbm.NewDB("larkcast_heights", dbm.BackendType(n.Comet.DBBackend), n.Comet.DBDir())
		must(t, err)
		defer db.Close()
		cometbft.AgeHeights(t, db, time.Hour)
	})
}

// failingApp fails each transaction in its block. It holds up the check of "slow" until the test lets it go on.
type failingApp struct {
	abci.BaseApplication
	checking, executed, finish chan struct{}
}

func (a *failingApp) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if string(r.Tx) == "slow" && r.Type == abci.CheckTxType_New {
		close(a.checking)
		<-a.finish
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *failingApp) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	defer close(a.executed)
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Code: 1}}}, nil
}

func TestACopyThatWaitsForItsTurnWhileItsBlockIsCommittedIsDropped(t *testing.T) {
	app := &failingApp{checking: make(chan struct{}), executed: make(chan struct{}), finish: make(chan struct{})}
	e, node, state := oneOfFour(t, func(e *embedded) { e.config.App = proxy.NewConnSyncLocalClientCreator(app) })
	first, second := e.gossiper(e.startPlain(1)), e.gossiper(e.startPlain(2))
	first.send(cometbft.Stamp(0), "slow")
	<-app.checking
	second.send(cometbft.Stamp(0), "decided")
	second.send(cometbft.Stamp(0), "last")
	time.Sleep(time.Second) // for the copy to come before its block
	e.decideFirst(node, state, typespb.PrecommitType)
	<-app.executed
	time.Sleep(time.Second) // for the commit to be next at the mempool's lock
	close(app.finish)
	pool := node.Comet().Mempool()
	nodetest.Until(t, "the block is applied, and all are checked", func() bool {
		return state.GetLastHeight() == 1 && pool.ReapMaxTxs(-1).Index([]byte("last")) >= 0
	})
	if txs := pool.ReapMaxTxs(-1); len(txs) != 2 {
		t.Errorf("the mempool has %q", txs.ToSliceOfBytes())
	}
}

// The node applies the block in which "decided" has failed while it has no peer. A block that comes in time is no sign of a cut.
func TestAResendOutlastsTheLateBlockInWhichItFailed(t *testing.T) {
	for _, scene := range []string{"offered before", "never offered", "in time"} {
		t.Run(scene, func(t *testing.T) {
			app := &failingApp{executed: make(chan struct{})}
			e, node, state := oneOfFour(t, func(e *embedded) { e.config.App = proxy.NewLocalClientCreator(app) })
			first := e.startPlain(1)
			e.decided = time.Now().Add(-time.Minute)
			submit(t, node, "decided")
			want := []string{cometbft.Stamp(1) + "decided"}
			switch scene {
			case "offered before":
				lost := e.gossiper(first)
				lost.tell(node, 0)
				want = []string{cometbft.Stamp(0) + "decided"}
				lost.expect(want...)
				lost.leave(node)
			case "in time":
				e.decided, want = time.Now().Add(time.Hour), nil
			}
			e.decideFirst(node, state, typespb.PrecommitType)
			nodetest.Until(t, "the block has emptied the mempool", func() bool { return node.Comet().Mempool().Size() == 0 })
			next, lagging := e.gossiper(e.startPlain(2)), e.gossiper(first)
			lagging.tell(node, 0)
			next.tell(node, 200)
			next.expect(want...)
			time.Sleep(time.Second) // for a node that offers too much
			if len(next.got)+len(lagging.got) > 0 {
				t.Errorf("the peers got %d and %d more", len(next.got), len(lagging.got))
			}
		})
	}
}

// Records that are older are what an idle chain has.
func TestARestartOnAnIdleChainMakesNoOldBlockRecent(t *testing.T) {
	e := embed(t, 1, 2)
	e.config.Comet.Consensus.CreateEmptyBlocks = false
	node := e.run()
	nodetest.Until(t, "the first block is on record", func() bool { return cometbft.HeightOnRecord(t, node) > 0 })
	must(t, node.Close())
	db, err := dbm.NewDB("larkcast_heights", dbm.BackendType(e.config.Comet.DBBackend), e.config.Comet.DBDir())
	must(t, err)
	cometbft.AgeHeights(t, db, time.Hour)
	must(t, db.Close())
	if idle := time.Until(cometbft.ChainTime(e.run())); idle < 30*time.Minute {
		t.Errorf("it takes the chain to have been idle for %v of an hour", idle)
	}
}

// The first precommits came long before those that decided the block.
func TestARestartAfterAHaltDoesNotRunTheClockAhead(t *testing.T) {
	e, node, state := oneOfFour(t)
	e.fallBehind(node, 1)
	time.Sleep(time.Second)
	e.decideFirst(node, state, typespb.PrecommitType)
	nodetest.Until(t, "the first block is on record", func() bool { return cometbft.HeightOnRecord(t, node) > 0 })
	must(t, node.Close())
	if ahead := time.Until(cometbft.ChainTime(e.run())); ahead > 0 {
		t.Errorf("it takes the validators' clocks to be %v ahead", ahead)
	}
}

// With no commit since its start, the peer cannot yet tell which of the two copies left after the failure.
func TestAPeerThatHasJustStartedDatesAMissedBlock(t *testing.T) {
	const failing = "validator/nobody"
	c := planChain(t, 2, testnet.Plan{Validators: 1})
	c.start(0)
	c.await(0, 1, nil)
	cut, before := c.plain(1), time.Now()
	c.submit(0, failing+"=1")
	c.submit(0, failing+"-else=1")
	nodetest.Until(t, "both are committed", func() bool { return len(c.committed(0)) == 2 })
	time.Sleep(time.Second)
	after := time.Now()
	must(t, c.nodes.Stop())
	must(t, os.RemoveAll(filepath.Join(c.nodes[0].Comet.DBDir(), "larkcast_heights.db")))
	c.nodes[0].Comet.Consensus.TimeoutCommit = 4 * time.Second // longer than the node holds up a peer
	time.Sleep(2 * time.Second)                                // it is away, so its last commit is old
	c.start(0)
	peer := c.gossiper(cut)
	now := peer.readClock()
	peer.send(cometbft.Stamp(0)+cometbft.Clock(now.value-now.answered.Sub(before)), failing+"-else=1")
	peer.send(cometbft.Stamp(0)+cometbft.Clock(now.value-now.asked.Sub(after)), failing+"=1")
	peer.send(cometbft.Stamp(0), "next=1")
	nodetest.Until(t, "the resend is committed", func() bool { return len(c.committed(0)) > 3 })
	if got := c.committed(0); !slices.Equal(slices.Sorted(slices.Values(got)), []string{"next", failing, failing, failing + "-else"}) {
		t.Errorf("the chain has %v", got)
	}
}
