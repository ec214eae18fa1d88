//go:build !amd64 || purego

package edbatch

import (
	"errors"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

var errNotBuilt = errors.New("this build has no vector code")

// Chosen returns why no instruction set is in use.
func Chosen() (Choice, error) { return Choice{}, errNotBuilt }

// Verifier vouches for nothing in this build.
type Verifier struct{}

// AllValid returns false, which leaves the votes to the library.
func (*Verifier) AllValid([]byte, []*wire.Vote) bool { return false }
