package bulk

import (
	"bytes"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// MaxHold is how long a push waits for the application's verdict. Its senders wait too, and then route around this node.
	MaxHold = 100 * time.Millisecond
	// maxHeld bounds the messages of all held pushes, each of one datagram at most.
	maxHeld = 4096
)

// heldPushes keeps back the messages of pushes whose verdict is on its way. To decline them would
// turn every push into a pull, since a judge in another process never answers at once.
type heldPushes struct {
	env    *env.Env
	handle func(from *peer.Peer, m wire.Message, waited time.Duration)
	byRef  map[block.Ref]*heldPush
	count  int // messages
	// replaying says that the messages being handled have been held already.
	replaying bool
}

type heldPush struct {
	messages []heldMessage
	timer    *env.Timer
}

type heldMessage struct {
	from    *peer.Peer
	message wire.Message
	arrived env.Time
}

// begin holds a push from the message that is being handled on, and reports whether it can.
func (hs *heldPushes) begin(ref block.Ref) bool {
	if hs.replaying || hs.count >= maxHeld {
		return false
	}
	if hs.byRef[ref] == nil {
		hs.byRef[ref] = &heldPush{timer: hs.env.After(MaxHold, func() { hs.replay(ref) })}
	}
	return true
}

// keep reports whether a message is of a held push, and has been put with it.
func (hs *heldPushes) keep(ref block.Ref, from *peer.Peer, m wire.Message, waited time.Duration) bool {
	push := hs.byRef[ref]
	if push == nil {
		return false
	}
	before, arrived := len(push.messages), hs.env.Now()-waited
	if s, ok := m.(*wire.Shred); ok {
		for ; s != nil; s = s.Next { // they lie in the socket's memory
			push.messages = append(push.messages, heldMessage{from, &wire.Shred{Block: s.Block, Index: s.Index, Data: bytes.Clone(s.Data)}, arrived})
		}
	} else {
		push.messages = append(push.messages, heldMessage{from, m, arrived})
	}
	if hs.count += len(push.messages) - before; hs.count >= maxHeld {
		hs.replay(ref)
	}
	return true
}

// release lets a push go on, if it is held, once the caller has returned.
func (hs *heldPushes) release(ref block.Ref) {
	if push := hs.byRef[ref]; push != nil {
		push.timer.Reset(0)
	}
}

func (hs *heldPushes) replay(ref block.Ref) {
	push := hs.byRef[ref]
	push.timer.Stop()
	delete(hs.byRef, ref)
	hs.count -= len(push.messages)
	hs.replaying = true
	for _, h := range push.messages {
		if !h.from.Gone {
			hs.handle(h.from, h.message, hs.env.Now()-h.arrived)
		}
	}
	hs.replaying = false
}
