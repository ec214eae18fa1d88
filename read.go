package larkcast

import (
	"fmt"
	"io"

	"github.com/larkcast/larkcast/internal/host/processors"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

const (
	// A body is hashed while it is read if it has over hashBeside bytes. A smaller one is not worth a second processor.
	hashBeside = 2 << 20
	// readPiece is how much of it is read before the hash is told.
	readPiece = 256 << 10
)

// hashing is the hash of a body that has been begun.
type hashing struct {
	body   []byte
	hasher *shred.Hasher
}

// of returns the hasher if it is that of this very memory, and else nil.
func (h hashing) of(body []byte) *shred.Hasher {
	if len(body) == 0 || len(body) != len(h.body) || &body[0] != &h.body[0] {
		return nil
	}
	return h.hasher
}

// ReadDraft returns d with the next size bytes of r as its Body. It hashes them while they come, so a large block is
// published sooner than one that was read first. The draft has [Draft.NoCopy] set: never change its bytes.
func (n *Node) ReadDraft(d Draft, r io.Reader, size int) (Draft, error) {
	if err := checkSize("block", max(size, 0), MaxBlockSize); err != nil {
		return Draft{}, err
	}
	body, hasher := n.stock.Fresh(size), shred.NewHasher(size)
	piece, arrived := size, make(chan int, size/readPiece+1)
	defer close(arrived)
	if size > hashBeside {
		piece = readPiece
		processors.TakeAll()
		go func() {
			for upTo := range arrived {
				hasher.Advance(body[:upTo])
			}
		}()
	}
	for at := 0; at < size; at += piece {
		end := min(size, at+piece)
		if read, err := io.ReadFull(r, body[at:end]); err != nil {
			return Draft{}, fmt.Errorf("after %d of %d bytes: %w", at+read, size, err)
		}
		arrived <- end
	}
	d.Body, d.NoCopy, d.hashing = body, true, hashing{body, hasher}
	return d, nil
}
