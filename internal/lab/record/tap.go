package record

import (
	"crypto/ed25519"
	"io"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// tap is a node's session.Crypto. It shows a Listener each message that is sealed or opened,
// but only the first of the shreds of one block that come together.
type tap struct {
	session.Crypto
	listener *Listener
}

type tappedIdentity struct {
	session.Identity
	listener *Listener
}

type tappedHandshake struct {
	session.Handshake
	listener *Listener
}

type tappedCipher struct {
	session.Cipher
	listener *Listener
	peer     *correspondent
}

func (t tap) Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) session.Identity {
	return tappedIdentity{t.Crypto.Identity(key, prologue, entropy), t.listener}
}

func (t tappedIdentity) Handshake(initiator bool) session.Handshake {
	return tappedHandshake{t.Identity.Handshake(initiator), t.listener}
}

func (t tappedHandshake) Cipher() session.Cipher {
	return &tappedCipher{t.Handshake.Cipher(), t.listener, t.listener.correspondent(t.Remote().Key)}
}

func (t *tappedCipher) Seal(h session.Header, m wire.Message, buf []byte) wire.Datagram {
	t.note(m)
	return t.Cipher.Seal(h, m, buf)
}

func (t *tappedCipher) SealLater(h session.Header, run *wire.Run) {
	for _, m := range run.Messages {
		t.note(m)
	}
	t.Cipher.SealLater(h, run)
}

func (t *tappedCipher) note(m wire.Message) {
	var room [1]wire.Message // most datagrams need no more
	for _, sent := range wire.AppendMessages(room[:0], m) {
		t.listener.sent(t.peer, sent)
	}
}

func (t *tappedCipher) Open(h session.Header, d wire.Datagram) (*wire.Contents, error) {
	contents, err := t.Cipher.Open(h, d)
	if err == nil {
		t.listener.delivered(t.peer, d.Addr, contents.Messages)
	}
	return contents, err
}
