package streams

import (
	"encoding/binary"
	"io"
	"net"
	"strings"
	"time"

	"github.com/quic-go/quic-go"
)

// The services that are apart share one connection to a peer, on which each stream begins with its service's name.
const (
	// sharedProtocol is that connection's application protocol, which is no name for a service.
	sharedProtocol = "larkcast/shared"
	// sharedVersion marks its first packet. QUIC fixes the limit on streams before TLS has shown the protocol.
	sharedVersion = quic.Version2
	// MaxApart is how many such services a node offers at once.
	MaxApart = 256
	// sharedStreams has room for those, as many again that the caller only uses, and some that are ending.
	sharedStreams = 2*MaxApart + 64
)

// pool is the connections that share their limits.
type pool uint8

const (
	ordinary pool = iota
	shared
)

// poolOf returns the pool of the connections with an application protocol.
func poolOf(protocol string) pool {
	if protocol == sharedProtocol {
		return shared
	}
	return ordinary
}

func (h *Host) apart(service string) bool {
	return h.config.Apart != "" && strings.HasPrefix(service, h.config.Apart)
}

// sharing is a remote, as QUIC sees it in a packet that opens a shared connection.
type sharing struct{ *remote }

// remoteAt returns the remote of an address that QUIC was given.
func remoteAt(addr net.Addr) *remote {
	if s, ok := addr.(sharing); ok {
		return s.remote
	}
	return addr.(*remote)
}

// opensShared reports whether a full datagram begins with an Initial packet of sharedVersion.
func opensShared(data []byte) bool {
	const typeBits, initial = 0xb0, 0x90
	return data[0]&typeBits == initial && quic.Version(binary.BigEndian.Uint32(data[1:])) == sharedVersion
}

// quicForCaller returns the settings for a connection that a peer opens.
func (h *Host) quicForCaller(info *quic.ClientInfo) (*quic.Config, error) {
	if _, ok := info.RemoteAddr.(sharing); ok {
		return h.quicFor(sharedStreams, sharedVersion), nil
	}
	return h.quicFor(MaxStreams, quic.Version1), nil
}

// serviceOf returns the service that a new stream asks for, or "" if it names none that its connection carries.
func (c *connection) serviceOf(s *Stream, protocol string) string {
	if c.pool != shared {
		return protocol
	}
	_ = s.SetReadDeadline(time.Now().Add(DialLimit)) // if it fails, so does the read
	var size [1]byte
	_, err := io.ReadFull(s, size[:])
	name := make([]byte, size[0])
	if err == nil {
		_, err = io.ReadFull(s, name)
	}
	if err != nil || s.SetReadDeadline(time.Time{}) != nil || !c.host.apart(string(name)) {
		return ""
	}
	return string(name)
}

// Connections returns how many are open, in both directions.
func (h *Host) Connections() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.limits.open)
}
