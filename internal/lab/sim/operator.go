package sim

import (
	"errors"
	"regexp"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// operatorDelay is how long a node must have asked for an explicit call before its operator makes it.
const operatorDelay = 10 * time.Second

// lookEvery is how often the operator reads the status.
const lookEvery = time.Second

// operate declares a node ready that waits for peers which are gone for good. In any other case the
// promises have it get ready by itself.
func (h *host) operate(p *process) {
	var waited time.Duration
	var look func()
	look = func() {
		if waited += lookEvery; p.ready || p.paused {
			waited = 0
		} else if waited >= operatorDelay && h.world.plan.Deserted(h.clock()) {
			waited = 0
			p.do(func() {
				if why := p.core.Chain.Why(); why != "" && why != chain.Behind && why != chain.CannotSave {
					h.recorder.ForcedReady(h.clock())
					p.core.Chain.ForceReady()
				}
			})
		}
		p.after(lookEvery, look)
	}
	p.after(lookEvery, look)
}

var ruinedFile = regexp.MustCompile(`both copies in the file "(\w+)".*remove that file`)

// removeRuined does what the store's error tells an operator to, when rot has hit both copies of a small file.
func (h *host) removeRuined() {
	if _, err := store.Open(h.disk.files.Clone(), store.Options{Suite: h.world.suite}); errors.Is(err, store.ErrDamaged) {
		if named := ruinedFile.FindStringSubmatch(err.Error()); named != nil {
			_, _ = h.disk.files.Remove(named[1]), h.disk.files.Sync() // if this fails, so does the inventory
		}
	}
}
