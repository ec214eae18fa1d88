package latency

import (
	"cmp"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Via is how a block came.
type Via string

// The ways. A push that was topped up, or that a pull only finished, is still ViaPush.
const (
	ViaPush         Via = "push"
	ViaRepair       Via = "pull_after_push"
	ViaAnnouncement Via = "pull_after_announcement"
	ViaHeads        Via = "pull_after_heads"
)

// Cause is something on which a block's time is spent.
type Cause uint8

// The causes.
const (
	Unheard  Cause = iota // no word of the block had reached the node
	Limited               // the same, while the node refused its producer's blocks for a limit
	Paused                // the node did not run, or did not read its socket
	Deferred              // the application said not yet
	Transfer              // the body was on its way
	Disk                  // the disk was writing, full or failing
	CPU                   // the node waited for a processor
	Causes                // the number of causes
)

func (c Cause) String() string {
	return [Causes]string{"unheard", "limited", "paused", "deferred", "transfer", "disk", "cpu"}[c]
}

// Timing is how long a live block took from its publish call to this node's disk.
type Timing struct {
	Header *block.Header
	Via    Via
	Took   time.Duration
	// Spent divides Took among the causes.
	Spent [Causes]time.Duration
	// Witnesses is how many peers gave a credible age.
	Witnesses int
	// Receiving, Rebuilding and Writing are the steps from the node's first word of the block, by its own clock alone.
	Receiving, Rebuilding, Writing time.Duration
}

// Cause returns what took most of the time.
func (t *Timing) Cause() Cause {
	longest := Unheard
	for cause := range Causes {
		if t.Spent[cause] > t.Spent[longest] {
			longest = cause
		}
	}
	return longest
}

// Time returns the timing of a block that has just been saved. limited says that its producer's blocks
// have been refused since it was published.
func (m *Meter) Time(h *block.Header, via Via, t *Trace, published Estimate, limited bool) Timing {
	now := m.env.Now()
	timing := Timing{Header: h, Via: via, Took: now - published.At, Witnesses: published.Witnesses}
	whole := cmp.Or(t.whole, now)
	enough := max(t.Heard, min(cmp.Or(t.Enough, whole), whole))
	timing.Receiving, timing.Rebuilding, timing.Writing = enough-t.Heard, whole-enough, now-whole
	// Each step lasts from the end of the one before. What a pause, a failing disk or a wait for a processor
	// covers of it is theirs.
	began := published.At
	step := func(cause Cause, end env.Time) {
		span := interval{began, max(began, end)}
		length := span.to - span.from
		paused := span.overlap(m.paused)
		failing := min(span.overlap(m.diskFailed), length-paused)
		left := length - paused - failing
		var starved time.Duration
		switch cause {
		case Unheard, Transfer:
			starved = min(m.starvedIn(span), left)
		case Disk:
			starved = min(max(m.starvedIn(span), WriteWait(m.env.Lag())), left)
		}
		timing.Spent[Paused] += paused
		timing.Spent[Disk] += failing
		timing.Spent[CPU] += starved
		timing.Spent[cause] += left - starved
		began = span.to
	}
	if limited {
		step(Limited, t.Heard)
	}
	step(Unheard, t.Heard)
	step(Deferred, t.accepted)
	step(Transfer, t.whole)
	step(Disk, now)
	return timing
}

type interval struct{ from, to env.Time }

// extend joins a later interval to this one if the two meet, and otherwise takes it instead.
func (i *interval) extend(from, to env.Time) {
	if from <= i.to && i.to > i.from {
		from = min(from, i.from)
	}
	*i = interval{from, to}
}

func (i interval) overlap(other interval) time.Duration {
	return max(0, min(i.to, other.to)-max(i.from, other.from))
}
