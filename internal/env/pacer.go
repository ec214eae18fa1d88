package env

import "time"

// Pacer spaces out work by the time at which all that was booked is due to be done. The zero value is idle.
type Pacer struct{ due Time }

// Book adds work that takes some time, and begins no earlier than from. A from in the past gives credit for
// that much idle time, and so allows a burst.
func (p *Pacer) Book(from Time, takes time.Duration) { p.due = max(p.due, from) + takes }

// Limit forgives the work that would end after latest.
func (p *Pacer) Limit(latest Time) { p.due = min(p.due, latest) }

// Due returns when the booked work ends.
func (p Pacer) Due() Time { return p.due }

// Wait returns how long the booked work still takes.
func (p Pacer) Wait(now Time) time.Duration { return max(0, p.due-now) }
