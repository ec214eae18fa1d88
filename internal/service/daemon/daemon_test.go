package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"go.uber.org/goleak"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// logLines lets a test wait for what the service says.
type logLines chan string

func (l logLines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestAServiceFollowsItsNetworkFileAndStopsWithStreamsOpen(t *testing.T) {
	net, ctx := nodetest.New(t, 1), nodetest.Context(t)
	config, log, reload := net.Members[0].Config, make(logLines, 1000), make(chan os.Signal)
	config.Logger = slog.New(slog.NewTextHandler(log, nil))
	await := func(text string) {
		for {
			select {
			case line := <-log:
				if strings.Contains(line, text) {
					return
				}
			case <-ctx.Done():
				t.Fatalf("%q was never logged", text)
			}
		}
	}
	running, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- Run(running, Config{Node: config, Reload: reload}) }()
	node := client.Unix(config.DataDir)
	defer node.Close()

	await("node started")
	nodetest.Must(t, os.WriteFile(config.NetworkFile, []byte("beta = 0"), 0o600))
	reload <- syscall.SIGHUP
	await("keeps the last good one")
	net.Network.Voters = nil
	net.Write() // and no signal
	await("network file reloaded")
	if status, err := node.Status(ctx); err != nil || status.Voter || !status.Producer {
		t.Fatalf("%+v, %v", status, err)
	}

	if err := node.Votes(ctx, client.VoteQuery{}, stop, func(larkcast.Vote) {}, nil); !errors.Is(err, client.ErrEnded) {
		t.Fatal(err)
	}
	nodetest.Must(t, <-stopped)
}
