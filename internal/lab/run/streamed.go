package run

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/larkcast/larkcast"
)

// writeEvery is how often a block that is being built has its new bytes written.
const writeEvery = 10 * time.Millisecond

var errSlotMissed = errors.New("the node was not there at the slot")

// stream writes a slot's block to the node while it is built, and seals it at the slot. It reports false
// if it has not, because the node was away at either end or has restarted.
func (m *member) stream(ctx context.Context, index int, body []byte, offered func()) (sealed bool) {
	slot := m.lab.plan.Slots[index]
	if !m.lab.until(ctx, slot.At-slot.Build) {
		return false
	}
	p, ready := m.awake()
	if !ready {
		return false
	}
	ctx, cancel := p.within(ctx)
	defer cancel()
	var (
		id           larkcast.BlockID
		err          error
		returned     = make(chan struct{})
		source, pipe = io.Pipe()
	)
	go func() {
		defer close(returned)
		defer source.Close()
		answer, failure := p.client.PublishStream(ctx, larkcast.Draft{}, source, confirmWait)
		id, err = answer.BlockID, failure
	}()
	defer pipe.CloseWithError(errSlotMissed)
	for written := 0; written < len(body); {
		if !m.lab.until(ctx, min(m.lab.Now()+writeEvery, slot.At)) {
			return false
		}
		n, refused := pipe.Write(body[written:slot.WrittenAt(m.lab.Now())])
		if written += n; refused != nil {
			return false
		}
	}
	if now, ready := m.awake(); now != p || !ready {
		return false
	}
	offered()
	pipe.Close()
	if <-returned; m.answered(p, index, id, err) {
		m.publish(ctx, p, index, larkcast.Draft{Seq: id.Seq, Body: body})
	}
	return true
}
