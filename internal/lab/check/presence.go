package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/quorum"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// panelSize is how many nodes are asked what most of a large network holds.
const panelSize = 200

// node is a node's record, with the times at which the promises apply to it.
type node struct {
	*record.Node
	spec  *plan.Node
	class string

	// These follow from what was done to the node.
	running spans // its process exists, paused or not
	awake   spans // it runs and is not paused
	wakings spans // from each start, and from the end of each sleep, until the next such break
	online  spans // it is awake, and its link passes packets
	honest  spans
	forges  spans // it corrupts what it sends
	serves  spans // online and honest: it can be a source of blocks
	full    spans // its disk has no room
	saves   spans // it serves and has room on its disk: blocks are owed to it
	hears   spans // it serves, its clock is right and its application runs: votes are owed to it
	app     spans // its application is not crashed
	slowed  spans // a fault has lowered the rate of its link or its disk
	unseen  spans // its record is lost: it counts as dead, but may have run
	// unlisted is, by a producer's index, when the node's network file lacks it.
	unlisted map[int]spans
	clockOff spans           // its wall clock is wrong
	jumps    spans           // the moments at which its wall clock jumped
	leaps    spans           // those at which it went so far ahead that it cannot be told from a long pause
	flips    []time.Duration // the flipped bits that no lost block has been put down to
	unlinks  []time.Duration
	stays    []stay // whom it could reach, in order of time

	ahead   time.Duration // how far its machine's clock is ahead of the record's
	cheats  bool          // it was dishonest at some time
	firstUp time.Duration // or plan.Forever

	ready spans // by its own word
	// damaged is when a block that the node counts as held is rotten, and no read has found that yet.
	damaged   map[*version]*spans
	delivered map[record.Block]time.Duration
	// lags is the long times in which it lacked a block that was in its reach.
	lags []lag
	// behind is when it had blocks to catch up on, and overloaded when their bytes were too many for 10 s.
	behind, overloaded spans
	// mayWait is when it has cause not to be ready. If it ever has, noQuorum is when the nodes in its reach make none.
	mayWait, noQuorum spans
}

func (n *node) String() string { return fmt.Sprintf("node %d on %q", n.Index, n.class) }

func (c *checker) tracePresence() {
	for i, r := range c.record.Nodes {
		n := &node{Node: r, spec: &c.plan.Nodes[i], class: c.topology.Class(i).Name}
		n.replay(c.plan.End)
		sleeps := slices.DeleteFunc(n.running.without(n.awake), func(pause span) bool { return pause.length() <= sleep+c.record.Tolerance })
		n.wakings = n.running.without(sleeps)
		if c.nodes = append(c.nodes, n); i%(1+len(c.record.Nodes)/panelSize) == 0 {
			c.panel = append(c.panel, n)
		}
		for _, f := range n.Failures {
			c.violate(NodeFailed, "%v failed at %s: %q", n, stamp(f.At), f.Reason)
		}
	}
	for _, f := range c.plan.Partitions() {
		c.cuts = append(c.cuts, span{f.At, f.Until()})
	}
}

// replay works out what follows from the node's own history.
func (n *node) replay(end time.Duration) {
	up, paused, offset := !n.spec.Joiner, false, time.Duration(0)
	n.unlisted = map[int]spans{}
	enter := func(at time.Duration, s plan.State) {
		honest := !s.Mute && !s.Corrupt && !n.spec.Greedy
		n.running.set(at, up)
		n.awake.set(at, up && !paused)
		n.online.set(at, s.Link.Loss == nil || *s.Link.Loss < 1)
		n.honest.set(at, honest)
		n.forges.set(at, s.Corrupt)
		n.full.set(at, s.DiskFull)
		n.hears.set(at, s.ClockOffset == 0 && !s.AppDown)
		n.clockOff.set(at, s.ClockOffset != 0)
		n.app.set(at, !s.AppDown)
		n.slowed.set(at, s.Fsync > 0 || s.Link.UpMbit > 0 || s.Link.DownMbit > 0)
		n.cheats = n.cheats || !honest
		if s.ClockOffset != offset {
			n.jumps.extend(span{at, at + 1})
			if s.ClockOffset-offset >= quorum.BriefPause {
				n.leaps.extend(span{at, at + 1})
			}
			offset = s.ClockOffset
		}
		for _, producer := range s.Unlisted {
			n.unlisted[producer] = n.unlisted[producer].or(span{at, plan.Forever})
		}
		for producer, times := range n.unlisted {
			times.set(at, slices.Contains(s.Unlisted, producer))
		}
	}
	enter(-plan.Forever, plan.State{})
	for _, a := range n.History {
		if a.At >= end {
			break
		}
		switch a.Do {
		case plan.Start:
			up, paused = true, false
			a.At += time.Duration(one(n.running.latest(a.At).to == a.At)) // even a start at the instant of the kill breaks the life
		case plan.Kill, plan.CutPower:
			up = false
		case plan.Pause, plan.Resume:
			paused = a.Do == plan.Pause
		case plan.Rot:
			n.flips = append(n.flips, a.At)
		case plan.Unlink:
			n.unlinks = append(n.unlinks, a.At)
		}
		enter(a.At, a.State)
	}
	n.running = n.running.without(spansOf(n.Barred))
	n.awake = n.awake.and(n.running)
	n.online = n.online.and(n.awake)
	n.serves = n.online.and(n.honest)
	n.saves, n.hears = n.serves.without(n.full), n.hears.and(n.serves)
	n.firstUp = n.running.next(-plan.Forever)
	for _, r := range n.Readiness {
		n.ready.set(r.At, r.Ready)
	}
}

// accepts returns the times at which a producer's blocks are owed to the node.
func (n *node) accepts(producer *node) spans {
	if unlisted := n.unlisted[producer.Index]; unlisted != nil {
		return n.saves.without(unlisted)
	}
	return n.saves
}

// blameRot reports whether damage from first to last explains one more lost block. A deleted file explains any
// number, and a flipped bit is used up by one.
func (n *node) blameRot(first, last time.Duration) bool {
	within := func(at time.Duration) bool { return first <= at && at <= last }
	if slices.ContainsFunc(n.unlinks, within) {
		return true
	}
	i := slices.IndexFunc(n.flips, within)
	if i >= 0 {
		n.flips = slices.Delete(n.flips, i, i+1)
	}
	return i >= 0
}

// diskFaults counts the faults after a time that can have taken a block from the node's disk.
func (n *node) diskFaults(after time.Duration) (count int) {
	for _, a := range n.History {
		count += one(a.At >= after && (a.Do == plan.Rot || a.Do == plan.Unlink || a.Do == plan.Start && losesDisk(a)))
	}
	return count
}

// diskAt returns the times whose writes are on the disk that the node has at a time.
func (n *node) diskAt(at time.Duration) spans {
	written := spans{{-plan.Forever, at + 1}}
	var unlinked spans // until a start, the process still knows what a deleted file held
	for _, a := range n.History {
		switch {
		case a.Do == plan.Unlink:
			unlinked = spans{{-plan.Forever, a.At + 1}}
		case a.Do != plan.Start || a.At > at:
		case a.Disk == scenario.Empty || a.Disk == scenario.PeersOnly:
			written = spans{{a.At, at + 1}}
		case a.Disk == scenario.Old:
			written = spans{{-plan.Forever, 0}, {a.At, at + 1}}
		case unlinked != nil:
			written, unlinked = written.without(unlinked).or(span{a.At, at + 1}), nil
		}
	}
	return written
}

// rates returns the lowest rates of the node's link from first to last, in bytes a second that arrive.
func (c *checker) rates(n *node, first, last time.Duration) (up, down float64) {
	class := c.topology.Class(n.Index)
	up, down, loss := class.UpMbit, class.DownMbit, class.Loss
	for i, a := range n.History {
		if l := a.State.Link; a.At <= last && (i+1 == len(n.History) || n.History[i+1].At > first) {
			up, down, loss = min(up, cmp.Or(l.UpMbit, up)), min(down, cmp.Or(l.DownMbit, down)), max(loss, *cmp.Or(l.Loss, &loss))
		}
	}
	const bytesPerMbit = 1e6 / 8
	upLimits, downLimits := c.topology.Allowances(n.Index, c.flows(n, first, last))
	up = min(up*bytesPerMbit, c.allowedRate(n, upLimits, first, last))
	down = min(down*bytesPerMbit, c.allowedRate(n, downLimits, first, last))
	return up * (1 - loss), down * (1 - loss)
}

// connected reports whether no partition parts two nodes at any moment from first to last. A one-way
// partition parts them too, since no request gets both through and answered.
func (c *checker) connected(a, b *node, first, last time.Duration) bool {
	for k, cut := range c.topology.Cuts {
		if cut.Picked[a.Index] != cut.Picked[b.Index] && c.cuts[k].meets(first, last) {
			return false
		}
	}
	return true
}

// mayHear reports whether a packet of another node, honest or not, can have reached n from first to last.
func (c *checker) mayHear(n, other *node, first, last time.Duration) bool {
	open := other.online.or(other.unseen...)
	for k, cut := range c.topology.Cuts {
		if cut.Blocks(other.Index, n.Index) {
			open = open.without(spans{c.cuts[k]})
		}
	}
	return other != n && open.meets(first-c.record.Tolerance, last+c.record.Tolerance)
}
