// Command larkcast runs a Larkcast node and talks to it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/cmdline"
)

// The exit codes, besides 0.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitPending = 3
)

type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Init    initCommand    `cmd:"" help:"Create the node's key if there is none, and print the public key."`
	Node    nodeCommand    `cmd:"" help:"Run a node."`
	Publish publishCommand `cmd:"" help:"Publish a block through the node. Exits 3 if it is still pending."`
	Follow  followCommand  `cmd:"" help:"Print one JSON line for each delivered block."`
	Votes   votesCommand   `cmd:"" help:"Print one JSON line for each vote, and for each report of missed ones."`
	Topic   topicCommands  `cmd:"" help:"Subscribe to topics, leave them, post and read."`
	Status  statusCommand  `cmd:"" help:"Show readiness, heads, peers and traffic."`
	Peers   peersCommand   `cmd:"" help:"List the nodes that this one has a session with."`
	Ban     banCommand     `cmd:"" help:"End the session with a peer, and refuse new ones for a time."`

	ForceReady  forceReadyCommand  `cmd:"" help:"Make the node ready without the peers that it waits for, if they are gone for good."`
	CreateGuard createGuardCommand `cmd:"" help:"Make the record that keeps an outside signer's key from signing a number twice. Run it once for each key."`
}

func main() { os.Exit(run()) }

func parse(into *commands, args []string, warnings io.Writer) (*kong.Context, error) {
	return cmdline.Parse(into, args, warnings,
		kong.Name("larkcast"),
		kong.Description("Larkcast carries blocks and votes to every node of a network."),
		kong.Vars{"version": "larkcast " + larkcast.Version(), "listen": larkcast.DefaultListen})
}

func run() int {
	command, err := parse(new(commands), os.Args[1:], os.Stderr)
	if err != nil {
		fmt.Fprintf(os.Stderr, "larkcast: %v (see larkcast --help)\n", err)
		return exitUsage
	}
	err = command.Run()
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "larkcast:", err)
	if errors.Is(err, larkcast.ErrPending) {
		return exitPending
	}
	return exitFailed
}

// untilSignal is for the commands that have something to finish when they are told to stop.
// A second signal ends the process at once.
func untilSignal() (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

type initCommand struct{ Folder }

func (c *initCommand) Run() error {
	key, err := larkcast.Init(c.Data)
	if err == nil {
		_, err = fmt.Println(key)
	}
	return err
}
