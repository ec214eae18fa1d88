package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Excuse is a cause for which a promise asks less than usual. Each is worked out from the plan and
// the faults, and lasts as long as its cause.
type Excuse string

// The excuses.
const (
	Unreachable Excuse = "unreachable"  // no honest holder, or too few nodes to confirm with, in reach
	Capacity    Excuse = "capacity"     // the links cannot carry the bytes in the time
	FewRelays   Excuse = "few_relays"   // one copy for each receiver already exceeds the mean
	DiskFailing Excuse = "disk_failing" // the disk is full or rots, or retention has passed
	Unlisted    Excuse = "unlisted"     // the producer is not in the node's list, or is over its limit
)

// CouldNotKnow is the excuse of a node that had a quorum, but no message that named a block and no holder to dial.
const CouldNotKnow Excuse = "could_not_know"

// The conditions for readiness have three exceptions of their own. They are tallied like excuses.
const (
	NotServed Excuse = "not_served" // the nodes that named a block were dishonest, had no copy, or a fault kept them below the stated rate
	Gone      Excuse = "gone"       // no disk had the block any more
	Forced    Excuse = "forced"     // the operator declared the node ready
)

// gettingReady is no excuse. It marks a slot that fell in the 10 s which a node has to get ready, and is judged by that.
const gettingReady Excuse = "getting_ready"

// Case is a sort of thing that the checker judges one at a time.
type Case string

// The cases.
const (
	Arrivals   Case = "arrivals"        // a block and an honest node that ran after it was published
	Starts     Case = "lagging_starts"  // a start or waking of an honest node that lacked a confirmed block
	Slots      Case = "slots"           // a slot of an honest producer that was up
	Numbers    Case = "numbers"         // a block that an honest producer signed
	Saves      Case = "saves"           // a saved block and a later look at that disk
	Means      Case = "relay_means"     // a measured block
	Runs       Case = "run_means"       // a run in which block data was sent
	Deliveries Case = "vote_deliveries" // a vote that got out and a node that was there for it
)

// Tally counts the cases of one sort, and those that passed only through an excuse.
type Tally struct {
	Cases   int64            `json:"cases"`
	Excused map[Excuse]int64 `json:"excused"`
	// Shares is Excused over Cases.
	Shares map[Excuse]float64 `json:"shares"`
	// GettingReady counts the slots that waited while their producer got ready in time.
	GettingReady int64 `json:"getting_ready,omitempty"`
}

// Tallies holds a Tally for each sort of case that came up.
type Tallies map[Case]*Tally

func (t Tallies) of(sort Case) *Tally {
	if t[sort] == nil {
		t[sort] = &Tally{Excused: map[Excuse]int64{}, Shares: map[Excuse]float64{}}
	}
	return t[sort]
}

// count adds one case. An empty excuse says that it was judged in full.
func (t Tallies) count(sort Case, excuse Excuse) {
	tally := t.of(sort)
	switch tally.Cases++; excuse {
	case "":
	case gettingReady:
		tally.GettingReady++
	default:
		tally.Excused[excuse]++
	}
}

// countMany adds cases, of which some passed only through an excuse.
func (t Tallies) countMany(sort Case, cases, excused int64, excuse Excuse) {
	if cases > 0 {
		t.of(sort).Cases += cases
	}
	if excused > 0 {
		t.of(sort).Excused[excuse] += excused
	}
}

// Add adds another run's tallies.
func (t Tallies) Add(other Tallies) {
	for sort, tally := range other {
		sum := t.of(sort)
		sum.Cases, sum.GettingReady = sum.Cases+tally.Cases, sum.GettingReady+tally.GettingReady
		for excuse, n := range tally.Excused {
			sum.Excused[excuse] += n
		}
	}
	t.divide()
}

func (t Tallies) divide() {
	for _, tally := range t {
		for excuse, n := range tally.Excused {
			tally.Shares[excuse] = float64(n) / float64(tally.Cases)
		}
	}
}

// Lines describes each sort of case, such as "slots: 1.20% unreachable, of 500".
func (t Tallies) Lines() (lines []string) {
	for _, sort := range slices.Sorted(maps.Keys(t)) {
		var parts []string
		for _, excuse := range slices.Sorted(maps.Keys(t[sort].Excused)) {
			parts = append(parts, fmt.Sprintf("%.3g%% %s", 100*t[sort].Shares[excuse], excuse))
		}
		if parts == nil {
			parts = []string{"none"}
		}
		line := fmt.Sprintf("%s: %s, of %d", sort, strings.Join(parts, ", "), t[sort].Cases)
		if n := t[sort].GettingReady; n > 0 {
			line += fmt.Sprintf(" (%.3g%% fell in the 10 s for getting ready)", 100*float64(n)/float64(t[sort].Cases))
		}
		lines = append(lines, line)
	}
	return lines
}
