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

// readBody is a body whose hash has been begun. No caller can reach its bytes, so the hash stays theirs.
type readBody struct {
	bytes  []byte
	hasher *shred.Hasher
}

// opened returns the draft with the bytes that it has read as its Body. One that has a Body forgets them, and their hash.
func (d Draft) opened() Draft {
	if d.Body != nil {
		d.read = readBody{}
	} else if d.read.hasher != nil {
		d.Body, d.NoCopy = d.read.bytes, true
	}
	return d
}

// ReadDraft returns d with the next size bytes of r as its block. It hashes them while they come, so a large block is
// published sooner than one that was read first. The draft keeps them to itself: its Body is nil, and setting that discards them.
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
	d.Body, d.read = nil, readBody{body, hasher}
	return d, nil
}
