package votes

import (
	"testing"
	"time"
)

// cutUpstream leaves a sentry in touch with its private peer alone.
func (n *node) cutUpstream(validator *node) {
	n.reaches = func(other *node) bool { return other == validator }
}

func TestVotesThatEndAtASentryWhichIsCutOffAreCountedAndMoreAreRefused(t *testing.T) {
	const rate = 50
	w := newWorld(t, 6, 0)
	validator, sentry, far := w.nodes[0], w.nodes[1], w.nodes[2]
	validator.hideBehind(w.nodes[1:2])
	before := w.vote(w.nodes[:1], rate, 2*time.Second)
	sentry.cutUpstream(validator)
	taken, refused := w.votePatiently(w.nodes[:1], rate, 12*time.Second)
	sentry.reaches = nil
	w.run(3 * time.Second)
	after := w.vote(w.nodes[:1], rate, time.Second)
	w.run(2 * Window)
	w.expect(w.nodes, after, 1)
	lost := 0
	for _, data := range append(before, taken...) {
		if far.got[data] == 0 {
			lost++
		}
	}
	// The sentry cannot know what became of the votes since its last poll.
	counted := w.counted("drop_vote_not_spread")
	if counted < lost || counted > lost+rate || lost > 4*rate {
		t.Errorf("%d votes were lost, %d counted and %d refused", lost, counted, refused)
	}
}

func TestSentriesTogetherKeepWithinTheirValidatorsDownlink(t *testing.T) {
	w := newWorld(t, 6, 0, func(w *world) { w.nodes[0].down = 4 * mbit })
	validator := w.nodes[0]
	validator.hideBehind(w.nodes[1:4])
	cast := w.vote(w.nodes[4:], 1000, 6*time.Second) // about half of the downlink
	before := validator.received
	cast = append(cast, w.vote(w.nodes[4:], 1000, 5*time.Second)...)
	if share := float64(validator.received-before) / 5 / validator.down; share > pushedShare {
		t.Errorf("votes took %.2f times the downlink", share)
	}
	w.nodes[1].dead = true
	cast = append(cast, w.vote(w.nodes[4:], 1000, 3*time.Second)...)
	w.run(Window)
	w.expect(w.nodes[:1], cast, 1)
}

func TestAValidatorWithAnotherSentryLosesNothing(t *testing.T) {
	w := newWorld(t, 6, 0)
	validator := w.nodes[0]
	validator.hideBehind(w.nodes[1:3])
	w.clock.After(2*time.Second, func() { w.nodes[1].cutUpstream(validator) })
	taken, refused := w.votePatiently(w.nodes[:1], 500, 12*time.Second)
	w.run(2 * Window)
	w.expect(w.nodes[2:], taken, 1)
	if counted := validator.counted("drop_vote_not_spread"); refused+counted > 0 {
		t.Errorf("%d casts were refused, and %d counted as not spread", refused, counted)
	}
}
