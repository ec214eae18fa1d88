package larkcast_test

import (
	"context"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestTCPPortBehindAFirewallDelaysNoPublish(t *testing.T) {
	publishBehindAFirewall(t, true)
}

func TestTCPPortBehindAFirewall_UnlistedReplicaCounts(t *testing.T) {
	knownbug.Expect(t, "saved by all, and pending")
	publishBehindAFirewall(t, false)
}

// publishBehindAFirewall needs the receipt of a node that has only TCP, and whose key the network may list.
func publishBehindAFirewall(t *testing.T, listed bool) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 4)
		producer, office := net.Members[0], net.Members[3]
		if !listed {
			only := []larkcast.Key{keyOf(t, producer)}
			net.Network.Producers, net.Network.Voters = only, only
			net.Write()
		}
		office.Config.Transport, office.Config.Bootstrap = larkcast.TransportTCP, []string{net.Members[1].Config.Listen}
		// No call gets through, and the core believes that the port is open.
		producer.Config.NoTCPListener = true
		producer.NewCore = func(c core.Config) *core.Node {
			c.RefusesTCP = false
			return core.New(c)
		}
		net.StartAll()
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 35*time.Second)
		defer cancel()
		if _, err := producer.Publish(ctx, larkcast.NextSeq, []byte("block")); err != nil {
			for _, m := range net.Members {
				awaitStatus(t, m, "the block", func(s larkcast.Status) bool { return s.Disk.SavedBlocks > 0 })
			}
			t.Errorf("the block is saved by all, and pending: %v", err)
		}
	})
}

func TestTCPOnly_ANodeGetsReadyThoughMostTakeNoCalls(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it stays unready")
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 6)
		office := net.Members[5]
		for _, m := range net.Members[1:] {
			m.Config.NoTCPListener = true
		}
		net.StartAll()
		time.Sleep(5 * time.Second)
		must(t, office.Close())
		office.Config.Transport = larkcast.TransportTCP
		office.Start()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if office.WaitReady(ctx) != nil {
			awaitNote(t, office, "tcp_unanswered", true)
			t.Error("it stays unready")
		}
	})
}

func TestTCPPort_IsTakenOnceItIsFree(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it takes no calls")
	nodetest.Virtual(t, func(t *testing.T) {
		m, other := autoNet(t, 1).Members[0], nodetest.Listen(t)
		m.Config.Listen = other.Addr().String()
		m.Start()
		awaitNote(t, m, "tcp_port", true)
		must(t, other.Close())
		if time.Sleep(5 * time.Minute); !statusOf(t, m).Peers.ServesTCP {
			t.Error("after five minutes it takes no calls")
		}
	})
}
