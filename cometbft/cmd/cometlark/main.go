// Command cometlark runs a small CometBFT chain on loopback, with Larkcast as its only network.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast/cometbft/internal/testnet"
)

type options struct {
	Validators int    `default:"4" help:"How many validators to run, from 1 to 32. One more node is no validator, and serves the RPC."`
	Port       uint16 `default:"26657" help:"The RPC's port. The nodes take the ones after it."`
	Heights    uint32 `help:"Stop after so many blocks. With 0, run until interrupted."`
}

func main() {
	testnet.RunIfChild()
	var o options
	cli := kong.Parse(&o, kong.Description("Run a small CometBFT chain on loopback, with Larkcast as its only network."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli.FatalIfErrorf(o.run(ctx, os.Stdout))
}

// run keeps the nodes' folders only after a failure.
func (o options) run(ctx context.Context, out io.Writer) error {
	if o.Validators < 1 || o.Validators > 32 || o.Port == 0 || int(o.Port)+o.Validators >= 65535 {
		return errors.New("--validators must be from 1 to 32, and --port must leave a port for each node")
	}
	dir, err := os.MkdirTemp("", "cometlark")
	if err != nil {
		return err
	}
	plan := testnet.Plan{Dir: dir, Validators: o.Validators, Extension: 32}
	for i := range o.Validators + 1 {
		plan.Addresses = append(plan.Addresses, fmt.Sprint("127.0.0.1:", int(o.Port)+1+i))
	}
	net, err := testnet.Create(plan)
	if err != nil {
		return err
	}
	rpc := fmt.Sprint("127.0.0.1:", o.Port)
	fmt.Fprintf(out, "The nodes and their logs are in %s. Try:\n  curl '%s/broadcast_tx_commit?tx=\"bird=lark\"'\n  curl '%[2]s/abci_query?data=\"bird\"'\n", dir, rpc)
	net[o.Validators].Comet.RPC.ListenAddress = "tcp://" + rpc
	if err = o.follow(ctx, net, out); ctx.Err() != nil {
		err = nil // an interrupt is the usual end
	}
	if err := errors.Join(err, net.Stop()); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

func (o options) follow(ctx context.Context, net testnet.Net, out io.Writer) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, n := range net {
		if err := n.Start((*exec.Cmd).Start); err != nil {
			return err
		}
		go func() {
			_, err := n.Await(ctx, math.MaxInt64, nil)
			fail(err)
		}()
	}
	for height := int64(1); o.Heights == 0 || height <= int64(o.Heights); height++ {
		c, err := net[o.Validators].Await(ctx, height, nil)
		if err != nil {
			<-ctx.Done()
			return context.Cause(ctx)
		}
		fmt.Fprintf(out, "height %d: block %.8s by %.8s, with %d transactions\n", c.Height, c.Hash, c.Proposer.String(), c.Transactions)
	}
	return nil
}
