package votes

import "github.com/larkcast/larkcast/internal/env"

// silence tells when no peer hears the node. A quiet voter never uses up its credit, so nothing else would stop
// it from accepting votes that go nowhere. Only answers count: a node can hear peers that do not hear it.
type silence struct {
	env *env.Env
	// waiting says that something that needs an answer has been sent since the last answer, first at since.
	waiting bool
	since   env.Time
	// ended is when the last silence that had lasted came to an end.
	ended env.Time
	// everAnswered is false for a node that has always been alone.
	everAnswered bool
}

// sent notes that something is on its way to a peer, or would be if there were one.
func (s *silence) sent() {
	if !s.waiting {
		s.waiting, s.since = true, s.env.Now()
	}
}

// answered notes a peer's answer to a handoff or a poll. Polls go on while casts are refused, so they end a silence.
func (s *silence) answered() {
	if s.lasts() {
		s.ended = s.env.Now()
	}
	s.waiting, s.everAnswered = false, true
}

// lastedSince reports whether a silence has lasted at any moment after a time.
func (s *silence) lastedSince(t env.Time) bool { return s.lasts() || s.ended > t }

// lasts reports whether the node has waited for any answer for too long to take more votes.
func (s *silence) lasts() bool {
	return s.waiting && s.env.Now()-s.since > longestSilence+lateMisses*s.env.Lag()
}
