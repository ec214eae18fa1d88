// Package record holds what happened in a run: what clients sent and got, and what the links counted.
// Its times are the plan's: they count from the start of measuring.
package record

import (
	"iter"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Mode says what kind of run a record is of.
type Mode string

// The modes.
const (
	Simulated Mode = "sim"
	Real      Mode = "run"
)

// Record is a whole run, or one machine's part of it.
type Record struct {
	Mode     Mode
	Strategy string
	// Scenario, with the size and seed of the run, gives the plan. It is nil for a plan made by hand.
	Scenario *scenario.Scenario
	// Tolerance is how far apart two times must be before their order proves anything: zero in a
	// simulation, and on real machines the lag between an event and its time stamp.
	Tolerance time.Duration
	// StatusLag is how long a node's application may take to learn that it is ready or unready.
	StatusLag time.Duration `json:",omitzero"`
	// Machines is how many a real run was dealt over, and Origin when it began to measure.
	Machines int       `json:",omitzero"`
	Origin   time.Time `json:",omitzero"`
	// Outside is partitions that were made from outside the lab, and so are in no plan.
	Outside []plan.Fault `json:",omitempty"`
	Hosts   []Host       // one for each machine of a real run
	Nodes   []*Node      // in a whole run, one for each node of the plan, in order
}

// Block names one version of a block.
type Block struct {
	Producer ident.Key
	Seq      uint64
	Hash     ident.Hash
}

// BlockOf returns the block that a header names.
func BlockOf(h *block.Header) Block { return Block{h.Producer, h.Seq, h.Hash} }

// Node is everything that was seen of one node and its application, over all its restarts.
type Node struct {
	Index int
	// ByPositions says that its application stores one position for each producer, and no cursor.
	ByPositions bool `json:",omitempty"`
	// History is what was done to the node, with the times at which it really was. It gives the
	// spans in which the node was up and honest.
	History      []plan.Action               `json:",omitempty"`
	Barred       []Span                      `json:",omitempty"` // it was started, and had no room to make a store
	Failures     []Failure                   `json:",omitempty"`
	Readiness    []Readiness                 `json:",omitempty"`
	Forced       []time.Duration             `json:",omitempty"` // when its operator declared it ready
	Publishes    []Publish                   `json:",omitempty"`
	Replacements []Replacement               `json:",omitempty"`
	Reads        []Read                      `json:",omitempty"`
	Saves        []Save                      `json:",omitempty"`
	Steps        []Steps                     `json:",omitempty"`
	Inventories  []Inventory                 `json:",omitempty"`
	Stream       []Event                     `json:",omitempty"`
	Handed       map[block.Ref]int           `json:",omitempty"` // the least depth, which is the largest subtree
	HandedAt     map[block.Ref]time.Duration `json:",omitempty"` // when it last took on that subtree
	Hints        []Hint                      `json:",omitempty"` // those that it signed and pushed, in order
	Heard
	Numbering
	// Traffic has totals from the start of measuring, and the counts of each block from its publish.
	Traffic link.Counts
	// Early has the part of those counts of blocks that is from before measuring, such as the hints of the first measured one.
	Early    link.Counts `json:",omitzero"`
	Backlog  Backlog     `json:",omitzero"`
	Votes    Votes
	Rounds   Rounds                 `json:",omitzero"`
	Counters map[env.Counter]uint64 `json:",omitempty"`
	Cost     Cost
}

// Backlog is the worst moment at which a simulated node handed more block data to a TCP connection.
type Backlog struct {
	At    time.Duration
	To    int
	Class wire.Class
	// Excess is how many more bytes then waited for the connection than it takes in 0.2 s.
	Excess int
}

// Failure is something that no fault explains, such as a process that exited by itself.
type Failure struct {
	At     time.Duration
	Reason string
}

// Readiness is a change of a node's readiness. A node starts out not ready.
type Readiness struct {
	At    time.Duration
	Ready bool
}

// Publish is a slot that was offered to its producer. A skipped slot has none.
type Publish struct {
	Slot        int
	At          time.Duration // of the first call
	Sent        ident.Hash    // of the bytes that the client sent
	Answer      Block         `json:",omitzero"`  // the producer's name for it; zero if it gave none
	Earlier     []Block       `json:",omitempty"` // other names, from before its application had to publish it again
	Again       int           `json:",omitzero"`  // how often a producer that had lost the block took it under the same name
	Confirmed   bool
	ConfirmedAt time.Duration
	Siblings    []ident.Hash `json:",omitempty"` // the other versions that the confirmation named; simulated runs only
	Error       string       `json:",omitempty"` // why the last call failed
}

// Replacement is the operator's call that gives a lost block's number to other bytes.
type Replacement struct {
	At time.Duration
	Block
	Size int
}

// Answer is a node's verdict on a request for one block.
type Answer string

// The answers.
const (
	Found    Answer = "found"
	Several  Answer = "several" // there is a conflict, and the request named no hash
	NotReady Answer = "not_ready"
	Fetching Answer = "fetching" // it knows of the block, or has just found its copy damaged
	NotYet   Answer = "not_yet"  // the number is above its head
	Absent   Answer = "absent"   // there is no such block
	Expired  Answer = "expired"
)

// Read is a request for one block. Its Hash is zero if it asked for the number alone.
type Read struct {
	At time.Duration
	Block
	Answer Answer
	Got    ident.Hash `json:",omitzero"` // Found: the hash of the bytes received
}

// Save is a block that a node has checked and synced to its disk.
type Save struct {
	At time.Duration
	Block
	Prev ident.Hash
	Ref  block.Ref
}

// Inventory is all that could be read back from a node's disk at one time.
type Inventory struct {
	At     time.Duration
	Blocks []Block
	// Damaged is the blocks that the disk lists, and whose bodies cannot be read.
	Damaged []Block `json:",omitempty"`
}

// Listed yields the header of every block in a store.
func Listed(s *store.Store) iter.Seq[*block.Header] {
	return func(yield func(*block.Header) bool) {
		for _, producer := range s.Producers() {
			for _, r := range s.Ranges(producer) {
				for seq := r.First; seq <= r.Last; seq++ {
					for _, h := range s.Headers(producer, seq) {
						if !yield(h) {
							return
						}
					}
				}
			}
		}
	}
}

// EventKind says what an application got.
type EventKind string

// The kinds of event.
const (
	Delivery   EventKind = "block"
	Sibling    EventKind = "sibling"  // another version of a number that the stream has passed
	Rejected   EventKind = "rejected" // a block that the node says its application has rejected
	Conflict   EventKind = "conflict"
	Gap        EventKind = "gap"        // blocks Seq to Last are gone
	Start      EventKind = "start"      // the node says that the producer's stream begins at Seq
	Checkpoint EventKind = "checkpoint" // the application chooses to go on after Block
)

// Event is one entry in an application's own log.
type Event struct {
	At   time.Duration
	Kind EventKind
	Block
	Got      ident.Hash   `json:",omitzero"`  // Delivery, Sibling, Rejected: the hash of the bytes received
	Possible bool         `json:",omitzero"`  // the same three: it is marked as a possible repeat
	ID       string       `json:",omitzero"`  // Conflict
	Hashes   []ident.Hash `json:",omitempty"` // Conflict
	Last     uint64       `json:",omitzero"`  // Gap
}

// Cost is what a node used. A driver leaves zero what it does not measure.
type Cost struct {
	CPU    time.Duration // from the start of measuring, over all its processes
	Memory int64         // bytes: the peak resident size of a real process
	Peers  int           // at the end
}
