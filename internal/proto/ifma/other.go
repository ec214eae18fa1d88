//go:build !amd64 || purego

package ifma

import (
	"errors"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

var errNotBuilt = errors.New("this build has no vector code")

// Usable returns why this package cannot be used.
func Usable() error { return errNotBuilt }

// Verifier vouches for nothing in this build.
type Verifier struct{}

// AllValid returns false, which leaves the votes to the library.
func (*Verifier) AllValid([]byte, []*wire.Vote) bool { return false }
