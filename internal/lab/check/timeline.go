package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
)

// Timeline says where the time from publish to saved goes.
type Timeline struct {
	Phases []Phase `json:"phases"`
	// Most is the first nine tenths of each block's samples, and Last the others.
	Most Group `json:"first_90_percent"`
	Last Group `json:"last_10_percent"`
	// ByStolen is empty in a simulation.
	ByStolen []Band `json:"by_stolen_share,omitempty"`
}

// Phase is when half of the nodes, nine tenths and the last one had come so far. Each is the median over the blocks.
type Phase struct {
	Name string  `json:"name"`
	Half Seconds `json:"half_s"`
	Most Seconds `json:"p90_s"`
	Last Seconds `json:"last_s"`
}

// Group is the means of some samples.
type Group struct {
	Latency Seconds `json:"latency_s"`
	Floor   Seconds `json:"floor_s"`
	// These five divide Latency.
	Producing  Seconds `json:"producing_s"` // until the block is on its producer's disk
	Unheard    Seconds `json:"unheard_s"`
	Receiving  Seconds `json:"receiving_s"`
	Rebuilding Seconds `json:"rebuilding_s"`
	Writing    Seconds `json:"writing_s"`
	// These two overlap them. Sending is the time that the node's uplink needs for what it sent of the block.
	Starved Seconds `json:"waiting_for_cpu_s"`
	Sending Seconds `json:"sending_s"`
	Upload  float64 `json:"upload"` // in block sizes
	Pulled  float64 `json:"pulled"` // a share of the samples
	// Machine is what the processors of the node's machine did, until nine tenths of all nodes had the block.
	Machine Processors `json:"machine,omitzero"`
}

// Processors is shares of a real machine's time. Disk is idle time in which a process waited for it.
type Processors struct {
	User   float64 `json:"user"`
	Kernel float64 `json:"kernel"`
	Stolen float64 `json:"stolen"`
	Disk   float64 `json:"disk"`
	Idle   float64 `json:"idle"`
}

var phaseNames = [...]string{"on the producer's disk", "first word", "enough shreds", "rebuilt", "saved"}

// passage is one block's way to one node.
type passage struct {
	n     *node
	steps record.Steps
	ends  [len(phaseNames)]time.Duration // since the publish call
}

// timeline takes the samples of the measured blocks, in order. It leaves out those without steps, such as a block that never came.
func (c *checker) timeline(byBlock [][]Arrival) *Timeline {
	steps := map[*version]map[int]record.Steps{}
	for _, n := range c.nodes {
		for _, s := range slices.Backward(n.Steps) { // the first save counts
			if v := c.byRef[s.Ref]; v != nil && v.figures != nil {
				if steps[v] == nil {
					steps[v] = map[int]record.Steps{}
				}
				steps[v][n.Index] = s
			}
		}
	}
	uses, machines := map[int][]record.Use{}, map[int]*machineSum{}
	for _, h := range c.record.Hosts {
		uses[h.Index], machines[h.Index] = h.Load.Uses, &machineSum{}
	}
	machineOf := func(node int) int { return record.MachineOf(node, max(1, c.record.Machines)) }
	var (
		marks      [len(phaseNames)][3][]Seconds
		most, last groupSum
	)
	measured := slices.DeleteFunc(slices.Clone(c.versions), func(v *version) bool { return v.figures == nil })
	for i, v := range measured {
		passages := c.passages(v, byBlock[i], steps[v])
		if len(passages) == 0 {
			continue
		}
		for phase := range phaseNames { // which leaves them in the order of their saves
			slices.SortStableFunc(passages, func(a, b passage) int { return cmp.Compare(a.ends[phase], b.ends[phase]) })
			for k, percent := range [...]int{50, 90, 100} {
				marks[phase][k] = append(marks[phase][k], seconds(rank(passages, percent).ends[phase]))
			}
		}
		first := int(nthOf(int64(len(passages)), 90))
		until := v.at + passages[first-1].ends[len(phaseNames)-1]
		for k, p := range passages {
			sum := &most
			if k >= first {
				sum = &last
			}
			c.addPassage(sum, v, p)
			sum.Machine.add(uses[machineOf(p.n.Index)], v.at, until)
		}
		for index, m := range machines {
			m.use.add(uses[index], v.at, until)
		}
		for _, a := range byBlock[i] {
			if m := machines[machineOf(a.Node)]; m != nil {
				m.latencies = append(m.latencies, a.Latency)
			}
		}
	}
	if most.samples == 0 {
		return nil
	}
	t := &Timeline{Most: most.means(), Last: last.means(), ByStolen: bands(machines)}
	for phase, name := range phaseNames {
		m := marks[phase]
		t.Phases = append(t.Phases, Phase{name, percentiles(m[0]).P50, percentiles(m[1]).P50, percentiles(m[2]).P50})
	}
	return t
}

func (c *checker) passages(v *version, arrivals []Arrival, steps map[int]record.Steps) (all []passage) {
	for _, a := range arrivals {
		s, known := steps[a.Node]
		if !known || a.Latency == Never {
			continue
		}
		n := c.nodes[a.Node]
		saved := max(0, v.savedAt(n)-v.at)
		since := func(at time.Duration) time.Duration { return min(max(0, at-v.at), saved) }
		rebuilt := s.At - s.Writing
		enough := rebuilt - s.Rebuilding
		heard := since(enough - s.Receiving)
		all = append(all, passage{n, s, [...]time.Duration{min(since(v.savedAt(v.signer)), heard), heard, since(enough), since(rebuilt), saved}})
	}
	return all
}

// groupSum is a Group whose figures are still sums.
type groupSum struct {
	Group
	samples int
}

func (c *checker) addPassage(g *groupSum, v *version, p passage) {
	g.samples++
	var before time.Duration
	for phase, total := range [...]*Seconds{&g.Producing, &g.Unheard, &g.Receiving, &g.Rebuilding, &g.Writing} {
		*total += seconds(p.ends[phase] - before)
		before = p.ends[phase]
	}
	g.Latency += seconds(before)
	g.Floor += seconds(c.topology.Floor(v.signer.Index, p.n.Index, v.size))
	g.Starved += seconds(p.steps.Starved)
	if p.steps.Pulled {
		g.Pulled++
	}
	if sent := p.n.Traffic.Blocks[p.steps.Ref]; sent != nil {
		for _, bytes := range sent.Wire {
			g.Upload += ratio(float64(bytes), float64(v.size))
			g.Sending += Seconds(ratio(float64(bytes)*8, c.topology.Class(p.n.Index).UpMbit*1e6))
		}
	}
}

// add adds a machine's time between the readings that are nearest outside a span.
func (m *Processors) add(uses []record.Use, from, to time.Duration) {
	search := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(uses, at, func(u record.Use, at time.Duration) int { return cmp.Compare(u.At, at) })
		return i
	}
	if len(uses) == 0 {
		return
	}
	a, b := uses[max(0, search(from)-1)], uses[min(search(to), len(uses)-1)]
	if b.Idle < a.Idle || b.User < a.User {
		return // the machine has restarted
	}
	m.User, m.Kernel, m.Stolen = m.User+float64(b.User-a.User), m.Kernel+float64(b.Kernel-a.Kernel), m.Stolen+float64(b.Stolen-a.Stolen)
	m.Disk, m.Idle = m.Disk+float64(b.Disk-a.Disk), m.Idle+float64(b.Idle-a.Idle)
}

func (g *groupSum) means() Group {
	mean, samples := g.Group, float64(max(1, g.samples))
	for _, s := range []*Seconds{
		&mean.Latency, &mean.Floor, &mean.Producing, &mean.Unheard, &mean.Receiving, &mean.Rebuilding, &mean.Writing, &mean.Starved, &mean.Sending,
	} {
		*s /= Seconds(samples)
	}
	mean.Upload, mean.Pulled = mean.Upload/samples, mean.Pulled/samples
	mean.Machine = mean.Machine.shares()
	return mean
}

// shares turns sums of times into shares of their total.
func (m *Processors) shares() Processors {
	s, total := *m, m.User+m.Kernel+m.Stolen+m.Disk+m.Idle
	for _, share := range []*float64{&s.User, &s.Kernel, &s.Stolen, &s.Disk, &s.Idle} {
		*share = ratio(*share, total)
	}
	return s
}
