package stream

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/ident"
)

// Kind says what an event tells.
type Kind uint8

// The kinds of event.
const (
	Start    Kind = iota + 1 // where a stream without a cursor begins
	Block                    // the next block of a producer
	Conflict                 // a producer has signed several blocks with one number
	Gap                      // blocks that nobody has; it ends the stream
)

// String returns the name of the event in the API.
func (k Kind) String() string { return [...]string{"none", "start", "block", "conflict", "gap"}[k] }

// Event is one step of a stream.
type Event struct {
	Kind Kind
	// Cursor resumes the stream after this event. Only a Block moves it.
	Cursor Cursor
	// Producer and Seq name the block, the number in conflict, or the first missing block.
	Producer ident.Key
	Seq      uint64

	// Header is a Block's header. Only NextBody sets Body.
	Header *block.Header
	Body   []byte

	// ID names a Conflict. It is the same on every node, whichever versions it has seen.
	ID string
	// Hashes are a Conflict's known versions, sorted. The node may not hold them all.
	Hashes []ident.Hash

	// Last is the last block that a Gap lacks.
	Last uint64
	// Checkpoint is the cursor of an application that accepts the loss of a Gap's blocks.
	Checkpoint Cursor
}

// ConflictID returns the stable name of the conflict over one sequence number.
func ConflictID(producer ident.Key, seq uint64) string {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("larkcast conflict 1"), producer[:]...), seq))
	return hex.EncodeToString(sum[:16])
}
