package larkcast_test

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestANodeWhoseLogHasStalledStartsPublishesAndStops(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		unread, log := io.Pipe()
		m.Config.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		release := time.AfterFunc(30*time.Second, func() { unread.Close() })
		defer unread.Close()
		must(t, m.Start().WaitReady(nodetest.Context(t)))
		m.MustPublish([]byte("block"))
		must(t, m.Close())
		if !release.Stop() {
			t.Fatal("the node waited for its log")
		}
	})
}
