package driver

import (
	"runtime"

	"github.com/larkcast/larkcast/internal/host/processors"
	"github.com/larkcast/larkcast/internal/proto/parallel"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// Behind is the wait of a read from which the owner gets help with it.
	Behind = 3 * Slack / 2
	// MaxOpeners is how many goroutines then share the read, of which the owner is one.
	MaxOpeners = 3
	// LeastShared is the fewest bytes that are worth waking them for.
	LeastShared = 192 << 10
	// openPart is how many datagrams one of them takes at a time.
	openPart = 32
)

// openAhead opens a read. If the owner is behind, that is hashed too, and the work is shared among the processors. The owner waits for the others,
// so they can read the core's keys without a lock.
func (d *Driver) openAhead(core Core, batch []wire.Datagram, bytes int) {
	if len(batch) < 2 { // which holds no run of shreds
		return
	}
	if len(d.opened) < len(batch) {
		d.opened = make([]wire.Opened, len(batch)+len(batch)/2)
	}
	if bytes < LeastShared || batch[0].Waited < Behind || runtime.GOMAXPROCS(0) == 1 {
		core.OpenAhead(batch, d.opened)
		return
	}
	parallel.Each(min(MaxOpeners, runtime.GOMAXPROCS(0)), (len(batch)+openPart-1)/openPart, func(_, part int) {
		processors.Hurry()
		first, end := part*openPart, min((part+1)*openPart, len(batch))
		core.OpenAhead(batch[first:end], d.opened[first:end])
		shred.HashAhead(batch[first:end])
	})
}
