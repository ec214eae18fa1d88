// Package env is all that the protocol core knows of the outside: a clock that it is told, timers,
// seeded randomness, jobs for workers and counters. An Env has one owner and no locks.
package env

import (
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"time"
)

// Time is a reading of the node's monotonic clock, whose zero is arbitrary but not in the future.
// It keeps running while the host is suspended.
type Time = time.Duration

// Never is later than every deadline.
const Never Time = math.MaxInt64

// Work says what a job does. Drivers choose a worker by it, and the simulator a duration.
type Work uint8

// The kinds of job. Write jobs run one at a time, in the order of their start.
const (
	Encode           Work = iota // hash and erasure-code a block; Units is bytes
	Rebuild                      // decode a block and check its hash; Units is bytes
	VerifyVotes                  // Units is votes
	VerifyBackground             // verify votes at low priority, which may take long; Units is votes
	Read                         // read from the store; Units is bytes
	Sign                         // call an application's signer, which may never return
	Lookup                       // match a list with an application's pool, which may never return; Units is the list's bytes
	Write                        // change the store and sync; Units is bytes
)

// Arithmetic is bytes, by what is done with them. The simulator prices a job by it.
type Arithmetic struct {
	Chained int // hashed in one chain, which takes one processor however many there are
	Hashed  int // hashed in independent parts
	Coded   int // that go into the erasure code, and that come out
}

// Plus returns the sum.
func (a Arithmetic) Plus(b Arithmetic) Arithmetic {
	return Arithmetic{a.Chained + b.Chained, a.Hashed + b.Hashed, a.Coded + b.Coded}
}

// Job is work too slow for the core's owner.
type Job struct {
	Work  Work
	Units int
	// Arithmetic is what an Encode or a Rebuild job does.
	Arithmetic Arithmetic
	// Unsynced says that a Write job does not wait for the disk to take its bytes.
	Unsynced bool
	// Run is called on a worker. It must touch no state of the core.
	Run func()
	// Done is called on the owner after Run, and never from inside Start.
	Done func()
}

// Counter names a count of events in snake_case. A count of drops starts with "drop_".
type Counter string

// Env is one node's view of the outside.
type Env struct {
	// Rand is the core's only randomness. It is cryptographically strong if its seed is secret.
	Rand *rand.Rand
	// Entropy is the source behind Rand, for code that wants bytes.
	Entropy *rand.ChaCha8
	Log     *slog.Logger
	// Start hands a job to the driver and returns at once. Callers bound their outstanding jobs.
	Start func(Job)

	now      Time
	wall     time.Time
	timers   timerHeap
	periodic map[time.Duration]*Timer // the latest one of each period
	armed    uint64
	rounds   int    // of timers, since the clock last moved
	roundEnd uint64 // the order of this round's last timer
	fired    int    // timers, after fewRounds
	lag      lagMeter
	suspend  Suspend
	ran      reading // when the owner was last known to run
	// longTurns has the latest, in order.
	longTurns []turn
	counts    map[Counter]uint64
}

// New returns an Env whose clocks read now and wall.
func New(seed [32]byte, now Time, wall time.Time, log *slog.Logger, start func(Job)) *Env {
	source := rand.NewChaCha8(seed)
	return &Env{
		Rand: rand.New(source), Entropy: source, Log: log, Start: start,
		now: now, wall: wall, ran: reading{now, wall}, periodic: map[time.Duration]*Timer{}, counts: map[Counter]uint64{},
	}
}

// Now reads the monotonic clock. It stands still while one event is handled.
func (e *Env) Now() Time { return e.now }

// Wall reads the wall clock, which may be wrong and may jump.
func (e *Env) Wall() time.Time { return e.wall }

// SetClock moves the clocks without firing timers.
func (e *Env) SetClock(now Time, wall time.Time) {
	now = max(e.now, now)
	if now > e.now {
		e.rounds, e.roundEnd, e.fired = 0, e.armed, 0
	}
	e.NoteRunning(now, wall)
	e.now, e.wall = now, wall
}

// Count adds one to a counter.
func (e *Env) Count(c Counter) { e.counts[c]++ }

// Add adds n to a counter.
func (e *Env) Add(c Counter, n int) { e.counts[c] += uint64(n) }

// Counts returns a copy of every counter.
func (e *Env) Counts() map[Counter]uint64 { return maps.Clone(e.counts) }
