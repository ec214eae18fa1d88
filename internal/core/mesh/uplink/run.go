// Package uplink decides what leaves the node next, and when.
package uplink

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Last is the rank of Repair that waits for all other Repair, Private or not.
const Last = math.MaxInt64

// Run is messages for one peer that leave back to back, as far as the link's rate allows.
type Run struct {
	To    *peer.Peer
	Class wire.Class
	Block block.Ref // the block whose data this is, or zero
	// Rank orders the runs of one queue, lowest first. Equal ranks leave in the order of queueing.
	Rank     int64
	Messages []wire.Message // not changed, so many runs may share one slice
	// Bytes is their WireSize, if the caller knows it, and else zero.
	Bytes int
	// Spare marks Live data that nobody needs unless other data is lost. It waits in a queue of its
	// own, which waits for all other Live data, yields to Repair and is no part of any Backlog.
	Spare bool
	// Private marks Repair for a private peer, which has no other source. It waits in a queue of its own, with the same share as Live.
	Private bool
	// Rare says that all nodes wait for the run, and that no other node can send it. A host that lags makes up more time for it.
	Rare bool
	// Joins lets the run take along others that wait for the same peer and are due soon after it. Their ranks
	// must be times. Each separate send costs both ends a packet and a wake-up.
	Joins bool
	// Pace, if not zero, is the rate at which the run leaves, whatever the link is believed to carry.
	Pace float64
	// Wanted, if set, is asked when the run's turn comes. If it says no, the run is discarded.
	Wanted func() bool
	// Left, if set, is called when the last message has left, or with false if it never will.
	Left func(sent bool)
	// Discarded, if set, is told before that which messages never will. A run may end between two of its turns.
	Discarded func([]wire.Message)
}

// Sender is the uplink, as the rest of the core uses it.
type Sender interface {
	// Send queues one message. It counts a drop and returns false if the class's queue is full.
	Send(to *peer.Peer, class wire.Class, m wire.Message) bool
	// Queue is Send for a run. When it returns false, none of the run's functions is called.
	Queue(Run) bool
	// Withdraw discards the Live runs of a block, spare or not. A run that is merely unwanted keeps its memory until
	// its turn, and on a busy link a spare one never has a turn.
	Withdraw(block.Ref)
	// Piggyback sends a small message as Control, with the next datagram that goes to the peer anyway. If none does, the
	// message goes alone in the second half of the given time. compose is called once, when it is to leave, so
	// it can say all that has gathered meanwhile. It returns nil if there is nothing left to say, and must not call Piggyback.
	Piggyback(to *peer.Peer, within time.Duration, compose func() wire.Message)
	// SendRaw queues a datagram that needs no session as Control. It keeps d.Bytes.
	SendRaw(d wire.Datagram) bool
	// Reply sends, or drops and counts, a small answer that any peer can draw at will. It goes as Control,
	// ahead of all data, so without a limit a peer with a fast link could fill a slow uplink.
	Reply(to *peer.Peer, m wire.Message)
	// Backlog returns the bytes that wait in a class.
	Backlog(wire.Class) int
	// Rates returns what the link is believed to carry, in bytes a second on the wire.
	Rates() (up, down float64)
	// Sustained returns the uplink's rate, or what the host has lately managed of it if that is less.
	Sustained() float64
	// Congestion returns what peers report of the way out.
	Congestion() Congestion
	// FlowRate returns the bytes a second to which block data for one peer is limited. It is usually infinite.
	FlowRate(to *peer.Peer) float64
}

// Congestion is what most peers agree on, so it is the state of the node's own uplink or of one that it shares.
// A third of them cannot make it look worse. It is zero where they send no reports.
type Congestion struct {
	// Limited says that the uplink has lately been given more than it carries. Its rate is now what it delivered then.
	Limited bool
	// Filtered says that the node may be cut off for seconds if more comes than the downlink's rate.
	Filtered bool
}

// WireSize returns the most that sending some messages puts on the wire.
func WireSize(messages ...wire.Message) (bytes int) {
	for _, m := range messages {
		bytes += wire.Size(m) + wire.MaxEnvelope + wire.IPOverhead
	}
	return bytes
}
