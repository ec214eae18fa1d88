package driver

import (
	"runtime"

	"github.com/larkcast/larkcast/internal/host/processors"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// FullBatch is the datagrams with which a batch is full once the next is for another peer. Sending them takes many times
	// as long as waking the sender.
	FullBatch = 128
	// maxOutgoing fills it in any case.
	maxOutgoing = 256
	// MaxBatches is how many the sender may have before the owner waits. No priority applies among them.
	MaxBatches = 8
)

// outbox takes what the core sends to the socket, in order. The owner seals and writes a turn's few datagrams itself, so a
// quiet node wakes nobody. A full batch goes to the sender, if there is a processor for it, and so does all that follows
// until the sender has caught up. Only the owner calls the methods.
type outbox struct {
	next   *sendBatch
	packer packer

	queue, sent chan *sendBatch // to the sender and back; nil until it starts
	spare       []*sendBatch
	// handed and back count the batches that have left the owner's hands, and those of them that are known to be sealed.
	handed, back uint64
	waiting      []afterSealing // oldest first
}

// afterSealing is a call that waits until so many batches are back.
type afterSealing struct {
	sendBatches uint64
	call        func()
}

// full reports whether the batch should leave before d is added.
func (o *outbox) full(d *wire.Datagram) bool {
	p := o.next
	return p.datagrams >= FullBatch && p.entries[len(p.entries)-1].Addr != d.Addr
}

// flush sends what has been added, or hands it over.
func (o *outbox) flush() {
	for len(o.sent) > 0 {
		o.takeBack()
	}
	switch {
	case o.next.datagrams == 0:
	case o.handed > o.back || o.next.datagrams >= FullBatch && runtime.GOMAXPROCS(0) > 1:
		o.handOver()
	default:
		o.packer.send(o.next)
		o.handed, o.back = o.handed+1, o.back+1
	}
	for len(o.waiting) > 0 && o.waiting[0].sendBatches <= o.back {
		call := o.waiting[0].call
		o.waiting[0], o.waiting = afterSealing{}, o.waiting[1:]
		call()
	}
}

func (o *outbox) handOver() {
	if o.queue == nil {
		o.queue, o.sent = make(chan *sendBatch, MaxBatches), make(chan *sendBatch, MaxBatches)
		go send(o.queue, o.sent, o.packer.socket)
	}
	if o.handed-o.back == MaxBatches {
		o.takeBack()
	}
	o.queue <- o.next
	o.handed++
	if last := len(o.spare) - 1; last >= 0 {
		o.next, o.spare = o.spare[last], o.spare[:last]
	} else {
		o.next = new(sendBatch)
	}
}

func (o *outbox) takeBack() {
	o.spare = append(o.spare, <-o.sent)
	o.back++
}

// send is the sender's loop.
func send(queue <-chan *sendBatch, sent chan<- *sendBatch, socket udp.Socket) {
	k := packer{socket: socket}
	for p := range queue {
		processors.Hurry()
		k.send(p)
		sent <- p
	}
}

// after makes a call once all that has been added so far is sealed: at once, or in a later flush.
func (o *outbox) after(call func()) {
	sendBatches := o.handed + uint64(min(1, o.next.datagrams))
	if sendBatches == o.back {
		call()
		return
	}
	o.waiting = append(o.waiting, afterSealing{sendBatches, call})
}

// close waits for the sender, and ends it.
func (o *outbox) close() {
	for o.handed > o.back {
		o.takeBack()
	}
	if o.queue != nil {
		close(o.queue)
	}
}
