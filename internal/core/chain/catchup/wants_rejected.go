package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// MaxRejected is how many rejected headers of one producer are remembered, whatever the others do.
	MaxRejected = 64
	// sharedRejections is how many are at least, of all producers together. About older ones the application is asked again.
	sharedRejections = 1 << 16
)

// latestRejections is those, each with its serial. When recent is full, it takes the place of earlier.
type latestRejections struct {
	recent, earlier map[block.Ref]uint64
	size            int
	serial          uint64
}

// RememberRejections empties the memory that all producers share, and sets its size.
func (ws *Wants) RememberRejections(size int) {
	ws.validation.shared = latestRejections{recent: map[block.Ref]uint64{}, size: size}
}

// HasRejected reports whether the node remembers that its application rejected a block.
func (ws *Wants) HasRejected(l *log.Log, h *block.Header) bool { return ws.hasRejected(l, h.Ref()) }

func (ws *Wants) hasRejected(l *log.Log, ref block.Ref) bool {
	b, shared := ws.backlogs.Of(l), &ws.validation.shared
	return max(shared.recent[ref], shared.earlier[ref]) > b.doubted || slices.Contains(b.rejected, ref)
}

func (ws *Wants) addRejection(l *log.Log, ref block.Ref) {
	b, shared := ws.backlogs.Of(l), &ws.validation.shared
	b.rejected = env.AppendLatest(b.rejected, MaxRejected, ref)
	if len(shared.recent) >= shared.size {
		shared.recent, shared.earlier = map[block.Ref]uint64{}, shared.recent
	}
	shared.serial++
	shared.recent[ref] = shared.serial
}

// withdrawRejection notes that the application has changed its mind. It may have about the whole run, which is surveyed afresh.
func (ws *Wants) withdrawRejection(l *log.Log, ref block.Ref) {
	b := ws.backlogs.Of(l)
	b.rejected = slices.DeleteFunc(b.rejected, func(r block.Ref) bool { return r == ref })
	b.doubted, b.judged, b.survey = ws.validation.shared.serial, [2]env.Time{}, survey{}
}
