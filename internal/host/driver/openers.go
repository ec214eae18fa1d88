package driver

import (
	"runtime"

	"github.com/larkcast/larkcast/internal/host/processors"
	"github.com/larkcast/larkcast/internal/proto/parallel"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A read of leastShared bytes is opened by up to maxOpeners goroutines, of which the owner is one. Less is not worth waking them.
	leastShared, maxOpeners = 192 << 10, 3
	// Nor is a read that has waited for less than behind, since the owner then keeps up by itself.
	behind = 3 * Slack / 2
	// openPart is how many datagrams one of them takes at a time.
	openPart = 32
)

// openAhead opens a read. If the owner is behind, that is hashed too, and the work is shared among the processors. The owner waits for the others,
// so they can read the core's keys without a lock.
func (d *Driver) openAhead(core Core, batch []wire.Datagram, bytes int) {
	if len(d.opened) < len(batch) {
		d.opened = make([]wire.Opened, len(batch)+len(batch)/2)
	}
	if bytes < leastShared || batch[0].Waited < behind || runtime.GOMAXPROCS(0) == 1 {
		core.OpenAhead(batch, d.opened)
		return
	}
	parallel.Each(min(maxOpeners, runtime.GOMAXPROCS(0)), (len(batch)+openPart-1)/openPart, func(_, part int) {
		processors.Hurry()
		first, end := part*openPart, min((part+1)*openPart, len(batch))
		core.OpenAhead(batch[first:end], d.opened[first:end])
		shred.HashAhead(batch[first:end])
	})
}
