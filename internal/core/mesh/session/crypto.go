package session

import (
	"crypto/ed25519"
	"io"
	"net/netip"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Crypto is all the cryptography of sessions and the encoding of the messages that they carry.
// One value may serve many nodes at once.
type Crypto interface {
	// Identity makes one run of one node. Handshakes succeed only between equal prologues.
	Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) Identity
}

// Identity holds the secrets of one run of a node.
type Identity interface {
	Handshake(initiator bool) Handshake
	// Cookie returns a value that only this Identity can compute.
	Cookie(addr netip.AddrPort, epoch uint64) Cookie
	// Header reads the clear part of a data datagram. It returns false for any other datagram.
	Header(d wire.Datagram) (Header, bool)
}

// Cookie proves that its bearer receives what is sent to an address.
type Cookie [16]byte

// Handshake is one end of an exchange of three messages. Each carries a payload, and is longer than that by
// its entry in HandshakeOverheads. The first payload is not secret, but the handshake fails if any is changed.
// A Handshake is of no use after an error.
type Handshake interface {
	// Write appends this end's next message to out.
	Write(out, payload []byte) ([]byte, error)
	// Read takes the other end's next message.
	Read(message []byte) (payload []byte, err error)
	// Remote is valid once the other end's last message was read.
	Remote() Remote
	// Cipher is valid after the third message.
	Cipher() Cipher
}

// HandshakeOverheads returns the lengths of the three messages of a Handshake, without their payloads.
func HandshakeOverheads() [3]int { return [3]int{helloBody, welcomeBody, finishBody} }

// Remote is whom a handshake has authenticated.
type Remote struct {
	Key ident.Key
	Run uint64 // differs each time that the node starts
}

// Header is the clear part of a data datagram.
type Header = wire.Header

// Cipher protects the messages of one session, in both directions.
type Cipher interface {
	// Seal returns a datagram of Envelope bytes more than m. Its Bytes are appended to buf[:0].
	Seal(h Header, m wire.Message, buf []byte) wire.Datagram
	// SealLater makes a run ready for the host to seal. h is the header of its first datagram.
	SealLater(h Header, run *wire.Run)
	// Decrypt does the arithmetic of Open in the datagram's own bytes, and returns its text if it is authentic.
	// Several goroutines may call it at once.
	Decrypt(h Header, datagram []byte) (text []byte, authentic bool)
	// Open returns what a datagram holds, and may change its bytes. That lasts as long as they do, and as wire.Parser says.
	Open(h Header, d wire.Datagram) (*wire.Contents, error)
}
