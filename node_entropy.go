package larkcast

import (
	"crypto/ed25519"
	"crypto/rand"
	"io"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

// systemEntropy draws session keys from the system. The core's own generator is seeded once, so
// whoever saw its state, as in a copy of a virtual machine, would know every later key.
type systemEntropy struct{ session.Crypto }

func (s systemEntropy) Identity(key ed25519.PrivateKey, prologue []byte, _ io.Reader) session.Identity {
	return s.Crypto.Identity(key, prologue, rand.Reader)
}
