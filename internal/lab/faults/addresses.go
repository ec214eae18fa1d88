package faults

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// beforeMove is how long a node is down before it moves. That outlasts an ambush, and the datagrams that it has sent.
const beforeMove = 2 * time.Second

// AddAddressFaults has nodes come back at other addresses, and start while bootstrap names do not resolve.
func (t *Trial) AddAddressFaults() {
	d := drawing{t, rand.New(plan.Source(t.Plan.Seed, "addresses"))}
	for range 1 + d.IntN(2) {
		d.movedAddresses()
		d.unresolvedNames()
	}
}

// movedAddresses restarts some nodes at new addresses, or at each other's. Half of the time all the others restart too.
func (d drawing) movedAddresses() {
	p := d.Plan
	moved := slices.DeleteFunc(d.victims(), func(i int) bool { return p.Nodes[i].Bootstrap || p.Nodes[i].NAT })
	if len(moved) == 0 {
		return
	}
	at, all := d.moment(), d.IntN(2) == 0
	for _, node := range p.Initial() {
		if all || slices.Contains(moved, node) {
			d.add(plan.Fault{Kind: scenario.Kill, At: at, For: beforeMove + d.between(time.Millisecond, 15*time.Second), Nodes: []int{node}})
		}
	}
	if d.IntN(2) == 0 {
		d.add(plan.Fault{Kind: plan.Move, At: at + beforeMove, Nodes: moved})
		return
	}
	for _, node := range moved {
		d.add(plan.Fault{Kind: plan.Move, At: at + beforeMove, Nodes: []int{node}})
	}
}

// unresolvedNames restarts some nodes while some bootstrap names do not resolve. Half of the time the nodes with those names are down.
func (d drawing) unresolvedNames() {
	names := d.Plan.Select(func(n *plan.Node) bool { return n.Bootstrap && !n.Trusted }) // those are listed by their IP addresses
	if len(names) == 0 {
		return
	}
	d.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:1+d.IntN(len(names))]
	at, lasts := d.moment(), d.between(3*time.Second, longestFault)
	others := func(nodes []int) []int {
		return slices.DeleteFunc(nodes, func(i int) bool { return slices.Contains(names, i) })
	}
	d.add(plan.Fault{Kind: plan.Unresolved, At: at, For: lasts, Nodes: others(d.Plan.Select(func(*plan.Node) bool { return true })), Names: names})
	d.add(plan.Fault{Kind: scenario.Kill, At: at, For: d.between(time.Second, lasts), Nodes: others(d.victims()), Disk: d.disk()})
	if d.IntN(2) == 0 {
		d.add(plan.Fault{Kind: scenario.Kill, At: at, For: lasts, Nodes: names})
	}
}
