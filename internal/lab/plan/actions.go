package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// Actions resolves the faults into steps on single nodes, in order of time, up to End. Effects add:
// a node is down, paused or mute while any fault makes it so, and the worst rate, loss, sync time
// and disk win. A partition sets the state of every node, since both sides drop packets.
func (p *Plan) Actions() []Action {
	faultsOn := make([][]*Fault, len(p.Nodes))
	for i := range p.Faults {
		if f := &p.Faults[i]; f.Kind != scenario.Partition {
			for _, node := range f.Nodes {
				faultsOn[node] = append(faultsOn[node], f)
			}
		}
	}
	var actions []Action
	partitions := p.Partitions()
	for node, faults := range faultsOn {
		t := track{node: node, joiner: p.Nodes[node].Joiner, faults: faults, partitions: partitions}
		t.up = !t.joiner
		if t.joiner {
			t.disk = scenario.Empty
		}
		for _, at := range edges(slices.Concat(faults, partitions), p.End) {
			actions = t.advance(at, actions)
		}
	}
	slices.SortStableFunc(actions, func(a, b Action) int { return cmp.Compare(a.At, b.At) })
	return actions
}

// edges returns the times before end at which a fault starts or stops.
func edges(faults []*Fault, end time.Duration) []time.Duration {
	var times []time.Duration
	for _, f := range faults {
		times = append(times, f.At, f.Until())
	}
	slices.Sort(times)
	return slices.DeleteFunc(slices.Compact(times), func(at time.Duration) bool { return at >= end })
}

func (f *Fault) active(at time.Duration) bool { return f.At <= at && at < f.Until() }

// track follows one node through its faults.
type track struct {
	node               int
	joiner             bool
	faults, partitions []*Fault
	up, paused         bool
	disk               scenario.Disk // what the next start finds
}

// advance appends the steps that bring the node up to date. There is always one, to carry the state.
func (t *track) advance(at time.Duration, actions []Action) []Action {
	before, state := len(actions), t.state(at)
	do := func(step Step, disk scenario.Disk) {
		actions = append(actions, Action{At: at, Node: t.node, Do: step, Disk: disk, State: state})
	}
	member, killed, paused := !t.joiner, false, false
	for _, f := range t.faults {
		if !f.active(at) {
			continue
		}
		switch f.Kind {
		case scenario.Join:
			member = true
		case scenario.Pause, Suspend:
			paused = true
		case scenario.Kill, scenario.PowerLoss:
			killed = true
			if t.disk != scenario.Empty && f.Disk != "" && f.Disk != scenario.Keep {
				t.disk = f.Disk
			}
			if f.Kind == scenario.PowerLoss && f.At == at {
				do(CutPower, "")
				t.up = false
			}
		case BitRot:
			if f.At == at {
				do(Rot, "")
			}
		case LostFile:
			if f.At == at {
				do(Unlink, "")
			}
		}
	}
	if up := member && !killed; up && !t.up {
		do(Start, cmp.Or(t.disk, scenario.Keep))
		t.up, t.paused, t.disk = true, false, ""
	} else if !up && t.up {
		do(Kill, "")
		t.up = false
	}
	if t.up && paused != t.paused {
		if t.paused = paused; paused {
			do(Pause, "")
		} else {
			do(Resume, "")
		}
	}
	if len(actions) == before {
		do(Set, "")
	}
	return actions
}

func (t *track) state(at time.Duration) State {
	var s State
	for i, f := range t.partitions {
		if f.active(at) {
			s.Link.Cuts = append(s.Link.Cuts, i)
		}
	}
	for _, f := range t.faults {
		if f.active(at) {
			s.add(f)
		}
	}
	return s
}

func (s *State) add(f *Fault) {
	switch f.Kind {
	case scenario.Degrade:
		l := &s.Link
		l.UpMbit, l.DownMbit = slower(l.UpMbit, f.Link.UpMbit), slower(l.DownMbit, f.Link.DownMbit)
		l.Duplicate, l.Reorder = max(l.Duplicate, f.Link.Duplicate), max(l.Reorder, f.Link.Reorder)
		l.NoUDP, l.Unreached = l.NoUDP || f.Link.NoUDP, slices.Concat(l.Unreached, f.Link.Unreached)
		if l.Loss == nil || f.Link.Loss != nil && *f.Link.Loss > *l.Loss {
			l.Loss = f.Link.Loss
		}
	case scenario.SlowDisk:
		s.Fsync = max(s.Fsync, f.Fsync)
	case scenario.Mute:
		s.Mute, s.Manner = true, f.Manner
	case scenario.Corrupt:
		s.Corrupt = true
	case ClockJump:
		s.ClockOffset += f.Offset
	case FullDisk:
		s.DiskFull = true
	case AppCrash:
		s.AppDown = true
	case Suspend:
		s.Suspended = true
	case Unlist:
		s.Unlisted = append(s.Unlisted, f.Producer)
	case Unresolved:
		s.Unresolved = append(s.Unresolved, f.Names...)
	}
}

// slower returns the lower of two rates, where zero means that none is set.
func slower(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
