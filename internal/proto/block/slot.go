package block

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// The signed bytes of a header begin with its version's domain, and every domain with anyDomain.
const (
	anyDomain     = "larkcast block "
	domainV1      = anyDomain + "1"
	domainCurrent = anyDomain + "2"
)

// Where fields lie in the signed bytes of a current header.
const (
	networkAt  = len(domainCurrent)
	seqAt      = networkAt + len(ident.Hash{}) + len(ident.Key{})
	replacesAt = seqAt + 8 + 2*len(ident.Hash{}) + len(Digest{}) + 4 + 1 + ExtensionSize - 1
	labelAt    = replacesAt + 2
)

// ErrNoHeader is ParseSigned's answer for a message that no node would take for a header.
var ErrNoHeader = errors.New("the message is not a block's header")

// Slot is the place in a key's history that a signature fills.
type Slot struct {
	Network  ident.Hash // SHA-256 of its name
	Seq      uint64
	Replaces bool
}

// ParseSigned returns the slot of the current header whose Signed bytes are message.
func ParseSigned(message []byte) (Slot, error) {
	if !bytes.HasPrefix(message, []byte(anyDomain)) {
		return Slot{}, ErrNoHeader
	}
	if !bytes.HasPrefix(message, []byte(domainCurrent)) || len(message) < labelAt ||
		len(message) != labelAt+int(message[labelAt-1]) || message[replacesAt] > 1 {
		return Slot{}, errors.New("the message is a block's header that is malformed or of another version")
	}
	return Slot{
		Network:  ident.Hash(message[networkAt:]),
		Seq:      binary.BigEndian.Uint64(message[seqAt:]),
		Replaces: message[replacesAt] == 1,
	}, nil
}
