package main

import (
	"fmt"
	"slices"
	"time"
)

// moment is the time since the run began.
type moment = time.Duration

// forever ends whatever had not ended when the run did.
const forever = 1000 * time.Hour

// record is all that the checker knows. Nodes and keys are named by their index.
type record struct {
	Seed   uint64
	Calm   moment // when the last fault had ended
	Faults []*fault
	Lives  []*life
	Sights []sight // each node's in order
	Jobs   []*job
	Reads  []*reader
	Casts  []cast

	Trusted    []int    // the nodes that the network file lists as such
	WithoutUDP []int    // the nodes that end behind a firewall
	Abandoned  []try    // streams that broke off on purpose
	Errors     []string // the lines of the nodes' logs that tell of a bug
	Strays     int      // packets between the validator and nodes other than its sentries

	applications
}

type faultKind string

const (
	down     faultKind = "down"
	paused   faultKind = "paused"
	cut      faultKind = "cut"      // its nodes reach each other and nobody else
	impaired faultKind = "impaired" // some of its packets are lost
	noUDP    faultKind = "firewalled"
	diskLost faultKind = "disk lost"
	noJudge  faultKind = "no judge"
)

// fault may have been in force From to To, and surely was from Sure to Lifted.
type fault struct {
	Kind                   faultKind
	Nodes                  []int
	From, Sure, Lifted, To moment
}

// life is one process of a node.
type life struct {
	Node     int
	Old      bool // it runs the earlier release, which excuses nothing
	From, To moment
	Crash    string         // how it ended, unless it was told to and did so cleanly
	Events   map[string]int // the counts in its last status

	Listening moment // when its stream of votes was open
	Groups    []int  `json:",omitempty"` // that the stream names, if any
	Votes     []heardVote
	Missed    []missedVotes  `json:",omitempty"`
	Messages  []heardMessage `json:",omitempty"`
	Counted   int            // votes that the stream or the last status reported as lost
	Uncounted float64        // seconds for which that status said its counts may be too low
}

// sight is one answer of /v1/status.
type sight struct {
	Node     int
	From, To moment
	Ready    bool
	Heads    [keyCount]uint64
	Up, Down float64  // the node's idea of its link, in Mbit/s, for tracing a breach
	Notes    []string `json:",omitempty"`
	Denied   bool     `json:",omitempty"` // just before, it answered 404 or 410 for a block
	TCP      bool     `json:",omitempty"` // is its transport
	Subnets  []string `json:",omitempty"` // that it subscribes to
}

// block names one version of a number.
type block struct {
	Key  int
	Seq  uint64
	Hash string
}

func (b block) String() string { return fmt.Sprintf("block %d/%d/%.8s", b.Key, b.Seq, b.Hash) }

// job is one block that a client wants published, with every request that it sent for it.
type job struct {
	Style  style
	Form   form `json:",omitempty"`
	Key    int
	Hash   string
	Size   int
	Reused bool // an earlier job had these bytes
	Tries  []try
}

// try is one request of a job.
type try struct {
	Node     int
	Asked    uint64 // 0 without a number
	From, To moment
	Status   int // 0 if no answer came
	Code     string
	Named    block // its Seq is 0 if the answer named none
	Siblings []string

	// After some confirmations all other nodes are asked for the block. Lackers had said by Surveyed that they lack it.
	Lackers  []int
	Surveyed moment
}

type readerKind string

const (
	byPositions readerKind = "positions"
	byCursor    readerKind = "cursor"
	byConsumer  readerKind = "consumer"
	witness     readerKind = "witness" // one stream from block 1, for one life of a node
)

// reader is an application, with all that it took from its streams.
type reader struct {
	Name   string
	Kind   readerKind
	Stayed bool // it ran to the end, so it is owed every block
	Events []event
}

// event is an event of a stream, or one of the reader's own: "open", "refused" or "acked".
type event struct {
	Name string
	At   moment
	Node int
	block
	Size     int      `json:",omitempty"`
	Label    string   `json:",omitempty"`
	Possible bool     `json:",omitempty"`
	Hashes   []string `json:",omitempty"` // of a conflict
	ID       string   `json:",omitempty"` // of a conflict
	Last     uint64   `json:",omitempty"` // of a gap, which begins at Seq
	Received moment   `json:",omitempty"` // when the node says that the block came to it
	Got      string   `json:",omitempty"` // the hash of the body that was read, or the refusal
}

func (e event) delivers() bool {
	return e.Name == "block" || e.Name == "sibling" || e.Name == "rejected"
}

// cast is one request with the votes First to First+Count-1. No vote is cast twice.
type cast struct {
	Node             int
	First, Count     int
	Wait, Urgent     bool
	BySigner         bool
	From, To         moment
	Status, Accepted int
}

// heardVote has the Serial -1 if nobody cast those bytes with that key.
type heardVote struct {
	Serial   int
	ID       string
	At       moment
	Unproven bool   `json:",omitempty"` // its signature, signed bytes and ID do not fit
	Signed   moment // by its time
	Late     bool   `json:",omitempty"`
}

// missedVotes is a missed event.
type missedVotes struct {
	From, To moment
	Count    int
	Exact    bool
}

// any reports whether a fault that matches may have been in force in a span.
func (r *record) any(from, to moment, matches func(*fault) bool) bool {
	return slices.ContainsFunc(r.Faults, func(f *fault) bool { return f.From <= to && f.To >= from && matches(f) })
}

// suffered reports whether a node may have had a kind of fault in a span.
func (r *record) suffered(node int, kind faultKind, from, to moment) bool {
	return r.any(from, to, func(f *fault) bool { return f.Kind == kind && slices.Contains(f.Nodes, node) })
}

// together reports whether the nodes surely ran, and reached each other, all through a span.
func (r *record) together(from, to moment, nodes ...int) bool {
	return !r.any(from, to, func(f *fault) bool {
		hit := 0
		for _, n := range nodes {
			if slices.Contains(f.Nodes, n) {
				hit++
			}
		}
		return hit > 0 && (f.Kind != cut || hit < len(nodes))
	})
}

// parted reports whether surely no packet got from a to b in a span.
func (r *record) parted(a, b int, from, to moment) bool {
	return slices.ContainsFunc(r.Faults, func(f *fault) bool {
		hitA, hitB := slices.Contains(f.Nodes, a), slices.Contains(f.Nodes, b)
		return f.Sure <= from && to <= f.Lifted && (f.Kind == cut && hitA != hitB || f.Kind == down && (hitA || hitB))
	})
}

// headsBefore returns the heads that a node last showed before a moment, if it has kept that disk until a later one.
func (r *record) headsBefore(node int, by, later moment) (heads [keyCount]uint64) {
	for _, s := range slices.Backward(r.Sights) {
		if s.Node == node && s.To < by {
			if !r.suffered(node, diskLost, s.From, later) {
				heads = s.Heads
			}
			break
		}
	}
	return heads
}

// confirmation is the answer 200 to a job, which is always its last.
type confirmation struct {
	try
	job *job
}

// began is when the job's first request was sent.
func (c confirmation) began() moment { return c.job.Tries[0].From }

func (r *record) confirmations() (all []confirmation) {
	for _, j := range r.Jobs {
		if n := len(j.Tries); n > 0 && j.Tries[n-1].Status == 200 {
			all = append(all, confirmation{j.Tries[n-1], j})
		}
	}
	return all
}

// taken returns when the reader first had each block.
func (a *reader) taken() map[block]moment {
	first := map[block]moment{}
	for _, e := range slices.Backward(a.Events) {
		if e.delivers() {
			first[e.block] = e.At
		}
	}
	return first
}
