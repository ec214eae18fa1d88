package link

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// TCP's segments share the queues and the loss of a link with UDP. Policers, blocks of UDP and the MTU spare them.
// One that is sure, such as an acknowledgement, is lost only in an outage.

// burstTime is how long a run of losses outlasts an idle link. A node that is calling sends nothing but a SYN each second or two.
const burstTime = 100 * time.Millisecond

// CountFrame counts a datagram that goes by TCP as the node does, which cannot know how its frames share packets.
func (p *Port) CountFrame(to, size int, tag wire.Tag) { p.count(to, size+wire.IPOverhead, tag) }

// SendSegment is Send for a segment of so many bytes on the wire.
func (p *Port) SendSegment(now time.Duration, to, size int, sure bool) Flight {
	left, drop := p.up.pass(now, size, sure, DropUpQueue, DropUpLoss)
	if drop == Passed && p.cutFrom(to) {
		drop = DropPartition
	}
	if drop != Passed {
		return Flight{Drop: p.drop(drop)}
	}
	return Flight{At: left + p.topology.Delay(p.node, to)}
}

// ReceiveSegment is Receive for a segment.
func (p *Port) ReceiveSegment(now time.Duration, size int, sure bool) (time.Duration, Drop) {
	at, drop := p.down.pass(now, size, sure, DropDownQueue, DropDownLoss)
	if drop != Passed {
		return 0, p.drop(drop)
	}
	return at, Passed
}

// pass returns when a segment has left the pipe, or else one of two causes.
func (p *pipe) pass(now time.Duration, size int, sure bool, full, lost Drop) (time.Duration, Drop) {
	if sure && p.lossStarts < 1 {
		return p.carry(now, size), Passed
	}
	if now-p.freeAt > burstTime { // the mean stays the same
		p.losing = p.chance(p.lossStarts / (p.lossStarts + 1 - p.lossGoesOn))
	}
	left, queued := p.enqueue(now, size)
	switch {
	case !queued:
		return 0, full
	case p.lose():
		return 0, lost
	}
	return left, Passed
}
