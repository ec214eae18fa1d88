package standin_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/standin"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestSessions_RefuseAnotherPeersDatagrams(t *testing.T) {
	entropy := rand.NewChaCha8([32]byte{})
	identity := func(seed byte) session.Identity {
		return standin.Sessions().Identity(ed25519.NewKeyFromSeed(append(make([]byte, 31), seed)), nil, entropy)
	}
	node := identity(0)
	connect := func(peer session.Identity) (own, theirs session.Cipher) {
		ends := [2]session.Handshake{node.Handshake(true), peer.Handshake(false)}
		for step := range 3 {
			message, _ := ends[step%2].Write(nil, nil)
			if _, err := ends[1-step%2].Read(message); err != nil {
				t.Fatal(err)
			}
		}
		return ends[0].Cipher(), ends[1].Cipher()
	}
	own, peer := connect(identity(1))
	_, other := connect(identity(2))
	if _, err := own.Open(session.Header{}, peer.Seal(session.Header{}, &wire.Hint{}, nil)); err != nil {
		t.Errorf("the peer's datagram is refused: %v", err)
	}
	if _, err := own.Open(session.Header{}, other.Seal(session.Header{}, &wire.Hint{}, nil)); err == nil {
		t.Error("another peer's datagram with the same index is taken")
	}
}
