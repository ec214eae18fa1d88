package larkcast

import (
	"context"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/stream"
)

// Block is a block that is hash-checked and on this node's disk.
type Block struct {
	BlockID
	Size int
	// Body belongs to the caller.
	Body []byte
}

// Conflict says that a producer signed several blocks with one sequence number. The stream delivers
// one of them, [Node.Fetch] gets the others by hash, and choosing is the application's job.
type Conflict struct {
	// ID is the same on every node. A conflict may be told more than once.
	ID       string `json:"id"`
	Producer Key    `json:"producer"`
	Seq      uint64 `json:"seq"`
	Hashes   []Hash `json:"hashes"`
}

// EventKind says what an [Event] tells.
type EventKind string

// The kinds of event.
const (
	// EventStart comes first in a stream with no cursor. Its Cursor is where the stream begins.
	EventStart EventKind = "start"
	// EventBlock delivers the next block of a producer.
	EventBlock EventKind = "block"
	// EventConflict comes before any block whose predecessor is not the cursor's.
	EventConflict EventKind = "conflict"
)

// Event is one step of a [BlockStream].
type Event struct {
	Kind EventKind
	// Cursor resumes the stream after this event, on this node or any other.
	Cursor   Cursor
	Block    Block    // for EventBlock
	Conflict Conflict // for EventConflict
}

// BlockStream delivers each producer's blocks once, in order and with no gaps. It reads from the
// disk at its caller's pace, so it never holds up the node and needs no closing. It is for one goroutine.
type BlockStream struct {
	// SkipBodies makes Next leave Block.Body nil, and so read nothing from the disk.
	SkipBodies bool

	node     *Node
	follower *stream.Follower
	gap      *GapError
}

// Follow returns the stream of what comes after a cursor. With the empty cursor it begins at the
// oldest block that the node retains, or at [Config.Checkpoint].
func (n *Node) Follow(after Cursor) (*BlockStream, error) {
	if after == "" {
		return &BlockStream{node: n, follower: stream.FollowFromStart(n.store)}, nil
	}
	cursor, err := after.parse()
	if err != nil {
		return nil, err
	}
	return &BlockStream{node: n, follower: stream.Follow(n.store, cursor)}, nil
}

// Next waits for the next event. A [*GapError] or [ErrClosed] ends the stream. After any other
// error, the context's included, the stream is where it was.
func (s *BlockStream) Next(ctx context.Context) (Event, error) {
	for s.gap == nil {
		if err := s.node.interrupted(ctx); err != nil {
			return Event{}, err
		}
		changed := s.node.store.Changed()
		e, ok, err := s.poll()
		switch {
		case err != nil:
			return Event{}, err
		case ok && e.Kind == stream.Gap:
			s.gap = &GapError{Producer: e.Producer, First: e.Seq, Last: e.Last, Checkpoint: Cursor(e.Checkpoint.String())}
		case ok:
			return eventOf(e), nil
		default:
			select {
			case <-changed:
			case <-ctx.Done():
			case <-s.node.life.Done():
			}
		}
	}
	return Event{}, s.gap
}

func (s *BlockStream) poll() (stream.Event, bool, error) {
	if s.SkipBodies {
		e, ok := s.follower.Next()
		return e, ok, nil
	}
	return s.follower.NextBody()
}

func eventOf(e stream.Event) Event {
	event := Event{Kind: EventKind(e.Kind.String()), Cursor: Cursor(e.Cursor.String())}
	switch e.Kind {
	case stream.Block:
		event.Block = blockOf(e.Header, e.Body)
	case stream.Conflict:
		event.Conflict = Conflict{ID: e.ID, Producer: e.Producer, Seq: e.Seq, Hashes: append([]Hash(nil), e.Hashes...)}
	}
	return event
}

func idOf(h *block.Header) BlockID { return BlockID{Producer: h.Producer, Seq: h.Seq, Hash: h.Hash} }

func blockOf(h *block.Header, body []byte) Block {
	return Block{BlockID: idOf(h), Size: int(h.Size), Body: body}
}

// Checkpoint returns the cursor that follows every block that a ready node can deliver now.
// Follow it to see only newer blocks, or give it to a new node as [Config.Checkpoint].
func (n *Node) Checkpoint() (Cursor, error) {
	if err := n.Ready(); err != nil {
		return "", err
	}
	cursor := stream.Cursor(n.store.Floors())
	for _, producer := range n.store.Producers() {
		cursor = cursor.Advance(n.head(producer))
	}
	return Cursor(cursor.String()), nil
}

// head returns the last of a producer's blocks that a stream can reach. Its hash is zero if unknown.
func (n *Node) head(producer Key) store.Position {
	head := store.Position{Producer: producer, Seq: n.store.Head(producer)}
	if versions := n.store.Versions(producer, head.Seq); len(versions) > 0 {
		head.Hash = versions[0].Hash
	} else if latest := n.store.Latest(producer); latest != nil && latest.Seq == head.Seq {
		head.Hash = latest.Hash
	}
	return head
}

func (c Cursor) parse() (stream.Cursor, error) {
	cursor, err := stream.Parse(string(c))
	if err != nil {
		return nil, explained{err, ErrInvalid}
	}
	return cursor, nil
}
