package providers

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A holder is asked every watchEvery, which keeps their session. It is asked less often if all of a node's services would be under watchesApart apart.
	watchEvery, watchesApart = 3 * time.Second, 400 * time.Millisecond
	// A full answer names one in four of the most records. After maxMisses, this node's has probably given way.
	maxMisses = 2 * serviceRecords / wire.MaxProviders
)

// watch follows one announcement. Records are only in memory, so the provider keeps asking the closest holder that has shown
// its record. The holders cannot all restart without that one. The watch ends if there are many providers, who would crowd it.
type watch struct {
	*Directory
	offer   *offer
	holders []ident.Key // the first is asked
	shown   bool        // it has named this node
	crowded bool        // its last answer was full
	misses  int
}

// current is false once there is a later announcement, or the offer has ended. All deferred work asks it first.
func (w *watch) current() bool { return w.offer.watch == w }

func (w *watch) rest() {
	if len(w.holders) > 0 && w.misses < maxMisses {
		w.Env.After(max(watchEvery, time.Duration(len(w.offers))*watchesApart), w.look)
	}
}

func (w *watch) look() {
	if !w.current() {
		return
	}
	w.Overlay.Reach(w.holders[0], func(p *peer.Peer) {
		if p == nil {
			w.see(nil)
			return
		}
		w.Overlay.Hold(p, 2*watchEvery)
		w.inquire(p, w.offer.service, func(m *wire.Providers) { w.see(m.Keys) }, w.miss)
	})
}

// see takes the providers that the holder names.
func (w *watch) see(keys []ident.Key) {
	wasCrowded := w.crowded
	w.crowded = len(keys) == wire.MaxProviders
	switch {
	case !w.current():
	case slices.Contains(keys, w.Self):
		w.shown, w.misses = true, 0
		w.rest()
	case w.crowded && !w.shown:
	case w.crowded:
		w.miss()
	case w.shown:
		if !wasCrowded { // more holders may be about to restart, or to come back
			w.offer.pause = firstPause
		}
		w.announce(w.offer)
	default:
		w.holders = w.holders[1:]
		w.rest()
	}
}

// miss takes a question that has shown nothing. A holder that stays silent loses its session, which ends the doubt.
func (w *watch) miss() {
	if w.crowded || !w.shown {
		w.misses++
	}
	w.rest()
}
