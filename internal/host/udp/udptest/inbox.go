// Package udptest stands in for the receiving half of a udp.Socket, in tests that run in virtual time.
package udptest

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Inbox has the Read, Wait and Wake of a udp.Socket.
type Inbox struct {
	mu      sync.Mutex
	waiting []wire.Datagram
	wake    chan struct{}
}

// NewInbox returns an empty inbox.
func NewInbox() *Inbox { return &Inbox{wake: make(chan struct{}, 1)} }

// Put makes a datagram arrive.
func (in *Inbox) Put(d wire.Datagram) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting = append(in.waiting, d)
	in.Wake()
}

// readSize is the most datagrams that a Read returns: a few stripes, so that some are cut in two.
const readSize = 64

// Read returns the oldest datagrams.
func (in *Inbox) Read() (batch []wire.Datagram, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n := min(readSize, len(in.waiting))
	batch, in.waiting = in.waiting[:n], in.waiting[n:]
	return batch, len(in.waiting) > 0
}

// Wait uses none of its slack.
func (in *Inbox) Wait(limit, _ time.Duration) {
	in.mu.Lock()
	if len(in.waiting) > 0 {
		limit = 0
	}
	in.mu.Unlock()
	select {
	case <-in.wake:
	case <-time.After(limit):
	}
}

// Wake ends a Wait.
func (in *Inbox) Wake() {
	select {
	case in.wake <- struct{}{}:
	default:
	}
}
