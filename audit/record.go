package main

import (
	"sync"
	"time"
)

// moment is a time since the start of the run, on this process's monotonic clock.
type moment = time.Duration

// forever ends an outage that never did.
const forever = moment(1 << 60)

// record is all that the audit sent and received. Producers and voters are named by their node's index.
type record struct {
	Beta     int
	Attempts []attempt
	Apps     []*appLog
	Outages  []*outage
	Starts   []start
	Readies  []start // when a restarted node was first seen ready, where a scene watched for that
	Wakes    []start // the ends of long pauses
	Dozes    []start // the ends of pauses that a node may take for a sleep, the long ones among them
	Reads    []read
	Casts    []cast
	VoteIDs  map[int][]string // for each cast, the different IDs that it was delivered with
	Hearings []*hearing
	Uploads  []upload
	Probes   []probe
	Trial    *trial // in place of Attempts, on a small network under random faults
}

// blockID is one version of a block.
type blockID struct {
	Producer int
	Seq      uint64
	Hash     string
}

// attempt is one publish request. Seq is 0 if neither the request nor its answer named one.
type attempt struct {
	blockID
	Size     int
	Prev     string // the predecessor's hash, where the audit made a fork
	Proper   bool   // the producer had no reason to refuse it, and time to confirm it
	Stranded bool   // its body cannot have left the producer, whose disk was then lost
	From, To moment
	Status   int // 0 if the connection broke
	Code     string
}

// appLog is what one application committed, over all its connections.
type appLog struct {
	Name    string
	Home    int  // the node that it follows without a break, or -1
	Partial bool // it was not meant to reach the end
	Events  []event
}

// event is one entry of a stream. Kind is block, sibling, rejected, conflict or gap, or denied for a body that was refused for good.
type event struct {
	blockID
	Kind     string
	Node     int
	At       moment
	BodyHash string
	Size     int
	ID       string
	Hashes   []string
	Possible bool
	// ByPosition says that the application kept positions then, and no cursor.
	ByPosition bool `json:",omitempty"`
	// Released says that the node ran an earlier release. Those name a sibling in a conflict, and do not hand it over.
	Released bool `json:",omitempty"`
}

// read is one request for a confirmed block.
type read struct {
	blockID
	Node     int
	From, To moment
	Status   int
	BodyHash string
}

// outage is a time for which nodes were down, frozen or unable to save, or with Cut apart from all others.
type outage struct {
	Nodes    []int
	Cut      bool
	From, To moment
}

// start is the moment just before a node's process was made.
type start struct {
	Node int
	At   moment
}

// cast is one vote that was offered. Its index in the record is its ID.
type cast struct {
	Voter    int
	From, To moment
	Status   int
	Excess   bool // over the voter's rate limit, so that it may be refused
}

// hearing is one connection to a node's vote stream.
type hearing struct {
	Node     int
	Window   bool   // it asked for the whole window
	Asked    moment // when the request was sent. From is when its headers came.
	From, To moment
	Votes    []int // -1 for a voter and bytes that nobody cast, or a false signature
}

// upload is what each node sent while one block spread through an otherwise quiet network.
type upload struct {
	Producer, Size int
	Nodes          []sent
}

// sent is one node's part of an upload, in bytes. Wire is counted by the kernel, and the rest by the node.
type sent struct {
	Wire, Live, Repair, Other int64
	Buckets                   int // non-empty ones, worked out from all keys
}

// probe is a single question with one right answer.
type probe struct {
	Promise         int // 0 for the interfaces and the manual
	What, Want, Got string
	At              moment
}

// recorder guards a record during the run.
type recorder struct {
	mu    sync.Mutex
	began time.Time
	rec   record
}

func (r *recorder) now() moment { return time.Since(r.began) }

func (r *recorder) edit(change func(*record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.rec)
}

// outage opens an outage, and returns what closes it.
func (r *recorder) outage(cut bool, nodes ...int) (end func()) {
	o := &outage{Nodes: nodes, Cut: cut, From: r.now(), To: forever}
	r.edit(func(rec *record) { rec.Outages = append(rec.Outages, o) })
	return func() { r.edit(func(*record) { o.To = r.now() }) }
}
