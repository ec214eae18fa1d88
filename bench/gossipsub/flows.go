package main

import (
	"context"
	"errors"
	"net"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"

	"github.com/larkcast/larkcast/internal/lab/plan"
)

// flowLimits returns the most bytes a second to send to each peer: a share of its downlink. With 0 there is no limit.
func flowLimits(p *plan.Plan, share float64) (map[peer.ID]int, error) {
	limits := map[peer.ID]int{}
	for i := range p.Nodes {
		id, err := peerOf(&p.Nodes[i])
		if err != nil {
			return nil, err
		}
		limits[id] = int(share * p.Classes[p.Nodes[i].Class].DownMbit * 1e6 / 8)
	}
	return limits, nil
}

// limited gives each TCP connection its peer's limit. BBR otherwise overruns a slower downlink whenever it starts.
// It wraps the handshake, since libp2p shows a socket together with its peer nowhere else.
type limited struct {
	sec.SecureTransport
	limits map[peer.ID]int
}

func (l limited) SecureInbound(ctx context.Context, socket net.Conn, p peer.ID) (sec.SecureConn, error) {
	return l.secure(ctx, socket, p, l.SecureTransport.SecureInbound)
}

func (l limited) SecureOutbound(ctx context.Context, socket net.Conn, p peer.ID) (sec.SecureConn, error) {
	return l.secure(ctx, socket, p, l.SecureTransport.SecureOutbound)
}

func (l limited) secure(ctx context.Context, socket net.Conn, p peer.ID,
	handshake func(context.Context, net.Conn, peer.ID) (sec.SecureConn, error),
) (sec.SecureConn, error) {
	c, err := handshake(ctx, socket, p)
	if err != nil || l.limits[c.RemotePeer()] == 0 {
		return c, err
	}
	if err := limitPacing(socket, l.limits[c.RemotePeer()]); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}
