package session

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"

	"github.com/flynn/noise"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Noise returns the Crypto of real nodes: Noise_XX_25519_AESGCM_SHA256, with the static key signed
// by the node's Ed25519 key.
func Noise() Crypto { return noiseCrypto{} }

// staticContext keeps the signature on a static key apart from those on blocks and votes.
const staticContext = "larkcast session key\x00"

var (
	noiseSuite     = noise.NewCipherSuite(dh25519{}, noise.CipherAESGCM, noise.HashSHA256)
	errCertificate = errors.New("the static key is not signed by the node's key")
)

type noiseCrypto struct{}

type noiseIdentity struct {
	config       noise.Config
	certificate  []byte // the Ed25519 key, and its signature on the static key
	cookieSecret [32]byte
	scratch      scratch
}

func (noiseCrypto) Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) Identity {
	static := must(noiseSuite.GenerateKeypair(entropy))
	public := ident.KeyOf(key)
	id := &noiseIdentity{
		config: noise.Config{
			CipherSuite: noiseSuite, Pattern: noise.HandshakeXX,
			Random: entropy, Prologue: prologue, StaticKeypair: static,
		},
		certificate: slices.Concat(public[:], ed25519.Sign(key, signedStatic(static.Public))),
	}
	must(io.ReadFull(entropy, id.cookieSecret[:]))
	return id
}

// must is for calls that fail only if the entropy source does, or if a constant here is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func signedStatic(static []byte) []byte { return append([]byte(staticContext), static...) }

func (id *noiseIdentity) Handshake(initiator bool) Handshake {
	config := id.config
	config.Initiator = initiator
	return &noiseHandshake{id: id, initiator: initiator, state: must(noise.NewHandshakeState(config))}
}

func (id *noiseIdentity) Cookie(addr netip.AddrPort, epoch uint64) Cookie {
	mac := hmac.New(sha256.New, id.cookieSecret[:])
	mac.Write(addr.AppendTo(binary.BigEndian.AppendUint64(nil, epoch)))
	return Cookie(mac.Sum(nil))
}

func (*noiseIdentity) Header(d wire.Datagram) (Header, bool) {
	b := d.Bytes
	if len(b) <= Envelope || len(b) > wire.MaxDatagram || kind(b[0]) != kindData {
		return Header{}, false
	}
	return Header{Index: index(b), Counter: binary.BigEndian.Uint32(b[prefixSize:]), Lag: b[lagOffset]}, true
}

type noiseHandshake struct {
	id        *noiseIdentity
	state     *noise.HandshakeState
	initiator bool
	remote    Remote
	// The keys for each direction, once the third message has passed.
	fromInitiator, fromResponder *noise.CipherState
}

func (h *noiseHandshake) Write(out, payload []byte) (message []byte, err error) {
	if h.state.MessageIndex() > 0 {
		payload = slices.Concat(h.id.certificate, payload)
	}
	message, h.fromInitiator, h.fromResponder, err = h.state.WriteMessage(out, payload)
	return message, err
}

func (h *noiseHandshake) Read(message []byte) (payload []byte, err error) {
	payload, h.fromInitiator, h.fromResponder, err = h.state.ReadMessage(nil, message)
	if err != nil || h.state.MessageIndex() == 1 {
		return payload, err
	}
	if len(payload) < certificateSize {
		return nil, errCertificate
	}
	key, signature := payload[:ed25519.PublicKeySize], payload[ed25519.PublicKeySize:certificateSize]
	static := h.state.PeerStatic()
	if !ed25519.Verify(key, signedStatic(static), signature) {
		return nil, errCertificate
	}
	h.remote = Remote{Key: ident.Key(key), Run: binary.BigEndian.Uint64(static)}
	return payload[certificateSize:], nil
}

func (h *noiseHandshake) Remote() Remote { return h.remote }

func (h *noiseHandshake) Cipher() Cipher {
	out, in := h.fromInitiator, h.fromResponder
	if !h.initiator {
		out, in = in, out
	}
	return &noiseCipher{out: gcmOf(out), in: gcmOf(in), scratch: &h.id.scratch}
}

// gcmOf returns the cipher itself, because the library's wrapper allocates for each packet.
func gcmOf(s *noise.CipherState) cipher.AEAD {
	key := s.UnsafeKey()
	return must(cipher.NewGCM(must(aes.NewCipher(key[:]))))
}

// scratch is the memory that all of a node's sessions work in, which therefore stays in the cache.
type scratch struct {
	nonce  [12]byte
	plain  [wire.MaxDatagram]byte
	parser wire.Parser
}

// nonceFor encodes a counter as Noise's AESGCM does.
func (s *scratch) nonceFor(counter uint32) []byte {
	binary.BigEndian.PutUint32(s.nonce[8:], counter)
	return s.nonce[:]
}

type noiseCipher struct {
	out, in cipher.AEAD
	scratch *scratch
}

func (c *noiseCipher) Seal(h Header, m wire.Message, buf []byte) wire.Datagram {
	b := binary.BigEndian.AppendUint32(appendPrefix(buf[:0], kindData, h.Index), h.Counter)
	b = append(b, h.Lag)
	b = slices.Grow(wire.Append(b, m), tagSize)
	sealed := c.out.Seal(b[headerSize:headerSize], c.scratch.nonceFor(h.Counter), b[headerSize:], b[:headerSize])
	b = b[:headerSize+len(sealed)]
	return wire.Datagram{Size: len(b), Bytes: b}
}

func (c *noiseCipher) Open(h Header, d wire.Datagram) (*wire.Contents, error) {
	if d.Opened != nil {
		return c.unpackOpened(d.Opened)
	}
	plain, err := c.in.Open(c.scratch.plain[:0], c.scratch.nonceFor(h.Counter), d.Bytes[headerSize:], d.Bytes[:headerSize])
	if err != nil {
		return nil, err
	}
	return c.scratch.parser.Unpack(plain)
}
