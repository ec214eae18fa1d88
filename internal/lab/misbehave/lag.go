package misbehave

import (
	"crypto/ed25519"
	"io"
	"math"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Crypto returns an honest Crypto, except that a mute node's datagrams tell the lag of its manner.
func (f *Filter) Crypto(honest session.Crypto) session.Crypto { return lyingCrypto{honest, f} }

type (
	lyingCrypto struct {
		session.Crypto
		filter *Filter
	}
	lyingIdentity struct {
		session.Identity
		filter *Filter
	}
	lyingHandshake struct {
		session.Handshake
		filter *Filter
	}
	lyingCipher struct {
		session.Cipher
		filter *Filter
	}
)

func (l lyingCrypto) Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) session.Identity {
	return lyingIdentity{l.Crypto.Identity(key, prologue, entropy), l.filter}
}

func (l lyingIdentity) Handshake(initiator bool) session.Handshake {
	return lyingHandshake{l.Identity.Handshake(initiator), l.filter}
}

func (l lyingHandshake) Cipher() session.Cipher { return lyingCipher{l.Handshake.Cipher(), l.filter} }

func (l lyingCipher) Seal(h session.Header, m wire.Message, buf []byte) wire.Datagram {
	return l.Cipher.Seal(l.told(h), m, buf)
}

func (l lyingCipher) SealLater(h session.Header, run *wire.Run) { l.Cipher.SealLater(l.told(h), run) }

func (l lyingCipher) told(h session.Header) session.Header {
	if manner := l.filter.manner.Load(); manner != nil && l.filter.mute.Load() {
		switch manner.ClaimLag {
		case scenario.NoLag:
			h.Lag = 0
		case scenario.MostLag:
			h.Lag = math.MaxUint8
		}
	}
	return h
}
