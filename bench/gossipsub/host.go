package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
)

// newHost returns a libp2p host with no limit on its resources, and no flow control that a block could fill.
func newHost(private ed25519.PrivateKey, at netip.AddrPort, s *settings) (host.Host, error) {
	key, _, err := crypto.KeyPairFromStdKey(&private)
	if err != nil {
		return nil, err
	}
	muxer := *yamux.DefaultTransport
	muxer.InitialStreamWindowSize = muxer.MaxStreamWindowSize
	muxer.KeepAliveInterval = 15 * time.Second // as QUIC's, which keeps a NAT open
	muxer.ConnectionWriteTimeout = time.Minute
	transport := libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport())
	if s.QUIC {
		transport = libp2p.Transport(quic.NewTransport)
	}
	return libp2p.New(
		libp2p.Identity(key), libp2p.ListenAddrs(s.multiaddr(at)), transport,
		libp2p.Security(noise.ID, noise.New), libp2p.Muxer(yamux.ID, &muxer),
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

// dial connects a node to random others that are not behind NAT. It stands in for discovery, which
// therefore costs gossipsub nothing.
func dial(ctx context.Context, h host.Host, m *member) error {
	self := &m.plan.Nodes[m.Node]
	others := m.plan.Select(func(n *plan.Node) bool { return !n.NAT && n != self })
	order := rand.New(plan.Source(m.plan.Seed, fmt.Sprint("dials of ", m.Node))).Perm(len(others))
	failures := make([]error, min(m.Settings.Dials, len(others)))
	var dials sync.WaitGroup
	for i := range failures {
		dials.Go(func() {
			other := others[order[i]]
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
