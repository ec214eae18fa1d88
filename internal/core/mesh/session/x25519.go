package session

import (
	"errors"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

var errLowOrder = errors.New("the public key is a point of low order")

// dh25519 gives the results of noise.DH25519, which derives a public key again for each exchange.
// Key exchanges are most of the work of a restart: see journal/restart-of-a-machine.md.
type dh25519 struct{}

func (dh25519) DHLen() int     { return x25519.Size }
func (dh25519) DHName() string { return "25519" }

func (dh25519) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	var private, public x25519.Key
	if _, err := io.ReadFull(entropy, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

func (dh25519) DH(private, public []byte) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(private), (*x25519.Key)(public)) {
		return nil, errLowOrder
	}
	return shared[:], nil
}
