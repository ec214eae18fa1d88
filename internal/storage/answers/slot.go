package answers

import (
	"crypto/sha256"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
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

// slot is an entry as its key's ledger keeps it, in 80 bytes. It never changes.
type slot struct {
	label   string
	hash    ident.Hash
	seq     uint64
	made    time.Duration
	request requestSum
	flags   uint8 // a bit for each of the entry's
}

func (e *entry) flags() [6]*bool {
	return [...]*bool{&e.witnessed, &e.elsewhere, &e.unsaved, &e.aboveHole, &e.confirmed, &e.returned}
}

func (e *entry) slot() *slot {
	s := &slot{label: e.Label, hash: e.Hash, seq: e.seq, made: e.made, request: e.request}
	for i, flag := range e.flags() {
		if *flag {
			s.flags |= 1 << i
		}
	}
	return s
}

func (l *ledger) entryOf(s *slot) entry {
	e := entry{Content: Content{l.key, s.hash, s.label}, seq: s.seq, made: s.made, request: s.request}
	for i, flag := range e.flags() {
		*flag = s.flags&(1<<i) != 0
	}
	return e
}
