package standin

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net/netip"
	"unsafe"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Sessions returns a session.Crypto with no cryptography or encoding. Its datagrams have the real
// sizes, and it draws as much entropy as the real one, so a seed gives the same run with either.
// A data datagram has no bytes, and carries its message by reference: see Pack.
func Sessions() session.Crypto { return sessions{} }

type sessions struct{}

// parcel is a data datagram.
type parcel struct {
	anchor  [1]byte // first, so that a slice of it points at the parcel
	header  session.Header
	sealer  uint64 // its run, which stands for the authentication tag
	message wire.Message
}

// parcelOf returns the parcel that a datagram's empty Bytes point at, or nil if it has real ones.
func parcelOf(d *wire.Datagram) *parcel {
	if len(d.Bytes) == d.Size {
		return nil
	}
	return (*parcel)(unsafe.Pointer(unsafe.SliceData(d.Bytes)))
}

// Pack returns what a datagram holds, in a form that outlasts the call that handed it over.
func Pack(d *wire.Datagram) any {
	if p := parcelOf(d); p != nil {
		return p
	}
	return bytes.Clone(d.Bytes)
}

// Unpack returns the Bytes of the datagram that was packed.
func Unpack(content any) []byte {
	if p, ok := content.(*parcel); ok {
		return p.anchor[:0]
	}
	return content.([]byte)
}

// parcelBatch is how many parcels share one allocation.
const parcelBatch = 32

// endpoint is a session.Identity.
type endpoint struct {
	self    session.Remote
	network uint32
	entropy io.Reader
	drawn   [32]byte
	parcels []parcel
	opened  wire.Contents
}

func (sessions) Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) session.Identity {
	e := &endpoint{network: crc32.ChecksumIEEE(prologue), entropy: entropy}
	e.self = session.Remote{Key: ident.KeyOf(key), Run: e.drawKey()} // the static key
	e.drawKey()                                                      // the cookie secret
	return e
}

func (e *endpoint) drawKey() uint64 {
	if _, err := io.ReadFull(e.entropy, e.drawn[:]); err != nil {
		panic(err)
	}
	return binary.BigEndian.Uint64(e.drawn[:])
}

func (e *endpoint) Handshake(bool) session.Handshake { return &greeting{endpoint: e} }

func (e *endpoint) Cookie(addr netip.AddrPort, epoch uint64) session.Cookie {
	cookie := session.Cookie(addr.Addr().As16())
	binary.BigEndian.PutUint64(cookie[:], e.self.Run+epoch<<16+uint64(addr.Port()))
	return cookie
}

func (*endpoint) Header(d wire.Datagram) (session.Header, bool) {
	if p := parcelOf(&d); p != nil {
		return p.header, true
	}
	return session.Header{}, false
}

// cipher is the session.Cipher of a session with one run of a peer. Like the real one it refuses the datagrams of any other,
// whose index may be that of this session by chance.
type cipher struct {
	*endpoint
	remote uint64
}

var errUnauthentic = errors.New("another node has sealed the datagram")

func (e *endpoint) Seal(h session.Header, m wire.Message, _ []byte) wire.Datagram {
	if len(e.parcels) == 0 {
		e.parcels = make([]parcel, parcelBatch)
	}
	p := &e.parcels[0]
	*p, e.parcels = parcel{header: h, sealer: e.self.Run, message: m}, e.parcels[1:]
	return wire.Datagram{Size: session.Envelope + wire.Size(m), Bytes: p.anchor[:0]}
}

func (c *cipher) Open(_ session.Header, d wire.Datagram) (*wire.Contents, error) {
	e, p := c.endpoint, parcelOf(&d)
	if p.sealer != c.remote {
		return nil, errUnauthentic
	}
	messages := wire.AppendMessages(e.opened.Messages[:0], p.message)
	e.opened.Messages, e.opened.Carrier = messages, messages[len(messages)-1].Type()
	return &e.opened, nil
}

// greeting is a handshake whose second and third messages name their sender in the clear.
type greeting struct {
	endpoint *endpoint
	step     int
	remote   session.Remote
}

var errOtherNetwork = errors.New("the prologues differ")

func (g *greeting) Write(out, payload []byte) ([]byte, error) {
	e, start := g.endpoint, len(out)
	out = append(out, make([]byte, session.HandshakeOverheads()[g.step])...)
	if g.step < 2 {
		e.drawKey() // the ephemeral key
	}
	if g.step > 0 {
		body := out[start:]
		binary.BigEndian.PutUint32(body, e.network)
		binary.BigEndian.PutUint64(body[4:], e.self.Run)
		copy(body[12:], e.self.Key[:])
	}
	g.step++
	return append(out, payload...), nil
}

func (g *greeting) Read(message []byte) ([]byte, error) {
	payload := message[session.HandshakeOverheads()[g.step]:]
	g.step++
	if g.step == 1 {
		return payload, nil
	}
	if binary.BigEndian.Uint32(message) != g.endpoint.network {
		return nil, errOtherNetwork
	}
	g.remote = session.Remote{Run: binary.BigEndian.Uint64(message[4:]), Key: ident.Key(message[12:])}
	return payload, nil
}

func (g *greeting) Remote() session.Remote { return g.remote }
func (g *greeting) Cipher() session.Cipher { return &cipher{g.endpoint, g.remote.Run} }

// SealLater is never called, since a simulated host takes no runs.
func (*endpoint) SealLater(session.Header, *wire.Run) { panic("a stand-in has no bytes to seal") }

// Decrypt leaves all to Open.
func (*endpoint) Decrypt(session.Header, []byte) (text []byte, authentic bool) { return nil, false }
