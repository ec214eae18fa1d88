package streams

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// Handshakes that peers begin: how many are under way, and how many a second after a burst.
	maxHandshakes, originHandshakes = 128, 8
	handshakeRate, handshakeBurst   = 100, 256
	originRate, originBurst         = 4, 32

	// OriginRate is for services that dial by themselves, and must keep below it.
	OriginRate = originRate
	// ownHandshakes is how many this node has with one peer at once. They end a little later there.
	ownHandshakes = originHandshakes / 2

	// Ordinary connections that peers have opened.
	maxAccepted, originAccepted, peerAccepted = 128, 16, 8
	// maxDialed is those that this node has opened, or is opening.
	maxDialed = 128
	// MaxStreams is how many streams a connection of one service has at once.
	MaxStreams = 16

	// A stream buffers streamWindow bytes that have not been read, and up to maxWindow once it has been read fast.
	// All of a connection's then fit into half of originMemory.
	streamWindow, maxWindow = 16 << 10, 512 << 10
	// QUIC reopens a connection's window only once a quarter of it has been read. With this one no stream ever waits for another's reader.
	connectionWindow = MaxStreams * maxWindow * 4 / 3
)

// most has the limits on each pool's connections: those dialed, the idle ones among them, and those accepted in all, of an origin and of a peer.
var most = [...]struct{ dialed, idle, accepted, origin, peer int }{
	ordinary: {maxDialed, maxDialed, maxAccepted, originAccepted, peerAccepted},
	shared:   {2 * MaxApart, 4, 2 * MaxApart, 64, 2},
}

// account is what one origin uses.
type account struct {
	handshakes int
	begun      env.Bucket
	firsts     env.Bucket    // its modest ones
	active     time.Duration // when it last began a handshake
}

// limits is what all origins use. The host's mutex guards it.
type limits struct {
	all      account
	further  env.Bucket // the handshakes that are not modest
	accounts map[overlay.Origin]*account
	accepted []*connection // oldest first
	open     map[*quic.Conn]*connection
	swept    time.Duration
}

func (l *limits) accountOf(origin overlay.Origin, now time.Duration) *account {
	const refill = originBurst / originRate * time.Second
	if l.accounts == nil {
		l.accounts = map[overlay.Origin]*account{}
	}
	if now-l.swept > refill {
		l.swept = now
		maps.DeleteFunc(l.accounts, func(_ overlay.Origin, a *account) bool {
			return a.handshakes == 0 && now-a.active > refill
		})
	}
	if l.accounts[origin] == nil {
		l.accounts[origin] = &account{}
	}
	return l.accounts[origin]
}

// beginHandshake charges an origin for a handshake, if it may begin one. Then end must be called, at least once.
func (l *limits) beginHandshake(origin overlay.Origin, now time.Duration) (end func(), ok bool) {
	a := l.accountOf(origin, now)
	a.active = now
	if a.handshakes == originHandshakes || l.all.handshakes == maxHandshakes || !a.begun.Take(now, 1, originRate, originBurst) {
		return nil, false
	}
	// Half of the places and of the rate are kept for origins that have one at a time, and one a second.
	// Where many ask, each gets less, so that together they leave some of that rate.
	modest := a.handshakes == 0 && a.firsts.Take(now, 1, min(1, 0.4*handshakeRate/float64(len(l.accounts))), 1)
	if !modest && (l.all.handshakes >= maxHandshakes/2 || !l.further.Take(now, 1, handshakeRate/2, handshakeBurst/2)) ||
		!l.all.begun.Take(now, 1, handshakeRate, handshakeBurst) {
		return nil, false
	}
	a.handshakes++
	l.all.handshakes++
	ended := false
	return func() {
		if !ended {
			ended = true
			a.handshakes--
			l.all.handshakes--
		}
	}, true
}

// place lists a connection that a peer has opened. It returns the one that must be closed for that, which may be the same, or nil.
func (l *limits) place(c *connection) (surplus *connection) {
	l.accepted = append(l.accepted, c)
	ofPeer, ofOrigin := 0, map[overlay.Origin]int{}
	pool := slices.DeleteFunc(slices.Clone(l.accepted), func(other *connection) bool { return other.pool != c.pool })
	for _, other := range pool {
		ofOrigin[other.remote.Origin]++
		if other.remote == c.remote {
			ofPeer++
		}
	}
	var rival func(*connection) bool
	switch limit := most[c.pool]; {
	case ofPeer > limit.peer:
		rival = func(other *connection) bool { return other.remote == c.remote }
	case ofOrigin[c.remote.Origin] > limit.origin:
		rival = func(other *connection) bool { return other.remote.Origin == c.remote.Origin }
	case len(pool) > limit.accepted:
		rival = func(*connection) bool { return true }
	default:
		return nil
	}
	// The one that has been idle for longest goes, or else the newest of the origin that has the most.
	surplus = c
	for _, other := range slices.Backward(pool) {
		if ofOrigin[other.remote.Origin] > ofOrigin[surplus.remote.Origin] && rival(other) {
			surplus = other
		}
	}
	surplus = cmp.Or(leastUsed(pool, func(other *connection) bool { return other != c && other.idle() && rival(other) }), surplus)
	l.unlist(surplus)
	return surplus
}

// leastUsed returns the connection that matches and was used longest ago, or nil.
func leastUsed(among []*connection, match func(*connection) bool) (found *connection) {
	for _, c := range among {
		if match(c) && (found == nil || c.heard.Before(found.heard)) {
			found = c
		}
	}
	return found
}

func (l *limits) unlist(c *connection) {
	l.accepted = slices.DeleteFunc(l.accepted, func(other *connection) bool { return other == c })
}

// release gives back all that a connection has used.
func (l *limits) release(c *connection) {
	l.unlist(c)
	delete(l.open, c.Conn)
}

// now is the clock of the limits.
func (h *Host) now() time.Duration { return time.Since(h.started) }

// admissionKey is the key of an *admission in the context of a connection that a peer opens.
type admissionKey struct{}

type admission struct {
	remote       *remote // QUIC's own idea of it can change
	endHandshake func()
}

// admit is asked before QUIC spends anything on a handshake.
func (h *Host) admit(ctx context.Context, info *quic.ClientInfo) (context.Context, error) {
	r := remoteAt(info.RemoteAddr)
	h.mu.Lock()
	defer h.mu.Unlock()
	end, ok := h.limits.beginHandshake(r.Origin, h.now())
	if !ok {
		h.packetConn.count("drop_stream_handshake")
		return nil, ErrPeerBusy
	}
	r.connections++
	context.AfterFunc(ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		end()
		r.connections--
	})
	return context.WithValue(h.metered(ctx), admissionKey{}, &admission{r, end}), nil
}
