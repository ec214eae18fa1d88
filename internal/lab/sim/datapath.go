package sim

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// This file charges for datagrams, and models the goroutines that the real driver has beside the owner: the openers and the
// sender. A process that is scheduled has one thread for all, as a real one with one processor does.

// cargo is what a datagram holds, as far as its cost depends on that.
type cargo uint8

const (
	otherCargo cargo = iota
	manifestCargo
	shredCargo
)

func cargoOf(tag wire.Tag) cargo {
	switch {
	case tag.Class != wire.Live:
		return otherCargo
	case tag.Payload == 0:
		return manifestCargo
	}
	return shredCargo
}

// chargeRead charges for the datagram at an index of the socket's buffer.
func (p *process) chargeRead(at int) {
	waiting := p.socket.waiting
	switch d := &waiting[at]; d.value.cargo {
	case otherCargo:
		p.spend(receiveCost)
	case manifestCargo:
		p.spend(manifestCost)
	case shredCargo:
		if before := &waiting[max(0, at-1)]; at == 0 || before.value.cargo != shredCargo || before.value.from != d.value.from || d.at-before.at > session.FollowTime {
			p.spend(loneCost)
		}
		own := openCost
		if !p.scheduled() && p.socket.bytes >= driver.LeastShared && p.busy-d.at >= driver.Behind {
			own /= driver.MaxOpeners
			p.host.cpu += openCost - own
		}
		p.spend(own + keepCost)
	}
}

// senderLead is about how much work the sender may have before the owner waits for it.
const senderLead = driver.MaxBatches * driver.FullBatch * 3 / 2 * sealCost

// chargeSend charges for a datagram, which may need a call of its own, and returns when it leaves the node.
// The real sender takes a turn's first full batch too, but only once that is full. Here the owner sends that one.
func (p *process) chargeSend(c cargo, call bool) (leaves time.Duration) {
	p.spend([...]time.Duration{otherCargo: queueCost, manifestCargo: stripeCost, shredCargo: listCost}[c])
	work := sealCost
	if call {
		work += callCost
	}
	if p.handed++; p.scheduled() || p.handed <= driver.FullBatch && p.senderBusy <= p.busy {
		p.spend(work)
		return p.busy
	}
	p.host.cpu += work
	p.senderBusy = max(p.senderBusy, p.busy) + work
	if wait := p.senderBusy - senderLead - p.busy; wait > 0 {
		p.busy, p.host.cpu = p.busy+wait, p.host.cpu-wait
	}
	return p.senderBusy
}
