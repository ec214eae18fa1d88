package session

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"net/netip"
	"slices"

	"github.com/flynn/noise"

	"github.com/larkcast/larkcast/internal/proto/gcm"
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
	errUnauthentic = errors.New("the datagram is not authentic")
)

type noiseCrypto struct{}

type noiseIdentity struct {
	config      noise.Config
	certificate []byte      // the Ed25519 key, and its signature on the static key
	cookies     hash.Hash   // keyed with a secret
	parser      wire.Parser // all sessions share it, so it stays in the cache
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
	var secret [32]byte
	must(io.ReadFull(entropy, secret[:]))
	id.cookies = hmac.New(sha256.New, secret[:])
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
	buf := make([]byte, 0, sha256.BlockSize)
	id.cookies.Reset()
	id.cookies.Write(addr.AppendTo(binary.BigEndian.AppendUint64(buf, epoch)))
	return Cookie(id.cookies.Sum(buf))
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
	// The library's own cipher would allocate for each packet.
	return &noiseCipher{out: must(gcm.New(out.UnsafeKey())), in: must(gcm.New(in.UnsafeKey())), parser: &h.id.parser}
}

type noiseCipher struct {
	out, in *gcm.Key
	parser  *wire.Parser
}

func (c *noiseCipher) Seal(h Header, m wire.Message, buf []byte) wire.Datagram {
	b := c.AppendSealed(buf[:0], h, m)
	return wire.Datagram{Size: len(b), Bytes: b}
}

func (c *noiseCipher) SealLater(h Header, run *wire.Run) { run.Sealer, run.First = c, h }

// AppendSealed implements wire.Sealer.
func (c *noiseCipher) AppendSealed(b []byte, h Header, m wire.Message) []byte {
	at := len(b)
	b = append(binary.BigEndian.AppendUint32(appendPrefix(b, kindData, h.Index), h.Counter), h.Lag)
	b, tail := wire.AppendHead(b, m)
	b = slices.Grow(b, len(tail)+tagSize)[:len(b)+len(tail)+tagSize]
	c.out.Seal(b[at:], headerSize, tail, h.Counter)
	return b
}

func (c *noiseCipher) Decrypt(h Header, datagram []byte) (text []byte, authentic bool) {
	return c.in.Open(datagram, headerSize, h.Counter)
}

func (c *noiseCipher) Open(h Header, d wire.Datagram) (*wire.Contents, error) {
	if d.Opened != nil {
		return c.parser.UnpackOpened(d.Opened)
	}
	text, authentic := c.Decrypt(h, d.Bytes)
	if !authentic {
		return nil, errUnauthentic
	}
	return c.parser.Unpack(text)
}
