package larkcast

import (
	"errors"
	"time"

	"github.com/larkcast/larkcast/internal/storage/consumer"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Consumer is a named reader, for whom the node keeps every block that it has not acknowledged, even
// past the retention window. If that fills the disk, the node stops saving rather than discard them.
type Consumer struct {
	Name string `json:"name"`
	// Cursor follows the last acknowledged block. Pass it to [Node.Follow].
	Cursor Cursor `json:"cursor"`
}

// CreateConsumer durably adds a consumer that has seen everything up to a cursor, or returns the one
// of that name unchanged. The empty cursor is where the node's history begins, and is [ErrNotReady]
// until a new node has learnt where that is. Just after a producer was added or blocks were skipped, the call waits for that, for 10 s at most.
//
// A name is 1 to 64 letters, digits, '.', '_' or '-'. A node has at most 64 consumers.
func (n *Node) CreateConsumer(name string, after Cursor) (_ Consumer, err error) {
	changed := n.store.Changed()
	cursor, begun := stream.Origin(n.store)
	late := time.NewTimer(stream.Patience)
	defer late.Stop()
	for waits := after == "" && n.store.Begun(); waits && !begun && len(n.store.Proposed()) == 0; {
		select {
		case <-changed:
		case <-late.C:
			waits = false
		case <-n.life.Done():
			return Consumer{}, ErrClosed
		}
		changed = n.store.Changed()
		cursor, begun = stream.Origin(n.store)
	}
	if after != "" {
		if cursor, err = after.parse(); err != nil {
			return Consumer{}, err
		}
	}
	if _, exists := n.store.Consumers.Marks(name); !exists && after == "" && !begun {
		return Consumer{}, errorOf(ErrNotReady, "%v: it has yet to learn where its history begins", ErrNotReady)
	}
	if err := n.store.Consumers.Create(name, cursor); err != nil && !errors.Is(err, consumer.ErrExists) {
		return Consumer{}, translate(err)
	}
	return n.Consumer(name)
}

// Consumer returns the consumer of a name, or [ErrNotFound].
func (n *Node) Consumer(name string) (Consumer, error) {
	acked, found := n.store.Consumers.Marks(name)
	if !found {
		return Consumer{}, translate(consumer.ErrUnknown)
	}
	return Consumer{Name: name, Cursor: Cursor(stream.Cursor(acked).String())}, nil
}

// ConsumerSize returns how many positions a consumer's cursor has, or [ErrNotFound]. Its cost does not grow with them.
func (n *Node) ConsumerSize(name string) (int, error) {
	size, found := n.store.Consumers.Size(name)
	if !found {
		return 0, translate(consumer.ErrUnknown)
	}
	return size, nil
}

// Consumers returns every consumer, sorted by name.
func (n *Node) Consumers() []Consumer {
	all := []Consumer{}
	for _, name := range n.store.Consumers.Names() {
		if c, err := n.Consumer(name); err == nil {
			all = append(all, c)
		}
	}
	return all
}

// Ack durably releases the blocks that a stream from a cursor would not deliver. A position that may be of another
// network or branch releases only what the node's headers prove, and only from such a one does Ack move a consumer back.
func (n *Node) Ack(name string, through Cursor) error {
	cursor, err := through.parse()
	if err != nil {
		return err
	}
	for i, m := range cursor {
		if m == (position.Mark{Position: m.Position}) {
			cursor[i] = n.store.Consumers.Acknowledged(name, m.Producer).Proven(m.Position, n.store.History(m.Producer), n.store.Network())
		}
	}
	return translate(n.store.Consumers.Ack(name, cursor))
}

// AckBlocks is Ack for blocks or siblings that a stream of this node has delivered, and for the earlier ones of their
// producers that had been saved by then. Its cost does not depend on how many other producers there are.
// For blocks that may have come from another node, pass [CursorFrom] their positions to Ack, which is also faster.
func (n *Node) AckBlocks(name string, through ...BlockID) error {
	marks := position.Marks{}
	for i, id := range through {
		if !position.Position(id).Valid() || id.Hash == (Hash{}) {
			return errorOf(ErrInvalid, "block %d of %d needs a producer, a hash, and a seq from 1 to %d", i+1, len(through), uint64(position.MaxSeq))
		}
		from, begun := marks[id.Producer]
		if !begun {
			from = n.store.Consumers.Acknowledged(name, id.Producer)
		}
		marks.Advance(from.Through(position.Position(id), n.store.History(id.Producer), n.store.Network()))
	}
	return translate(n.store.Consumers.Ack(name, marks.Sorted()))
}

// DeleteConsumer durably removes a consumer, and with it its claim on blocks.
func (n *Node) DeleteConsumer(name string) error { return translate(n.store.Consumers.Delete(name)) }
