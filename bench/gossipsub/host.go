package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// newHost returns a libp2p host with no limit on its resources, and no flow control that a block could fill. It does not listen yet.
func newHost(m *member) (host.Host, error) {
	s := m.Settings
	key, _, errKey := crypto.KeyPairFromStdKey(&m.self().Private)
	limits, errLimits := flowLimits(m.plan, s.Flow)
	if err := errors.Join(errKey, errLimits); err != nil {
		return nil, err
	}
	security := func(id protocol.ID, key crypto.PrivKey, muxers []upgrader.StreamMuxer) (limited, error) {
		t, err := noise.New(id, key, muxers)
		return limited{t, limits}, err
	}
	muxer := *yamux.DefaultTransport
	muxer.InitialStreamWindowSize, muxer.MaxStreamWindowSize = 4*block.MaxSize, 4*block.MaxSize
	muxer.KeepAliveInterval = 15 * time.Second // as QUIC's, which keeps a NAT open
	muxer.ConnectionWriteTimeout = time.Minute
	transport := libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport())
	if s.QUIC {
		transport = libp2p.Transport(quic.NewTransport)
	}
	return libp2p.New(
		libp2p.Identity(key), libp2p.NoListenAddrs, transport,
		libp2p.Security(noise.ID, security), libp2p.Muxer(yamux.ID, &muxer),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.DisableRelay(), libp2p.DisableMetrics(),
	)
}

func (s *settings) multiaddr(at netip.AddrPort) multiaddr.Multiaddr {
	format := "/ip4/%s/tcp/%d"
	if s.QUIC {
		format = "/ip4/%s/udp/%d/quic-v1"
	}
	return multiaddr.StringCast(fmt.Sprintf(format, at.Addr(), at.Port()))
}

func peerOf(n *plan.Node) (peer.ID, error) {
	key, err := crypto.UnmarshalEd25519PublicKey(n.Key[:])
	if err != nil {
		return "", err
	}
	return peer.IDFromPublicKey(key)
}

// servers returns the nodes that may be dialled.
func (s *settings) servers(p *plan.Plan) []int {
	return p.Select(func(n *plan.Node) bool { return !n.NAT && (s.Servers == 0 || !s.slow(n.UpMbit)) })
}

// dialled returns the nodes that one connects to. It stands in for discovery, which
// therefore costs gossipsub nothing, and knows each node's rate and region.
func (s *settings) dialled(p *plan.Plan, node int) []int {
	self := &p.Nodes[node]
	others := slices.DeleteFunc(s.servers(p), func(other int) bool { return other == node })
	rand.New(plan.Source(p.Seed, fmt.Sprint("dials of ", node))).Shuffle(len(others), func(i, j int) {
		others[i], others[j] = others[j], others[i]
	})
	count := s.Dials
	if s.Servers > 0 && s.slow(self.UpMbit) {
		count = s.Servers
	}
	if s.Near && s.slow(self.UpMbit) {
		rtt := p.Regions[self.Region].RTTMs
		slices.SortStableFunc(others, func(a, b int) int { return cmp.Compare(rtt[p.Nodes[a].Region], rtt[p.Nodes[b].Region]) })
	}
	return others[:min(count, len(others))]
}

// dial returns once a node has all the connections that it makes. Of two nodes that chose each other only the
// later one dials: if both did at once, one might never learn the other's topics.
func dial(ctx context.Context, h host.Host, m *member) error {
	others := slices.DeleteFunc(m.Settings.dialled(m.plan, m.Node), func(other int) bool {
		return other > m.Node && slices.Contains(m.Settings.dialled(m.plan, other), m.Node)
	})
	failures := make([]error, len(others))
	var dials sync.WaitGroup
	for i, other := range others {
		dials.Go(func() {
			id, err := peerOf(&m.plan.Nodes[other])
			far := peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{m.Settings.multiaddr(m.Addresses[other])}}
			// The other node may not be listening yet. A forced dial skips libp2p's back-off.
			for again := err == nil; again; again = err != nil && clock.Sleep(ctx, pollEvery) {
				err = h.Connect(network.WithForceDirectDial(ctx, "joining"), far)
			}
			failures[i] = err
		})
	}
	dials.Wait()
	return errors.Join(failures...)
}
