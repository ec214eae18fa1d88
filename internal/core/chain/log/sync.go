package log

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/env"
)

// Sync is the node's Phase, and the times of its present initial sync. Every part reads it, and only catchup.Tracker changes it.
type Sync struct {
	env      *env.Env
	phase    Phase
	reached  [Ready]env.Time // when the present or last start came to each of its phases, or Never
	id       uint32
	suspend  int // the number of the last that was noticed
	located  bool
	reviewed env.Time // when the node last looked whether it is behind
	watcher  func()   // or nil
}

// Watch has a function called after each event that makes the node ready, or ends that.
func (s *Sync) Watch(changed func()) { s.watcher = changed }

// Phase returns the present phase.
func (s *Sync) Phase() Phase { return s.phase }

// Advance is the only way to another phase. An event that cannot happen in the present one is a bug.
func (s *Sync) Advance(e Event) {
	next, ok := s.phase.Next(e)
	if !ok {
		panic(fmt.Sprintf("chain: event %d while %v", e, s.phase))
	}
	if e == Restarted {
		s.id = s.env.Rand.Uint32() | 1
		for p := range s.reached {
			s.reached[p] = env.Never
		}
	}
	changed := (s.phase == Ready) != (next == Ready)
	if s.phase = next; next.Starting() {
		s.reached[next] = s.env.Now()
	}
	if changed && s.watcher != nil {
		s.watcher()
	}
}

// Reached returns when the present initial sync came to one of its phases, or Never.
func (s *Sync) Reached(p Phase) env.Time { return s.reached[p] }

// WaitFrom moves the time from which the phase Waiting counts.
func (s *Sync) WaitFrom(at env.Time) { s.reached[Waiting] = at }

// FinishFrom moves the time from which the phase Finishing counts.
func (s *Sync) FinishFrom(at env.Time) { s.reached[Finishing] = at }

// StartID returns the number by which a sentry tells the present initial sync from the next. It is never zero.
func (s *Sync) StartID() uint32 { return s.id }

// Starting reports whether an initial sync is under way.
func (s *Sync) Starting() bool { return s.phase.Starting() }

// Informed reports whether enough peers have answered for the table of heads to stand for the network.
func (s *Sync) Informed() bool { return s.phase >= Fetching }

// Ready reports whether the node has checked its heads with its peers and caught up.
func (s *Sync) Ready() bool {
	return s.phase == Ready && !s.Asleep() && s.env.Now()-s.reviewed < staleReview
}

// staleReview is the age at which a review no longer shows that the node is ready. One turn of a starved node can take longer, and
// the calls that have waited for it come before the next review. A tick and a pause that is no suspend take less.
const staleReview = env.MinSuspend + 2*TickEvery

// NoteReview notes that the node looks whether it is behind.
func (s *Sync) NoteReview() { s.reviewed = s.env.Now() }

// Asleep reports whether the node has stood still, and has not begun an initial sync for that yet.
func (s *Sync) Asleep() bool { return s.env.LastSuspend().Number != s.suspend }

// NoteAwake ends that.
func (s *Sync) NoteAwake() { s.suspend = s.env.LastSuspend().Number }

// Located reports whether peers have told, in this run, where each producer's history begins.
func (s *Sync) Located() bool { return s.located }

// NoteLocated notes that they have.
func (s *Sync) NoteLocated() { s.located = true }

// WaitOver reports whether, at some time, the initial sync no longer waited for peers that had not answered.
func (s *Sync) WaitOver(at env.Time) bool {
	return s.phase >= Waiting && s.env.Waited(s.reached[Waiting], at) >= AnswerWait
}

// AwaitsAnswers reports whether the node is starting, and at some time still waited for peers to answer.
func (s *Sync) AwaitsAnswers(at env.Time) bool { return s.Starting() && !s.WaitOver(at) }

// AwaitsRef reports whether an initial sync waits for a block that is announced now, since it may have been published earlier.
// Refs can prolong an initial sync by one ServiceWindow after the wait. One that comes in that time counts if it is marked late.
func (s *Sync) AwaitsRef(late bool) bool {
	return s.AwaitsAnswers(s.env.Now()) || late && s.AwaitsAnswers(s.env.Now()-ServiceWindow)
}

// LongAnswered reports whether the answers in the present initial sync have made a quorum for AnswerWait.
func (s *Sync) LongAnswered() bool {
	return s.phase >= Sampling && env.WaitFrom(s.reached[Sampling]).Lasted(s.env, AnswerWait)
}
