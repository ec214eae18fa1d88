package overlay

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// longestHeadStart is how long a new node waits for its first dial-back. Longer gives proof to nodes
// whose peers are further away, and delays the first join of each node behind NAT.
const longestHeadStart = 300 * time.Millisecond

// headStart holds back a new node's Finds until its first dial-back has come. The node dials whoever the answers
// name, and those are then no strangers. In a small network none would be left to prove that it is reachable.
type headStart struct {
	timer *env.Timer // nil until it begins, which it does once in a run
	held  []func()
}

func (h *headStart) lasts() bool { return h.timer != nil && h.timer.Active() }

func (h *headStart) begin(e *env.Env) {
	if h.timer == nil {
		h.timer = e.After(longestHeadStart, h.release)
	}
}

func (h *headStart) hold(ask func()) { h.held = append(h.held, ask) }

func (h *headStart) end() {
	if h.lasts() {
		h.timer.Within(0)
	}
}

func (h *headStart) release() {
	for _, ask := range h.held {
		ask()
	}
	h.held = nil
}
