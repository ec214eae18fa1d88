package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The kinds of fault that no scenario file can name. Duplication and reordering are a Degrade.
const (
	ClockJump scenario.Kind = "clock_jump" // the wall clock is wrong by Offset
	FullDisk  scenario.Kind = "full_disk"  // writes that need room fail
	BitRot    scenario.Kind = "bit_rot"    // a stored byte changes, once
	LostFile  scenario.Kind = "lost_file"  // the newest segment is deleted, once
	AppCrash  scenario.Kind = "app_crash"  // the application loses what it has not committed, and is down
	Suspend   scenario.Kind = "suspend"    // a pause in which the monotonic clock stands still
	Unlist    scenario.Kind = "unlist"     // the node's network file lacks Producer
	// Move gives one node a new address, or each of several that of the next, once. They must be down then.
	Move scenario.Kind = "move"
	// Unresolved makes the nodes' lookups of the bootstrap Names fail. A running node keeps its last answer.
	Unresolved scenario.Kind = "unresolved"
)

// Forever is later than any run's end.
const Forever = time.Duration(math.MaxInt64 / 4)

// Fault is an event with its nodes drawn. Churn is Kill and Join faults of one node each.
type Fault struct {
	At    time.Duration
	For   time.Duration // zero: it lasts
	Kind  scenario.Kind // any but scenario.VoteRate, which is in Votes.Phases
	Nodes []int
	Churn bool
	// Manner is for Mute.
	Manner scenario.Manner

	Disk     scenario.Disk   // Kill, PowerLoss
	OneWay   bool            // Partition
	Link     link.Conditions // Degrade; without Cuts
	Fsync    time.Duration   // SlowDisk
	Offset   time.Duration   // ClockJump
	Producer int             // Unlist: a node's index
	Names    []int           // Unresolved: the indexes of bootstrap nodes
}

// Until returns when the fault is undone, or Forever.
func (f *Fault) Until() time.Duration {
	if f.For == 0 {
		return Forever
	}
	return f.At + f.For
}

// Moves returns the faults of the kind Move, in order of time.
func (p *Plan) Moves() []Fault {
	moves := slices.DeleteFunc(slices.Clone(p.Faults), func(f Fault) bool { return f.Kind != Move })
	slices.SortStableFunc(moves, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return moves
}

// Transport returns that of all nodes. They have the product's default only if some node lacks UDP at some time.
func (p *Plan) Transport() wire.Transport {
	if slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.NoUDP }) || slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.Link.NoUDP }) {
		return wire.Auto
	}
	return wire.UDP
}

// Step is what a driver does to a node.
type Step string

// The steps. A node that is killed while paused starts again unpaused.
const (
	Start    Step = "start" // a joiner's first start, or a restart with Action.Disk
	Kill     Step = "kill"
	CutPower Step = "cut_power" // it may also hit a node that is down
	Pause    Step = "pause"
	Resume   Step = "resume"
	Rot      Step = "rot"    // damage one stored byte
	Unlink   Step = "unlink" // delete the newest segment
	Set      Step = "set"    // only State changes; the node may be down
)

// Action is one step on one node.
type Action struct {
	At    time.Duration
	Node  int
	Do    Step
	Disk  scenario.Disk `json:",omitzero"` // for Start; Empty for a joiner's first
	State State         `json:",omitzero"` // in force from now on, whatever the step
}

// State is the sum of the lasting faults on a node. The zero value is a healthy node.
type State struct {
	Link        link.Conditions `json:",omitzero"`
	Fsync       time.Duration   `json:",omitzero"` // if not zero, what each sync takes
	ClockOffset time.Duration   `json:",omitzero"` // added to the wall clock
	DiskFull    bool            `json:",omitzero"`
	Manner      scenario.Manner `json:",omitzero"` // while mute
	AppDown     bool            `json:",omitzero"`
	Mute        bool            `json:",omitzero"`
	Corrupt     bool            `json:",omitzero"`
	Suspended   bool            `json:",omitzero"` // the monotonic clock stands still
	Unlisted    []int           `json:",omitzero"` // the producers that its network file lacks
	Unresolved  []int           `json:",omitzero"` // the bootstrap nodes whose names it cannot look up
}
