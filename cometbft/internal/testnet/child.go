package testnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/cli/flags"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/cometbft"
)

const (
	settingsVariable = "COMETLARK_NODE"
	appFile          = "app.json"
)

// Settings is all that a node's process is told.
type Settings struct {
	Comet               *config.Config
	NetworkFile, Listen string
	// Sentries and PrivatePeers are those of Larkcast.
	Sentries     []string
	PrivatePeers []larkcast.Key
	// Native runs CometBFT on its own TCP layer, for comparison.
	Native bool
	// Mbit, unless it is 0, tells Larkcast the link's rate.
	Mbit float64
	// Fill is the bytes that the application adds to each proposal, and Extension those of a vote extension.
	Fill, Extension int
	// The node submits transactions of LoadSize bytes whenever its mempool has fewer than LoadBytes.
	LoadSize, LoadBytes int
}

// DataDir returns Larkcast's folder.
func (s Settings) DataDir() string { return filepath.Join(s.Comet.RootDir, "larkcast") }

// Commit is what a process reports of each block.
type Commit struct {
	Height                      int64
	Hash                        string
	Time                        time.Time
	Proposer                    types.Address
	Bytes, Transactions, Faults int
	// LastRound, LastSigners and LastAbsent are of the commit of the block before.
	LastRound   int32
	LastSigners []types.Address
	LastAbsent  int // how many validators have no precommit in it, not even for nil
	Stats       cometbft.Stats
}

// RunIfChild runs a node and exits, if [Node.Start] has started this process. Call it first in main.
func RunIfChild() {
	text, ok := os.LookupEnv(settingsVariable)
	if !ok {
		return
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	var s Settings
	err := json.Unmarshal([]byte(text), &s)
	if err == nil {
		err = s.run(ctx)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func (s Settings) run(ctx context.Context) error {
	application, err := openApp(filepath.Join(s.Comet.RootDir, appFile), s)
	if err != nil {
		return err
	}
	logger, err := flags.ParseLogLevel(s.Comet.LogLevel, log.NewTMLogger(log.NewSyncWriter(os.Stderr)), "info")
	if err != nil {
		return err
	}
	if s.Native {
		return s.runNative(ctx, proxy.NewLocalClientCreator(application), logger)
	}
	n, err := cometbft.Start(ctx, cometbft.Config{
		Comet: s.Comet, App: proxy.NewLocalClientCreator(application), Logger: logger,
		Larkcast: larkcast.Config{
			DataDir: s.DataDir(), NetworkFile: s.NetworkFile, Listen: s.Listen, NoPortMapping: true, Sentries: s.Sentries, PrivatePeers: s.PrivatePeers,
			UpMbit: s.Mbit, DownMbit: s.Mbit, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		},
	})
	if err != nil {
		return err
	}
	return errors.Join(s.report(ctx, n.Comet(), n.Stats, n.Done()), n.Close())
}

func (s Settings) runNative(ctx context.Context, application proxy.ClientCreator, logger log.Logger) error {
	key, err := p2p.LoadNodeKey(s.Comet.NodeKeyFile())
	if err != nil {
		return err
	}
	n, err := node.NewNode(s.Comet, privval.LoadFilePV(s.Comet.PrivValidatorKeyFile(), s.Comet.PrivValidatorStateFile()), key, application,
		node.DefaultGenesisDocProviderFunc(s.Comet), config.DefaultDBProvider, node.DefaultMetricsProvider(s.Comet.Instrumentation), logger)
	if err == nil {
		err = n.Start()
	}
	if err != nil {
		return err
	}
	return s.report(ctx, n, func() cometbft.Stats { return cometbft.Stats{} }, nil)
}

// report prints a Commit for each block, and submits the load.
func (s Settings) report(ctx context.Context, n *node.Node, stats func() cometbft.Stats, failed <-chan struct{}) error {
	blocks, err := n.EventBus().Subscribe(ctx, "testnet", types.EventQueryNewBlock, 1<<14)
	if s.LoadBytes > 0 {
		go s.load(n.Mempool())
	}
	for out := json.NewEncoder(os.Stdout); err == nil; {
		select {
		case m := <-blocks.Out():
			e := m.Data().(types.EventDataNewBlock)
			c := Commit{
				Height: e.Block.Height, Hash: e.BlockID.Hash.String(), Time: time.Now(), Proposer: e.Block.ProposerAddress, Bytes: e.Block.Size(),
				Transactions: len(e.Block.Txs), Faults: len(e.Block.Evidence.Evidence), LastRound: e.Block.LastCommit.Round, Stats: stats(),
			}
			for _, signature := range e.Block.LastCommit.Signatures {
				if signature.BlockIDFlag == types.BlockIDFlagCommit {
					c.LastSigners = append(c.LastSigners, signature.ValidatorAddress)
				}
				if signature.BlockIDFlag == types.BlockIDFlagAbsent {
					c.LastAbsent++
				}
			}
			err = out.Encode(c)
		case <-blocks.Canceled():
			return blocks.Err()
		case <-failed:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

// load offers up to 1 MB a second.
func (s Settings) load(pool mempool.Mempool) {
	for range time.Tick(10 * time.Millisecond) {
		for sent := 0; sent < 10_000 && pool.SizeBytes() < int64(s.LoadBytes); sent += s.LoadSize {
			_ = pool.CheckTx(ballast(s.LoadSize), nil, mempool.TxInfo{}) // it refuses while it checks the others again
		}
	}
}
