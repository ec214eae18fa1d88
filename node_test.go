package larkcast_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

var must = nodetest.Must

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func TestAWrongSettingIsNamedAndLeavesTheFolderFree(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		for want, spoil := range map[string]func(*larkcast.Config){
			"data:":          func(c *larkcast.Config) { c.DataDir = "" },
			"network file:":  func(c *larkcast.Config) { c.NetworkFile += ".missing" },
			"up_mbit is -1:": func(c *larkcast.Config) { c.UpMbit = -1 },
			"bootstrap:":     func(c *larkcast.Config) { c.Bootstrap = []string{"no-port"} },
			"advertise is":   func(c *larkcast.Config) { c.Advertise = "seed.example.org:7400" },
			"sentries:":      func(c *larkcast.Config) { c.Sentries, c.Advertise = []string{"127.0.0.1:1"}, ":1" },
			"checkpoint:":    func(c *larkcast.Config) { c.Checkpoint = "c1cut" },
			"listen:":        func(c *larkcast.Config) { c.Listen = nodetest.Silent(t) },
		} {
			config := m.Config
			spoil(&config)
			if _, err := larkcast.StartOn(t.Context(), nodetest.Machine(t), config); err == nil || !strings.HasPrefix(err.Error(), want) {
				t.Errorf("got %v, want an error that starts with %q", err, want)
			}
		}
		m.Start()
		_, err := larkcast.StartOn(t.Context(), nodetest.Machine(t), m.Config)
		wantError(t, err, larkcast.ErrLocked)
	})
}

func TestAFolderWithBlocksIsRefusedToAnotherNetwork(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		m := net.Members[0]
		must(t, m.Start().Close())
		net.Network.Name = "corrected" // which is fine while there are no blocks
		net.Write()
		net.StartAll()[0].MustPublish([]byte("block"))
		must(t, m.Close())

		net.Network.Name = "another"
		net.Write()
		if _, err := larkcast.StartOn(t.Context(), nodetest.Machine(t), m.Config); err == nil || !strings.Contains(err.Error(), `"corrected", not "another"`) {
			t.Fatal(err)
		}
	})
}

func TestAReloadThatRemovesTheLastBootstrapNodeEndsTheWait(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		net.Network.Bootstrap = []string{nodetest.Silent(t)}
		net.Write()
		m := net.Members[0].Start()

		net.Network.Bootstrap = nil
		net.Write()
		must(t, m.Reload())
		must(t, m.WaitReady(nodetest.Context(t)))
	})
}

func TestANodeWithoutPeersRefusesWorkAndDeniesNoBlock(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 1).Members[0]
		m.Config.Bootstrap = []string{nodetest.Silent(t)}
		m.Start()

		_, err := m.Publish(t.Context(), larkcast.NextSeq, []byte("block"))
		wantError(t, err, larkcast.ErrNotReady)
		wantError(t, m.Vote([]byte("vote")), larkcast.ErrNotReady)
		_, err = m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 1})
		wantError(t, err, larkcast.ErrNotReady)
		_, err = m.Checkpoint()
		wantError(t, err, larkcast.ErrNotReady)

		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if err := m.WaitReady(ended); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "bootstrap") {
			t.Fatalf("the reason is %v", err)
		}
		status, err := m.Status()
		if must(t, err); status.Ready || status.Notes[0].Code != "no_peers" {
			t.Fatalf("the status is %+v", status)
		}
	})
}

func TestCloseEndsEveryWait(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		now, err := m.Checkpoint()
		must(t, err)
		blocks, err := m.Follow(now)
		must(t, err)
		votes, ended := m.Votes(), make(chan error)
		go func() { _, err := blocks.Next(t.Context()); ended <- err }()
		go func() { _, _, err := votes.Next(t.Context()); ended <- err }()

		must(t, m.Close())
		wantError(t, <-ended, larkcast.ErrClosed)
		wantError(t, <-ended, larkcast.ErrClosed)
		_, err = m.Publish(t.Context(), larkcast.NextSeq, []byte("late"))
		wantError(t, err, larkcast.ErrClosed)
		wantError(t, m.Vote([]byte("late")), larkcast.ErrClosed)
	})
}

func TestARestartedNodeFindsItsPeersWithoutItsBootstrap(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 2)
		a, b := members[0], members[1]
		must(t, b.Close())
		b.Config.Bootstrap, b.Config.Listen = []string{nodetest.Silent(t)}, "127.0.0.1:0"
		must(t, b.Start().WaitReady(nodetest.Context(t)))
		_, err := a.Fetch(b.MustPublish([]byte("back")))
		must(t, err)
	})
}

func TestReloadChangesWhoMayPublishAndKeepsTheLastGoodFile(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		producers := net.Network.Producers
		net.Network.Producers = nil
		net.Write()
		m := net.StartAll()[0]
		_, err := m.Publish(t.Context(), larkcast.NextSeq, []byte("block"))
		wantError(t, err, larkcast.ErrNotListed)

		net.Network.Producers, net.Network.Voters = producers, nil
		net.Write()
		must(t, m.Reload())
		m.MustPublish([]byte("block"))
		wantError(t, m.Vote([]byte("vote")), larkcast.ErrNotListed)

		net.Network.Name = "another"
		net.Write()
		wantError(t, m.Reload(), larkcast.ErrInvalid)
		must(t, os.WriteFile(m.Config.NetworkFile, []byte("name ="), 0o600))
		wantError(t, m.Reload(), larkcast.ErrInvalid)
		m.MustPublish([]byte("another block"))
	})
}

func TestDamageFoundAtTheStartIsLogged(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		m.MustPublish([]byte("block"))
		must(t, m.Close())
		restart := func() string {
			var log strings.Builder
			m.Config.Logger = slog.New(slog.NewTextHandler(&log, nil))
			must(t, m.Start().Close())
			return log.String()
		}
		if log := restart(); strings.Contains(log, "damaged_files") {
			t.Fatalf("a sound store was called damaged: %s", log)
		}
		must(t, os.WriteFile(filepath.Join(m.Config.DataDir, datadir.StoreDir, "heads.log"), []byte("noise"), 0o600))
		if log := restart(); !strings.Contains(log, "damaged_files=1") {
			t.Fatalf("the log says %s", log)
		}
	})
}

func TestTwoNodesThatMissedABlockAndReturnFirstWaitForTheOthers(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 6)
		members := net.StartAll()
		first, rest := members[4:], members[:4]
		for _, m := range first {
			must(t, m.Close())
		}
		missed := members[0].MustPublish([]byte("before"))
		for _, m := range rest {
			must(t, m.Close())
		}
		for _, m := range first {
			m.Start()
		}
		// Longer than any wait of a network that starts from nothing.
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		wantError(t, first[0].WaitReady(ctx), larkcast.ErrNotReady)
		_, err := first[0].Fetch(missed)
		if wantError(t, err, larkcast.ErrNotReady); !strings.Contains(err.Error(), "larkcast force-ready") {
			t.Errorf("the error names no way out: %v", err)
		}

		for _, m := range rest[:3] {
			m.Start()
		}
		must(t, first[0].WaitReady(nodetest.Context(t)))
		_, err = first[0].Fetch(missed)
		must(t, err)
	})
}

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

func TestANameInAnotherUnicodeFormIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Name = "r\u00e9seau"
		net.Write()
		net.Members[0].Start()
		net.Network.Name = "re\u0301seau"
		net.Write()
		stray := net.Members[1].Start()
		time.Sleep(10 * time.Second)
		status, err := stray.Status()
		if must(t, err); !slices.ContainsFunc(status.Notes, func(n larkcast.Note) bool {
			return n.Code == "wrong_network" && strings.Contains(n.Text, `"re\u0301seau"`) && strings.Contains(n.Text, "Unicode")
		}) {
			t.Errorf("it has the notes %v", status.Notes)
		}
	})
}

func TestSessionSecretsDoNotFollowFromTheCoresGenerator(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		var crypto session.Crypto
		m := nodetest.New(t, 1).Members[0]
		m.NewCore = func(c core.Config) *core.Node {
			crypto = c.Crypto
			return core.New(c)
		}
		m.Start()
		cookie := func() session.Cookie {
			identity := crypto.Identity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil, rand.NewChaCha8([32]byte{}))
			return identity.Cookie(netip.AddrPort{}, 0)
		}
		if first, second := cookie(), cookie(); first == second {
			t.Fatal("one state of the generator gave the same secret twice")
		}
	})
}

func TestNetworkName_InAnotherUnicodeFormJoins(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has not joined")
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		for i, name := range []string{"r\u00e9seau", "re\u0301seau"} {
			net.Network.Name = name
			net.Write()
			net.Members[i].Start()
		}
		if time.Sleep(30 * time.Second); !statusOf(t, net.Members[1]).Ready {
			t.Error("it has not joined")
		}
	})
}
