//go:build amd64 && !purego

package edbatch

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxSigners is how many keys are collected before their terms are added.
const maxSigners = 2048

// signer is a key, and the sum of all that it has to be multiplied by.
type signer struct {
	key    ident.Key
	scalar uint512
}

// signers collects the keys of a batch, so that several votes by one key share its terms.
type signers struct {
	list  [maxSigners]signer
	count int
	// hints has the place in list of the latest key that began with these 14 bits. It is never cleared,
	// since a wrong hint only lists a key twice, and that gives the same sum.
	hints [1 << 14]uint16
}

// scalarOf returns where to add multiples of the key. There must be room for one more.
func (s *signers) scalarOf(key *ident.Key) *uint512 {
	hint := &s.hints[int(binary.LittleEndian.Uint16(key[:]))%len(s.hints)]
	if int(*hint) >= s.count || s.list[*hint].key != *key {
		*hint = uint16(s.count)
		s.list[s.count] = signer{key: *key}
		s.count++
	}
	return &s.list[*hint].scalar
}
