package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// absentSeq is a number that no trial reaches.
const absentSeq = 999_999

// mixedActs has a trial for every size from 2 to 5, every `confirmations` that fits, and one to three bootstrap nodes.
func mixedActs() (acts []act) {
	for size := 5; size >= 2; size-- {
		for confirmations := range size {
			for bootstraps := 1; bootstraps <= min(3, size); bootstraps++ {
				play := func(c *cluster) { c.mixed(size, confirmations, bootstraps) }
				name := fmt.Sprintf("n%dc%db%d", size, confirmations, bootstraps)
				acts = append(acts, act{name: name, nodes: size + 1, plain: []scene{{"mixed", play}}})
			}
		}
	}
	return acts
}

// mixer plays a trial. The record's own lock guards the trial.
type mixer struct {
	*cluster
	*trial
	members []int
	desks   []desk
}

// mixed runs a small network with no operator, under random faults and several clients for each key.
func (c *cluster) mixed(size, confirmations, bootstraps int) {
	c.rng = rand.New(rand.NewPCG(c.seed, uint64(100*size+10*confirmations+bootstraps)))
	m := &mixer{cluster: c, trial: &trial{Size: size, Confirmations: confirmations, Bootstrap: c.rng.Perm(size)[:bootstraps]}}
	c.edit(func(r *record) { r.Trial = m.trial })
	m.members = c.draw(size)
	m.desks = []desk{{c.nodes[0], c.nodes[0]}, {c.nodes[1], c.nodes[1]}}
	signer, voter := c.nodes[size], c.nodes[size-1]
	if c.rng.IntN(2) == 0 {
		pair := c.rng.Perm(size)[:2]
		c.share(signer, "", pair...)
		m.desks = append(m.desks, desk{c.nodes[pair[0]], signer}, desk{c.nodes[pair[1]], signer})
	}
	c.writeNetwork(c.networkOf("small", confirmations, []int{0, 1, size}, []int{voter.index}, m.Bootstrap))
	log.Printf("  bootstrap nodes %v, desks %v", m.Bootstrap, m.desks)

	stopClients := m.open(voter)
	m.round(func() {
		m.startAll()
		m.each(m.snapshot, m.members...)
		if m.rng.IntN(2) == 0 { // Faults then hit nodes that hardly know each other.
			m.shake()
		}
	})
	m.each(m.snapshot, m.members...)
	m.round(func() {
		m.restartAll(syscall.SIGKILL)
		m.shake()
	})
	m.round(m.shake)
	stopClients()
	m.close()
}

// open starts the watchers, the applications and the clients. It returns what stops the clients.
func (m *mixer) open(voter *node) (stop func()) {
	for _, i := range m.members {
		n := m.nodes[i]
		a := m.newApp("the application of "+n.String(), i)
		a.byPositions = i%2 == 0
		a.cursor = origin
		m.apps = append(m.apps, a)
		go a.stay(m.ctx, n)
		go n.hear(m.ctx, false)
		go m.watch(n)
	}
	rover := m.newApp("the rover", -1)
	m.apps = append(m.apps, rover)
	go rover.rove(m.ctx, m.fork(), false)

	ctx, cancel := context.WithCancel(m.ctx)
	var wg sync.WaitGroup
	for _, d := range slices.Concat(m.desks, m.desks) {
		rng := m.fork()
		wg.Go(func() {
			for pause(ctx, rng.IntN(2)*rng.IntN(1000)+20) {
				m.work(d, styles[rng.IntN(len(styles))], rng)
			}
		})
	}
	wg.Go(func() {
		for pause(ctx, 100) {
			voter.vote(2)
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// fork returns random numbers for another goroutine.
func (m *mixer) fork() *rand.Rand { return rand.New(rand.NewPCG(m.rng.Uint64(), 0)) }

// watch looks at a node ten times a second.
func (m *mixer) watch(n *node) {
	for ready := false; pause(m.ctx, 100); {
		s := sight{Node: n.index, From: m.now(), Heads: map[int]uint64{}}
		if !ready {
			s.Ready = n.get(fmt.Sprintf("/v1/blocks/%s/%d", m.nodes[0].key, absentSeq)).status == http.StatusNotFound
		}
		status := n.status()
		ready = status.Ready
		if status.Key == "" {
			continue
		}
		s.To, s.Ready = m.now(), s.Ready || ready
		for key := range m.Size + 1 {
			s.Heads[key] = 0
		}
		for _, h := range status.Heads {
			s.Heads[m.byKey[h.Producer]] = h.Seq
		}
		m.edit(func(*record) { m.Sights = append(m.Sights, s) })
	}
}

// round plays some faults. Afterwards all nodes must get ready and every desk must confirm a block, with no operator.
func (m *mixer) round(faults func()) {
	votesAreOwed := m.outage(false, m.members...)
	faults()
	end := m.now()
	log.Printf("%.1f s: calm", end.Seconds())
	m.edit(func(*record) { m.RoundEnds = append(m.RoundEnds, end) })
	m.each((*node).awaitReady, m.members...)
	votesAreOwed()
	for _, d := range m.desks {
		m.eventually(1, fmt.Sprintf("%v confirms a block once all nodes are in touch", d), func() any { return m.outcomeSince(d, end) }, "200")
	}
	m.until(end + reach + 1500*time.Millisecond)
}

// outcomeSince returns "200" if a job that began after a moment was confirmed at a desk, and else the last answer.
func (m *mixer) outcomeSince(d desk, since moment) (outcome string) {
	m.edit(func(*record) {
		for _, j := range m.Jobs {
			if j.Node != d.node.index || j.Key != d.key.index || len(j.Tries) == 0 || j.Tries[0].From < since {
				continue
			}
			last := j.Tries[len(j.Tries)-1]
			if last.To != forever && outcome != "200" {
				outcome = strings.TrimSpace(fmt.Sprint(last.Status, " ", last.Code))
			}
		}
	})
	return outcome
}

// inflict records a fault that begin starts. It returns what records the fault's end, which the argument brings about.
func (m *mixer) inflict(way direction, nodes []int, begin func()) (lift func(end func())) {
	f := &fault{Nodes: nodes, Way: way, From: m.now(), Sure: forever, Lifted: forever, To: forever}
	m.edit(func(*record) { m.Faults = append(m.Faults, f) })
	begin()
	m.edit(func(*record) { f.Sure = m.now() })
	return func(end func()) {
		m.edit(func(*record) { f.Lifted = m.now() })
		end()
		m.edit(func(*record) { f.To = m.now() })
	}
}

// live records that a node is about to start or wake, and what it can remember.
func (m *mixer) live(n *node) {
	_, err := os.Stat(filepath.Join(n.dir, "store"))
	l := life{Node: n.index, Store: err == nil, Peers: n.remembered()}
	m.edit(func(*record) {
		l.At = m.now()
		m.Lives = append(m.Lives, l)
	})
}

// down stops a node with halt, and returns what starts it again.
func (m *mixer) down(n *node, halt func()) (up func()) {
	lift := m.inflict(0, []int{n.index}, halt)
	return func() {
		m.live(n)
		lift(func() { n.start() })
	}
}

// snapshot backs up the disk of a running node, which stands still meanwhile.
func (m *mixer) snapshot(n *node) {
	lift := m.inflict(0, []int{n.index}, n.suspend)
	n.backUp()
	lift(n.wake)
}

func (m *mixer) startAll() { m.cycleAll(func(*node) {}) }

func (m *mixer) restartAll(signal syscall.Signal) { m.cycleAll(func(n *node) { n.stop(signal) }) }

// cycleAll has all nodes down at one time, and starts them in a random order.
func (m *mixer) cycleAll(halt func(*node)) {
	log.Printf("%.1f s: all nodes are down", m.now().Seconds())
	ups := make([]func(), m.Size)
	m.each(func(n *node) { ups[n.index] = m.down(n, func() { halt(n) }) }, m.members...)
	for _, i := range m.rng.Perm(m.Size) {
		pause(m.ctx, m.rng.IntN(2)*m.rng.IntN(1500))
		ups[i]()
	}
}

// shake gives each node up to five faults, while partitions come and go. One node keeps its disk.
func (m *mixer) shake() {
	var wg sync.WaitGroup
	keeper := m.rng.IntN(m.Size)
	for _, i := range m.members {
		rng := m.fork()
		wg.Go(func() {
			for range rng.IntN(6) {
				pause(m.ctx, rng.IntN(2)*rng.IntN(4000))
				m.hit(m.nodes[i], i != keeper, rng)
			}
		})
	}
	for range 1 + m.rng.IntN(3) {
		pause(m.ctx, m.rng.IntN(1500))
		side := m.rng.Perm(m.Size)[:1+m.rng.IntN(m.Size/2)]
		way := []direction{bothWays, bothWays, outbound, inbound}[m.rng.IntN(4)]
		var heal func()
		lift := m.inflict(way, side, func() { heal = m.cut(way, side...) })
		pause(m.ctx, 500+m.rng.IntN(7000))
		lift(heal)
	}
	wg.Wait()
}

// hit freezes a node, or stops and starts it. In between it may lose its disk, if it is allowed to.
func (m *mixer) hit(n *node, mayLoseDisk bool, rng *rand.Rand) {
	if rng.IntN(4) == 0 {
		span := moment(200+rng.IntN(6000)) * time.Millisecond
		log.Printf("  %v is frozen for %v", n, span)
		lift := m.inflict(0, []int{n.index}, n.suspend)
		m.until(m.now() + span)
		if span > longPause {
			m.live(n)
		}
		lift(n.wake)
		return
	}
	signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[rng.IntN(4)]
	log.Printf("  %v is %v", n, signal)
	up := m.down(n, func() { n.stop(signal) })
	loss := []func(){nil, nil, n.wipe, n.loseStore, n.restore, n.rollBack}[rng.IntN(6)]
	if loss != nil && mayLoseDisk {
		m.edit(func(*record) { m.Losses = append(m.Losses, start{n.index, m.now()}) })
		loss()
	} else if rng.IntN(2) == 0 {
		n.backUp()
	}
	pause(m.ctx, rng.IntN(2)*rng.IntN(3000))
	up()
}

// close restarts every node once more, and has each key go on above all its numbers. Then it reads what all nodes hold.
func (m *mixer) close() {
	m.restartAll(syscall.SIGTERM)
	m.each((*node).awaitReady, m.members...)
	for _, d := range m.desks {
		var top uint64
		for _, id := range m.versions() {
			if id.Producer == d.key.index {
				top = max(top, id.Seq)
			}
		}
		m.eventually(1, fmt.Sprintf("%v confirms a block above %d at the end", d, top), func() any {
			last := m.work(d, withID, m.rng)
			return fmt.Sprint(last.Status, last.Code, last.Named.Seq > top)
		}, "200true")
	}
	for _, i := range m.members {
		a := m.newApp(fmt.Sprintf("the replay of %v", m.nodes[i]), i)
		a.cursor = origin
		m.apps = append(m.apps, a)
		go a.stay(m.ctx, m.nodes[i])
	}
	held := slices.DeleteFunc(m.versions(), func(id blockID) bool {
		return !slices.ContainsFunc(m.members, func(i int) bool { return m.nodes[i].holds(id) == "yes" })
	})
	var wg sync.WaitGroup
	for _, a := range m.apps {
		wg.Go(func() { a.await(held...) })
	}
	wg.Wait()
	for _, id := range m.versions() {
		h := holding{blockID: id}
		for _, i := range m.members {
			if m.nodes[i].holds(id) == "yes" {
				h.Nodes = append(h.Nodes, i)
			}
		}
		m.edit(func(*record) { m.Held = append(m.Held, h) })
	}
}

// versions returns every block that an answer or an event has named.
func (m *mixer) versions() (ids []blockID) {
	m.edit(func(r *record) { ids = slices.Collect(maps.Keys(named(r))) })
	return ids
}
