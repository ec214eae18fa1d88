package main

import "slices"

// trial is the record of a small network under random faults, in which numbers may rightly be used twice.
// A key is named by the index of its node, and a signer that two nodes share by Size.
type trial struct {
	Size, Confirmations int
	Bootstrap           []int
	Faults              []*fault
	Losses              []start  // a node's store was removed or rolled back
	Lives               []life   // in the order of their beginnings
	RoundEnds           []moment // when the last fault of each round had ended
	Sights              []sight  // each node's in order
	Jobs                []*job
	Held                []holding // asked at the end, for every version that an answer or an event named
}

// fault is a time for which nodes were down or frozen, or with a Way apart from all others.
// It may have been in force From to To, and surely was from Sure to Lifted.
type fault struct {
	Nodes                  []int
	Way                    direction
	From, Sure, Lifted, To moment
}

// life begins when a node starts, or wakes from a long pause.
type life struct {
	Node  int
	At    moment
	Peers []int // those in its `peers` file
	Store bool  // it had a store, which may remember more
}

// sight is one look at a node's status. A node that denies a block counts as ready.
type sight struct {
	Node     int
	From, To moment
	Ready    bool
	Heads    map[int]uint64
}

// job is one block that a client wants published, with every request that it sent for it.
type job struct {
	Style     string
	Node, Key int
	Hash      string
	Common    bool // other jobs have the same bytes
	Tries     []*try
}

// try is one request, or one run of `larkcast publish`.
type try struct {
	Asked    uint64 // 0 for a request without a number
	Replace  bool
	From, To moment
	Status   int // 0 if the outcome is unknown
	Code     string
	Named    blockID // its Seq is 0 if the answer named no block

	Earlier, Next, Lost uint64
	Siblings            []string

	// After a confirmation all other nodes are asked for the block. Holders served it, and Lackers said that they had none.
	Holders, Lackers []int
	Surveyed         moment
}

// holding is the nodes that serve one version of a block.
type holding struct {
	blockID
	Nodes []int
}

// stops reports whether the fault keeps packets of one node from another.
func (f *fault) stops(from, to int) bool {
	sender, receiver := slices.Contains(f.Nodes, from), slices.Contains(f.Nodes, to)
	if f.Way == 0 {
		return sender || receiver
	}
	return sender && !receiver && f.Way&outbound != 0 || receiver && !sender && f.Way&inbound != 0
}

// undisturbed reports whether two nodes surely ran, and reached each other, all through a span.
func (t *trial) undisturbed(a, b int, from, to moment) bool {
	return !slices.ContainsFunc(t.Faults, func(f *fault) bool {
		return f.From < to && f.To > from && (f.stops(a, b) || f.stops(b, a))
	})
}

// calm reports whether there was no fault at all in a span.
func (t *trial) calm(from, to moment) bool {
	return !slices.ContainsFunc(t.Faults, func(f *fault) bool { return f.From < to && f.To > from })
}

// mayHavePassed reports whether a packet may have got from one node to another in a span.
func (t *trial) mayHavePassed(sender, receiver int, from, to moment) bool {
	for at := from; at <= to; {
		i := slices.IndexFunc(t.Faults, func(f *fault) bool { return f.Sure <= at && at < f.Lifted && f.stops(sender, receiver) })
		if i < 0 {
			return true
		}
		at = t.Faults[i].Lifted
	}
	return false
}

// lost reports whether a node lost its store, or got an old one, in a span.
func (t *trial) lost(node int, from, to moment) bool {
	return slices.ContainsFunc(t.Losses, func(l start) bool { return l.Node == node && from <= l.At && l.At <= to })
}

// headBefore returns the highest head of a key that a node had shown by one moment, on the disk that it had at a later one.
func (t *trial) headBefore(node, key int, by, later moment) uint64 {
	for _, s := range slices.Backward(t.Sights) {
		if s.Node != node || s.To > by {
			continue
		}
		if t.lost(node, s.From, later) {
			return 0
		}
		return s.Heads[key]
	}
	return 0
}
