package block

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// The signed bytes of a header begin with its version's domain, and every domain with anyDomain.
const (
	anyDomain = "larkcast block "
	domainV1  = anyDomain + "1"
	domainV2  = anyDomain + "2"
	domainV3  = anyDomain + "3"
)

// Where fields lie in the signed bytes of a V2 or V3 header.
const (
	networkAt  = len(domainV2)
	seqAt      = networkAt + len(ident.Hash{}) + len(ident.Key{})
	parityAt   = seqAt + 8 + 2*len(ident.Hash{}) + len(Digest{}) + 4 + 1
	replacesAt = parityAt + ExtensionSize - 1
	labelAt    = replacesAt + 2
)

// ErrNoHeader is ParseSigned's answer for a message that no node would take for a header.
var ErrNoHeader = errors.New("the message is not a block's header")

// Slot is the place in a key's history that a signature fills.
type Slot struct {
	Network  ident.Hash // SHA-256 of its name
	Seq      uint64
	Replaces bool
	// Content is the SHA-256 of the signed bytes, and the same for a retry. For V3 it has zeros for Root.Parity,
	// on which no block depends, and which a retry may have signed apart.
	Content ident.Hash
}

// ParseSigned returns the slot of the V2 or V3 header whose Signed bytes are message.
func ParseSigned(message []byte) (Slot, error) {
	if !bytes.HasPrefix(message, []byte(anyDomain)) {
		return Slot{}, ErrNoHeader
	}
	content, appendix := message, 0
	if bytes.HasPrefix(message, []byte(domainV3)) && len(message) >= labelAt {
		content, appendix = bytes.Clone(message), AppendixSize
		clear(content[parityAt:][:len(Digest{})])
	}
	if appendix == 0 && !bytes.HasPrefix(message, []byte(domainV2)) || len(message) < labelAt ||
		len(message) != labelAt+int(message[labelAt-1])+appendix || message[replacesAt] > 1 {
		return Slot{}, errors.New("the message is a block's header that is malformed or of another version")
	}
	return Slot{
		Network:  ident.Hash(message[networkAt:]),
		Seq:      binary.BigEndian.Uint64(message[seqAt:]),
		Replaces: message[replacesAt] == 1,
		Content:  sha256.Sum256(content),
	}, nil
}
