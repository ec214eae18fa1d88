// Package streams gives reliable streams between nodes, by QUIC through the core's tunnel. A node has one connection
// for each service that it uses of a peer, so a service that stalls holds up no other. Topics share one.
// docs/protocol/streams.md has the rules.
package streams

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlogwriter"

	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Why a dial or a stream fails.
var (
	ErrUnreachable = errors.New("the peer cannot be reached")
	ErrNoService   = errors.New("the peer does not offer the service")
	ErrPeerBusy    = errors.New("the peer is busy")
	ErrAborted     = errors.New("the peer has aborted the stream")
	// ErrTooMany is for a limit of this node's own.
	ErrTooMany = errors.New("the node has opened as many connections to services as it may")
)

// The codes with which a stream or a connection is ended.
const (
	codeClosed = iota
	codeNoService
	codeBusy
	codeAborted
)

// closeWait is how long Close gives its last packets to leave.
const closeWait = 100 * time.Millisecond

var serviceName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckName returns an error unless a service may have that name.
func CheckName(service string) error {
	if !serviceName.MatchString(service) {
		return fmt.Errorf("%.70q is no name for a service: give 1 to 64 letters, digits, dots, hyphens and underscores, with a letter or digit first", service)
	}
	return nil
}

// Config is what a host is made of.
type Config struct {
	Self ident.Key
	// Do runs a function on the core's goroutine. Tunnel, Count and Offer are called only there.
	Do     func(func()) error
	Tunnel func() *tunnel.Tunnel
	Count  func(name env.Counter, n int)
	// Offer is told of all services, whenever they have changed.
	Offer func(services []string)
	// Apart, if set, begins the names of services that share a connection, and take no place from others. They must never stop reading.
	Apart string
	// Expected is the services that are busy, and not absent, while they have no listener.
	Expected []string
}

// Host is one node's streams. It implements tunnel.Host, and starts nothing until the first Dial or Listen, or a call to an expected service.
type Host struct {
	config  Config
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	started time.Time

	// These are set once, by start.
	transport   *quic.Transport
	certificate tls.Certificate

	// mu is taken by the core's goroutine too, so nothing may wait while it is held.
	mu         sync.Mutex
	packetConn packetConn
	remotes    map[*tunnel.Path]*remote
	dialed     map[target]*attempt
	listeners  map[string]*listener
	accepting  bool // QUIC, which it then does for good
	reading    bool // QUIC, since it has accepted or dialed
	limits     limits
	cutOff     recent // the closed streams that were unread when their connections ended
}

// New returns a host with no services.
func New(c Config) *Host {
	h := &Host{
		config: c, started: time.Now(),
		remotes: map[*tunnel.Path]*remote{}, dialed: map[target]*attempt{}, listeners: map[string]*listener{},
	}
	h.life, h.end = context.WithCancel(context.Background())
	return h
}

// start sets up QUIC, unless that is done. The caller holds mu.
func (h *Host) start() error {
	if h.life.Err() != nil {
		return driver.ErrStopped
	} else if h.transport != nil {
		return nil
	}
	// The session has proved who the peer is. QUIC cannot do without TLS, so that gets a key that means nothing.
	public, private, _ := ed25519.GenerateKey(nil) // it never fails
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		return err
	}
	h.certificate = tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}
	h.packetConn.open(h)
	var resetKey quic.StatelessResetKey
	rand.Read(resetKey[:])
	h.transport = &quic.Transport{
		Conn: &h.packetConn, ConnectionIDLength: 8, DisableVersionNegotiationPackets: true, ConnContext: h.admit, StatelessResetKey: &resetKey,
	}
	return nil
}

// tlsFor returns the TLS settings for some services, whose names are the application protocols.
func (h *Host) tlsFor(services ...string) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{h.certificate}, InsecureSkipVerify: true, //nolint:gosec // see start
		ServerName: "larkcast", NextProtos: services, CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true,
	}
}

// quicFor returns the QUIC settings for an end of a connection. Only the end that dials opens streams.
func (h *Host) quicFor(incomingStreams int64, versions ...quic.Version) *quic.Config {
	return &quic.Config{
		Versions: versions, InitialPacketSize: wire.MaxPacket, DisablePathMTUDiscovery: true,
		MaxIdleTimeout: idleLimit, EnableDatagrams: true, MaxIncomingStreams: incomingStreams, MaxIncomingUniStreams: -1,
		InitialStreamReceiveWindow: streamWindow, MaxStreamReceiveWindow: maxWindow,
		InitialConnectionReceiveWindow: connectionWindow, MaxConnectionReceiveWindow: connectionWindow,
		Tracer: func(ctx context.Context, _ bool, _ quic.ConnectionID) qlogwriter.Trace { return meterOf(ctx) },
	}
}

// Close ends all streams and listeners, and tells the peers. Call it while the core still runs.
func (h *Host) Close() error {
	h.mu.Lock()
	h.end()
	transport := h.transport
	h.mu.Unlock()
	if transport == nil {
		return nil
	}
	impatience := time.AfterFunc(closeWait, h.packetConn.stop)
	defer impatience.Stop()
	h.running.Wait()
	h.packetConn.drain()
	h.packetConn.stop()
	<-h.packetConn.stopped
	return transport.Close()
}

// explain gives an error of QUIC its kind. Others, such as io.EOF and a deadline's, stay as they are.
func (h *Host) explain(err error) error {
	const noProtocol = 0x100 + 120 // TLS's alert no_application_protocol
	var code uint64
	reset, isReset := errors.AsType[*quic.StreamError](err)
	closed, isClosed := errors.AsType[*quic.ApplicationError](err)
	broken, isBroken := errors.AsType[*quic.TransportError](err)
	_, forgotten := errors.AsType[*quic.StatelessResetError](err)
	_, silent := errors.AsType[*quic.IdleTimeoutError](err)
	_, slow := errors.AsType[*quic.HandshakeTimeoutError](err)
	switch {
	case isReset && !reset.Remote:
		return errClosedHere
	case isReset:
		code = uint64(reset.ErrorCode)
	case h.life.Err() != nil && (isClosed || errors.Is(err, quic.ErrTransportClosed)):
		return driver.ErrStopped
	case isClosed && closed.ErrorCode == codeBusy:
		code = codeBusy
	case isBroken && broken.ErrorCode == quic.ConnectionRefused:
		return errRefused
	case isBroken && broken.ErrorCode == noProtocol:
		code = codeNoService
	case isClosed || isBroken:
		return fmt.Errorf("%w: the connection has ended: %.100q", ErrUnreachable, err.Error())
	case forgotten:
		return fmt.Errorf("%w: it has given the connection up", ErrUnreachable)
	case silent || slow:
		return fmt.Errorf("%w: it does not answer", ErrUnreachable)
	default:
		return err
	}
	switch code {
	case codeNoService:
		return ErrNoService
	case codeBusy:
		return ErrPeerBusy
	}
	return ErrAborted
}
