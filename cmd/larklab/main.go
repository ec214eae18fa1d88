// Command larklab tests Larkcast: it runs a scenario on real processes or in virtual time, and
// judges the record against the promises.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast/internal/host/cmdline"
)

// The exit codes besides 0.
const (
	exitBroken    = 1
	exitCannotRun = 2
)

// errBroken is what a command returns once it has reported a run that broke a promise.
var errBroken = errors.New("a promise was broken")

// commands lists the subcommands. Each has a file, and a method Run(context.Context) error.
type commands struct {
	Run    runCommand    `cmd:"" help:"Run a scenario with one real process for each node."`
	Sim    simCommand    `cmd:"" help:"Run a scenario in virtual time."`
	Report reportCommand `cmd:"" help:"Merge, check and report stored records."`
	Up     upCommand     `cmd:"" help:"Keep a small local network running, to try clients against."`
	Node   nodeCommand   `cmd:"" hidden:""`
	Sweep  sweepCommand  `cmd:"" hidden:""`
}

func main() { os.Exit(execute(os.Args[1:])) }

func execute(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	command, err := cmdline.Parse(&commands{}, args, os.Stderr,
		kong.Name("larklab"),
		kong.Description("Larkcast's test bench. Exits 0, or 1 when a promise was broken, or 2 when it could not run."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if err == nil {
		err = command.Run()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "larklab:", err)
	if errors.Is(err, errBroken) {
		return exitBroken
	}
	return exitCannotRun
}
