package env

import (
	"cmp"
	"slices"
	"time"
)

// Wait is the time that others have had to make progress. Activity does not renew it: only a count that passes all earlier ones does.
// The zero value began with the clock.
type Wait struct {
	since    Time
	progress int64 // the highest so far
}

// WaitFrom returns a Wait that begins at some time.
func WaitFrom(at Time) Wait { return Wait{since: at} }

// Since returns when the wait began, or was last renewed.
func (w Wait) Since() Time { return w.since }

// Advance renews the wait if a count of progress is at least step above where it stood at the last renewal. It reports whether it has.
func (w *Wait) Advance(now Time, progress, step int64) bool {
	if progress-w.progress < step {
		return false
	}
	w.since, w.progress = now, progress
	return true
}

// Excuse leaves some time out of the wait, in which the node itself was in the way.
func (w *Wait) Excuse(d time.Duration) { w.since += d }

// Lasted reports whether the others have had some time without making progress.
func (w Wait) Lasted(e *Env, patience time.Duration) bool {
	return e.Waited(w.since, e.now) >= patience
}

// turn is one pass of the event loop.
type turn struct{ began, ended Time }

const (
	// LongTurn is the length from which a driver reports a turn.
	LongTurn = punctual
	// maxLongTurns of those span twice the longest time that a silent peer is given.
	maxLongTurns = 2048
)

// NoteLongTurn says that what the node has asked since Now read began has left only at ended.
func (e *Env) NoteLongTurn(began, ended Time) {
	e.longTurns = AppendLatest(e.longTurns, maxLongTurns, turn{began, ended})
}

// Waited returns how long others have had, until some time, to answer what the node asked at since. Now stands still
// while a busy machine takes its processor away, so that counts from the end of the turn. It is negative before then.
func (e *Env) Waited(since, until Time) time.Duration {
	i, _ := slices.BinarySearchFunc(e.longTurns, since, func(t turn, at Time) int { return cmp.Compare(t.ended, at) })
	if i < len(e.longTurns) && e.longTurns[i].began <= since {
		since = e.longTurns[i].ended
	}
	return until - since
}
