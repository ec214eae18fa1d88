package answers

import (
	"crypto/sha256"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// requestSum is the start of the SHA-256 of a request's ID, or zero if it has none.
type requestSum [15]byte

func sumOf(id string) requestSum {
	if id == "" {
		return requestSum{}
	}
	sum := sha256.Sum256([]byte(id))
	return requestSum(sum[:])
}

// slot is an entry as a ledger keeps it, in 32 bytes. It shares the store's header once the block is saved.
type slot struct {
	*block.Header
	made    time.Duration
	request requestSum
	flags   uint8 // a bit for each of the entry's
}

func (e *entry) flags() [6]*bool {
	return [...]*bool{&e.witnessed, &e.elsewhere, &e.unsaved, &e.aboveHole, &e.confirmed, &e.returned}
}

// slot packs an entry with a header of its content and number.
func (e *entry) slot(h *block.Header) *slot {
	s := &slot{Header: h, made: e.made, request: e.request}
	for i, flag := range e.flags() {
		if *flag {
			s.flags |= 1 << i
		}
	}
	return s
}

func (s *slot) entry() entry {
	e := entry{Content: ContentOf(s.Header), seq: s.Seq, made: s.made, request: s.request}
	for i, flag := range e.flags() {
		*flag = s.flags&(1<<i) != 0
	}
	return e
}
