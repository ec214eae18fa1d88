// Package link models the network between lab nodes. It has no clock and moves no bytes: it says
// when a packet arrives or why it does not, and counts what each node sends.
package link

import (
	"math"
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Topology is the part of the network that never changes. All ports may share one.
type Topology struct {
	Seed    uint64
	Classes []scenario.Link
	Regions []scenario.Region
	Places  []Place // by node index
	Cuts    []Cut   // every partition of the run; Conditions say which are in force
}

// Place is where a node sits.
type Place struct {
	Class   int // index into Classes
	Region  int // index into Regions
	NAT     bool
	HardNAT bool // its outside port differs for each destination; void without NAT
	NoUDP   bool `json:",omitzero"` // its firewall passes TCP alone; such a node has a hard NAT too
}

// Cut is a partition.
type Cut struct {
	Picked []bool // by node index
	OneWay bool   // only what the picked nodes send is lost
}

// Blocks reports whether the cut loses what one node sends to another.
func (c *Cut) Blocks(from, to int) bool {
	return c.Picked[from] != c.Picked[to] && (c.Picked[from] || !c.OneWay)
}

// Conditions are the faults in force on one node's link. The zero value is a healthy link.
type Conditions struct {
	UpMbit    float64  `json:",omitzero"` // if not zero, replaces the class's rate
	DownMbit  float64  `json:",omitzero"`
	Loss      *float64 `json:",omitzero"` // if not nil, replaces the class's loss
	Duplicate float64  `json:",omitzero"` // share of sent packets that arrive twice
	Reorder   float64  `json:",omitzero"` // share of sent packets that later ones may overtake
	NoUDP     bool     `json:",omitzero"` // a firewall passes TCP alone
	Unreached []int    `json:",omitzero"` // the nodes to which all that it sends is lost, though others reach both
	Cuts      []int    `json:",omitzero"` // indexes into Topology.Cuts
}

// Class returns the class of a node's link.
func (t *Topology) Class(node int) *scenario.Link { return &t.Classes[t.Places[node].Class] }

// Delay returns the one-way delay between two nodes, without jitter or queues.
func (t *Topology) Delay(from, to int) time.Duration {
	return t.delay(t.Places[from], t.Places[to])
}

func (t *Topology) delay(from, to Place) time.Duration {
	between := t.Regions[from.Region].RTTMs[to.Region] / 2
	return scenario.Milliseconds(t.Classes[from.Class].AccessMs + between + t.Classes[to.Class].AccessMs)
}

// MinDelayTo returns a time in which no packet gets to a node from any other. It may be zero.
func (t *Topology) MinDelayTo(node int) time.Duration {
	least := time.Duration(math.MaxInt64)
	for class := range t.Classes {
		for region := range t.Regions {
			least = min(least, t.delay(Place{Class: class, Region: region}, t.Places[node]))
		}
	}
	return least
}

// Floor returns how long a direct, lossless transfer of size bytes without headers would take. Token buckets
// start full. A flow cap counts once for each other node, since relays get round a single flow.
func (t *Topology) Floor(from, to, size int) time.Duration {
	mbit := min(t.Class(from).UpMbit, t.Class(to).DownMbit)
	nanos := float64(size) * nanosPerByte(mbit)
	up, _ := t.Allowances(from, len(t.Places)-1)
	_, down := t.Allowances(to, len(t.Places)-1)
	for _, a := range append(up, down...) {
		nanos = max(nanos, (float64(size)-a.Burst)/a.Rate*float64(time.Second))
	}
	return t.Delay(from, to) + time.Duration(nanos)
}

func nanosPerByte(mbit float64) float64 { return 8000 / mbit }
