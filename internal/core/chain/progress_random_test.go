package chain_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

var (
	progressSeeds     = flag.Uint64("progress-schedules", 2, "how many schedules of starts and queues to run")
	firstProgressSeed = flag.Uint64("first-progress-schedule", 0, "the seed of the first")
)

const (
	// stallAfter is how long a start, or a producer's next block, may stand still.
	stallAfter = 15 * time.Second
	watchEvery = 500 * time.Millisecond
)

// progressRun draws what has made nodes hang: late and deferring judges, rejected blocks without a holder, small stores, slow
// holders, and a seal that only some trusted nodes have. Nodes 0 and 1 publish, 2 has stopped to, and 3 to 5 may be trusted.
//
// It asserts two invariants all along:
//   - A start that has a quorum, and learns nothing new for stallAfter, is ready, unless its status names its own disk, limits or judge.
//   - A producer's lowest lacking block is saved within stallAfter of a holder being in reach, unless it is judged out or has no room.
type progressRun struct {
	*world
	r     *rand.Rand
	sites map[*node]*progressSite
	// changed is the time of the last fault or change of a list.
	changed time.Duration
}

// progressSite is one node's surroundings, and what has been seen of it.
type progressSite struct {
	lists    *network.Network
	rejects  bool
	delay    time.Duration // of its judge
	deferred ident.Hash    // the block that its judge defers, or zero

	starting bool
	saved    uint64        // blocks, at the last look
	learnt   time.Duration // when that last rose, or bytes came
	next     [2]nextBlock  // by producer
}

// nextBlock is a producer's lowest lacking number, and since when nothing has kept it from the node.
type nextBlock struct {
	seq   uint64
	since time.Duration
}

func (s *progressSite) verdict(h *block.Header) judge.Verdict {
	switch {
	case h.Hash == s.deferred:
		return judge.NotYet
	case s.rejects:
		return rejectBad(h)
	}
	return judge.Accept
}

func newProgressRun(t *testing.T, seed uint64) *progressRun {
	p := &progressRun{world: idleWorld(t, 10, 3), r: rand.New(rand.NewPCG(seed, 81)), sites: map[*node]*progressSite{}}
	p.network.Confirmations = 1
	if p.r.IntN(2) == 0 {
		p.trust(p.nodes[3:6]...)
	}
	rejecting := []int{0, 5, 9}[p.r.IntN(3)] // in ten
	for _, n := range p.nodes {
		p.sites[n] = &progressSite{lists: p.network, rejects: n.index > 1 && p.r.IntN(10) < rejecting, delay: judgeDelays[p.r.IntN(len(judgeDelays))]}
		if n.index > 6 && p.r.IntN(2) == 0 {
			n.limit = 2 << 20
		}
		p.boot(n, n.disk)
	}
	p.ready(p.nodes...)
	p.seed = p.nodes[6] // which never fails
	p.retire(p.nodes[2].publish(100))
	return p
}

// retire removes a key from all lists, and seals it in some.
func (p *progressRun) retire(last *block.Header) {
	p.spread(last)
	end, producers := network.EndAt(last), []ident.Key{p.nodes[0].key, p.nodes[1].key}
	end.Sealed = true
	removed := p.network.With(network.Members{Producers: producers, Former: []ident.Key{end.Key}})
	sealed := p.network.With(network.Members{Producers: producers, Retired: []network.Retired{end}})
	for _, n := range p.nodes {
		s := p.sites[n]
		if s.lists = removed; p.network.IsTrusted(n.key) && p.r.IntN(3) > 0 {
			s.lists = sealed
		}
		n.turn(func() { n.SetNetwork(s.lists) })
	}
}

func (p *progressRun) boot(n *node, disk *memfs.FS) {
	s := p.sites[n]
	p.network = s.lists
	n.restart(disk)
	n.judgeAfter(s.delay, s.verdict)
	s.starting, s.next = true, [2]nextBlock{}
	if n.limit > 0 && disk != nil { // which keeps the store full
		if err := n.Store.Consumers.Create("app", nil); err != nil {
			p.t.Fatal(err)
		}
	}
}

func (p *progressRun) running() []*node {
	return slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return n.env == nil })
}

// burst has a producer sign some blocks. One node may defer one of them.
func (p *progressRun) burst() {
	producer, label := p.nodes[p.r.IntN(2)], []string{"", "", "bad"}[p.r.IntN(3)]
	count, size := 1+p.r.IntN(8), []int{1000, 1000, 100_000, 250_000}[p.r.IntN(4)]
	if producer.env == nil || !producer.Ready() {
		return
	}
	p.t.Logf("%v: node %d signs %d blocks of %d bytes with the label %q", p.clock.Now(), producer.index, count, size, label)
	for range count {
		body := p.body(size)
		if n := p.nodes[7+p.r.IntN(3)]; p.r.IntN(8) == 0 {
			p.t.Logf("node %d defers one", n.index)
			p.sites[n].deferred = crypto.Sum(body)
		}
		producer.turn(func() { producer.Publish(chain.Request{Label: label, Body: body}, func(chain.Progress) {}) })
	}
}

// fault kills, starts or slows a node, or has its judge accept the deferred block. Seven nodes or more stay up.
func (p *progressRun) fault() {
	n := p.nodes[[]int{0, 1, 2, 3, 4, 5, 7, 7, 8, 8, 9, 9}[p.r.IntN(12)]]
	s, did := p.sites[n], "is started"
	switch kind := p.r.IntN(8); {
	case kind == 0:
		did, n.up = "gets a slow uplink", 250_000
	case kind < 3 && s.deferred != ident.Hash{}:
		did, s.deferred = "stops deferring", ident.Hash{}
	case kind < 5 && n.env != nil && len(p.running()) > 7:
		did = "is killed"
		n.kill()
	case kind == 5 && n.index > 1:
		did = "is started on an empty disk"
		p.boot(n, memfs.New())
	default:
		p.boot(n, nil)
	}
	p.changed = p.clock.Now()
	p.t.Logf("%v: node %d %s", p.changed, n.index, did)
}

// watch lets time pass, and checks the invariants meanwhile.
func (p *progressRun) watch(d time.Duration) {
	for end := p.clock.Now() + d; p.clock.Now() < end; {
		p.run(watchEvery)
		for _, n := range p.running() {
			p.checkStart(n)
			p.checkNext(n, 0)
			p.checkNext(n, 1)
		}
	}
}

func (p *progressRun) checkStart(n *node) {
	s, now := p.sites[n], p.clock.Now()
	if s.starting = s.starting && !n.Ready(); !s.starting {
		return
	}
	status, saved := n.Status(), n.count("saved_blocks")
	vouching := slices.DeleteFunc(p.running(), func(other *node) bool { return !other.Ready() })
	if saved != s.saved || status.Rate >= 32<<10 || len(vouching) < 3 {
		s.saved, s.learnt = saved, now
	}
	defers := slices.ContainsFunc(status.Declined, func(d chain.Declined) bool { return d.Verdict == judge.NotYet })
	if now-max(s.learnt, p.changed) > stallAfter && status.Why != chain.CannotSave && !defers && status.Awaited != catchup.AwaitsLimits {
		p.t.Fatalf("wait: at %v the start of node %d has learnt nothing for %v: %+v", now, n.index, stallAfter, status)
	}
}

func (p *progressRun) checkNext(n *node, producer int) {
	s, now, key := p.sites[n], p.clock.Now(), p.nodes[producer].key
	next, seq := &s.next[producer], n.Store.Head(key)+1
	h := p.offered(n, key, seq)
	if next.seq != seq || h == nil || s.verdict(h) != judge.Accept {
		*next = nextBlock{seq, now}
	}
	if now-next.since <= stallAfter {
		return
	}
	if next.since = now; n.Store.Room(h, n.env.Now(), 0) == nil {
		p.t.Fatalf("queue: at %v node %d has lacked block %d of node %d for %v, with room and a holder: %+v", now, n.index, seq, producer, stallAfter, n.Status())
	}
}

// offered returns a block of some number whose body another running node has, or nil.
func (p *progressRun) offered(to *node, key ident.Key, seq uint64) *block.Header {
	for _, holder := range p.running() {
		if held := holder.Store.Headers(key, seq); holder != to && len(held) > 0 && holder.Store.HasBody(held[0]) {
			return held[0]
		}
	}
	return nil
}

func TestProgressThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstProgressSeed; seed < *firstProgressSeed+*progressSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newProgressRun(t, seed)
			for range 8 {
				for range 1 + p.r.IntN(4) {
					p.burst()
					p.watch(time.Duration(p.r.IntN(3)) * time.Second)
					p.fault()
				}
				p.watch(stallAfter + 3*time.Second)
			}
		})
	}
}
