package larkcast_test

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func listenAddresses(members []*nodetest.Member) (addresses []string) {
	for _, m := range members {
		addresses = append(addresses, m.Config.Listen)
	}
	return addresses
}

// The network is idle, so only the nodes' own questions can show the loss.
func TestLostUDP_BlocksComeWithinTenSeconds(t *testing.T) {
	for _, c := range []struct {
		inside, outside int
		takesCalls      bool
		hasBootstrap    bool
	}{{1, 4, false, false}, {1, 4, true, false}, {5, 6, true, false}, {7, 4, false, false}, {7, 4, false, true}, {7, 4, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				members := autoNet(t, c.outside+c.inside).StartAll()
				outside, site := members[:c.outside], members[c.outside:]
				if c.hasBootstrap {
					site, outside = members[:c.inside], members[c.inside:]
				}
				time.Sleep(50 * time.Second)
				for _, m := range site {
					m.SendOnlyTo(listenAddresses(site)...)
				}
				for _, m := range outside {
					m.SendOnlyTo(listenAddresses(outside)...)
					m.NoCalls.Store(!c.takesCalls)
				}
				lost := time.Now()
				id := outside[0].MustPublish(nodetest.Random(100_000))
				for _, m := range site {
					nodetest.Until(t, "the block", func() bool { _, err := m.Fetch(id); return err == nil })
				}
				if took := time.Since(lost); took > 10*time.Second {
					t.Errorf("the block took %v", took)
				}
				time.Sleep(25 * time.Second)
				silent := func(m *nodetest.Member) bool {
					return !slices.ContainsFunc(statusOf(t, m).Notes, func(n larkcast.Note) bool { return n.Code == "no_udp" })
				}
				// To a site that has most of the nodes, it may be the others that have lost UDP.
				if slices.ContainsFunc(site, silent) && (len(site) < len(outside) || slices.ContainsFunc(outside, silent)) {
					t.Error("on neither side have all nodes the note no_udp")
				}
			})
		})
	}
}

// Its only bootstrap node is down, so it has to wait for a call.
func TestLostUDP_WipedNodeIsCalledByTCP(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := autoNet(t, 6).StartAll()
		time.Sleep(time.Minute)
		i := slices.IndexFunc(members[1:], func(m *nodetest.Member) bool { return statusOf(t, m).Peers.Reach == "reachable" })
		wiped := members[1+i]
		nodetest.Must(t, wiped.Close())
		id := members[0].MustPublish([]byte("block"))
		time.Sleep(time.Minute)
		wiped.Config.DataDir, wiped.Config.Bootstrap = t.TempDir(), []string{nodetest.Address(t)}
		cutOff(wiped, true)
		wiped.Start()
		time.Sleep(10 * time.Second)
		if _, err := wiped.Fetch(id); err != nil {
			t.Errorf("%v, with %+v", err, statusOf(t, wiped).Peers)
		}
	})
}

// withBootstrapNodesOnTCP starts four nodes with UDP, and after them some without, which all list as bootstrap nodes.
func withBootstrapNodesOnTCP(t *testing.T, count int, takeCallsOnly bool) (sound, offices []*nodetest.Member) {
	net := autoNet(t, 4+count)
	sound, offices = net.Members[:4], net.Members[4:]
	for _, m := range offices {
		cutOff(m, true)
		m.NoCalls.Store(takeCallsOnly)
	}
	for _, m := range net.Members {
		m.Config.Bootstrap = listenAddresses(slices.Concat(sound[:2], offices))
	}
	net.StartAll()
	time.Sleep(time.Minute)
	return sound, offices
}

// It hands work only to peers that it has called.
func TestLostUDP_BootstrapNodeCallsItsCallersBack(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		sound, offices := withBootstrapNodesOnTCP(t, 1, false)
		for range 15 { // past their next visit to the bootstrap nodes
			time.Sleep(time.Minute)
			peers, err := offices[0].Peers()
			nodetest.Must(t, err)
			for _, m := range sound {
				relays := slices.ContainsFunc(peers, func(p larkcast.Peer) bool { return p.Key == m.Key() && p.Reachable })
				if !relays && statusOf(t, m).Peers.Reach == "reachable" {
					t.Fatalf("a relay is not taken for one: %+v", peers)
				}
			}
		}
	})
}

func TestLostUDP_PeersWithoutItDoNotPutOffTheReturn(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		sound, _ := withBootstrapNodesOnTCP(t, 4, true)
		for _, m := range sound {
			cutOff(m, true)
			awaitTransport(t, m, larkcast.TransportTCP, 20*time.Second)
			time.Sleep(30 * time.Second)
			cutOff(m, false)
			awaitTransport(t, m, larkcast.TransportUDP, 15*time.Second)
			time.Sleep(30 * time.Second)
		}
	})
}

// A gateway may misroute the flow of the validator's own port.
func TestLostUDP_ValidatorTriesNewPorts(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 3)
		sentry, validator := net.Members[0], net.Members[2]
		sentry.Config.PrivatePeers = []larkcast.Key{keyOf(t, validator)}
		validator.Config.Sentries, validator.Config.Bootstrap = []string{sentry.Config.Listen}, []string{}
		var detoured atomic.Bool
		validator.NewCore = func(c core.Config) *core.Node {
			send := c.Send
			c.Send = func(d wire.Datagram) {
				detoured.CompareAndSwap(false, d.Detour)
				send(d)
			}
			return core.New(c)
		}
		cutOff(validator, true)
		net.StartAll()
		if time.Sleep(15 * time.Second); !detoured.Load() {
			t.Error("it has tried UDP only from its own port")
		}
	})
}

func TestLostUDP_CallToItselfProvesNoReach(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		first := autoNet(t, 2).Members[0]
		first.NewCore = func(c core.Config) *core.Node {
			c.Bootstrap = []chain.BootstrapName{{Others: []netip.AddrPort{c.Listen}}} // as through a router
			return core.New(c)
		}
		cutOff(first, true)
		first.Start()
		if time.Sleep(5 * time.Second); statusOf(t, first).Peers.Reach == "reachable" {
			t.Error("it takes itself for reachable")
		}
	})
}

// The bootstrap nodes lose UDP too, so only peers that the node has no other reason to call by TCP can be called back.
func TestLostUDP_NodeThatAllHaveCalledMovesToTCP(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 5)
		for _, m := range net.Members {
			m.Config.Bootstrap = listenAddresses(net.Members[:2])
		}
		members := net.StartAll()
		time.Sleep(time.Minute)
		called := members[2]
		called.NoCalls.Store(true)
		for _, m := range members[:3] {
			cutOff(m, true)
		}
		time.Sleep(time.Minute)
		called.NoCalls.Store(false)
		awaitTransport(t, called, larkcast.TransportTCP, time.Minute)
	})
}
