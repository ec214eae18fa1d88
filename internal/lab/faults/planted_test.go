package faults_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/faults"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/lab/sim"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// plantedBugs are put into a trial from outside: the product has no switches for them.
var plantedBugs = []struct {
	name  string
	plant func(*faults.Trial)
	rules []check.Rule // any of which shows the bug
}{
	{"skipped fsync", func(t *faults.Trial) {
		t.Options.WrapFS = func(_ int, disk store.FS) store.FS { return unsyncedFS{disk} }
	}, []check.Rule{check.SavedLost}},

	{"cursor one behind", func(t *faults.Trial) {
		wrapClient(t, func(c sim.Client) sim.Client { return shifted{c, -1} })
	}, []check.Rule{check.Repeated}},

	{"cursor one ahead", func(t *faults.Trial) {
		wrapClient(t, func(c sim.Client) sim.Client { return shifted{c, 1} })
	}, []check.Rule{check.OutOfOrder}},

	{"reused sequence number", plantAmnesia, []check.Rule{check.SeqReused}},

	{"number reused after damage", plantRelapse, []check.Rule{check.SeqReused}},

	{"no head exchange", func(t *faults.Trial) {
		nodes := handles(t)
		t.Alter(func(node int, _ *peer.Peer, m wire.Message) wire.Message {
			if m.Type() == wire.TypeDigest && nodes[node] != nil && nodes[node].Core().Chain.Ready() {
				return nil
			}
			return m
		})
	}, []check.Rule{check.Late, check.Lacking}},
}

func TestTheScheduleSuiteCatchesPlantedBugs(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const tries = 60
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var caught []uint64
			for seed := *first; seed < *first+max(*schedules, tries) && (len(caught) == 0 || *schedules > 0); seed++ {
				s := schedule{seed: seed}
				trial := s.draw()
				if *schedules == 0 && len(trial.Plan.Nodes) > quickNodes {
					continue
				}
				bug.plant(trial)
				broken := run(t, trial).Broken
				if slices.ContainsFunc(bug.rules, func(r check.Rule) bool { return broken[r] > 0 }) && len(run(t, s.draw()).Breaking(check.Promises)) == 0 {
					caught = append(caught, seed)
				}
			}
			if len(caught) == 0 {
				t.Fatalf("no schedule that passes without the bug broke %v with it", bug.rules)
			}
			t.Logf("caught by %d schedules, first by seed %d", len(caught), caught[0])
		})
	}
}

// quickNodes is the largest network in which the quick run looks for a planted bug.
const quickNodes = 10

type unsyncedFS struct{ store.FS }

type unsyncedFile struct{ store.File }

func (unsyncedFile) Sync() error { return nil }

func (d unsyncedFS) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	if err != nil || !strings.HasSuffix(name, ".seg") {
		return f, err
	}
	return unsyncedFile{f}, nil
}

func wrapClient(t *faults.Trial, wrap func(sim.Client) sim.Client) {
	inner := t.Options.WrapClient
	t.Options.WrapClient = func(node int, c sim.Client) sim.Client {
		if inner != nil {
			c = inner(node, c)
		}
		return wrap(c)
	}
}

// shifted resumes streams at the wrong place.
type shifted struct {
	sim.Client
	by int64
}

func (s shifted) Follow(after stream.Cursor) sim.Follower {
	var wrong stream.Cursor
	for _, p := range after {
		wrong = wrong.Advance(store.Position{Producer: p.Producer, Seq: uint64(int64(p.Seq) + s.by)})
	}
	return s.Client.Follow(wrong)
}

// plantAmnesia has a producer take its next number from its own disk alone, as if it had not asked
// its peers: no head or header of its own key reaches it.
func plantAmnesia(t *faults.Trial) {
	wrapClient(t, func(c sim.Client) sim.Client { return numberless{c} })
	t.Alter(func(_ int, to *peer.Peer, m wire.Message) wire.Message {
		own := wire.ProducerOf(to.Key)
		switch m := m.(type) {
		case *wire.Heads:
			blind := *m
			blind.Heads = slices.DeleteFunc(slices.Clone(m.Heads), func(h wire.Head) bool { return h.Producer == own })
			return &blind
		case *wire.Headers:
			if m.Producer == own {
				return nil
			}
		}
		return m
	})
}

type numberless struct{ sim.Client }

func (n numberless) Publish(request chain.Request, report func(chain.Progress)) {
	n.Client.Publish(chain.Request{Body: request.Body}, report)
}

// handles returns every node of a trial, for a bug that needs more than its client. The trial must have one worker.
func handles(t *faults.Trial) []*sim.Node {
	nodes := make([]*sim.Node, len(t.Plan.Nodes))
	for i := range nodes {
		t.Options.Calls = append(t.Options.Calls, sim.Call{At: -t.Plan.Warmup, Node: i, Do: func(n *sim.Node) { nodes[i] = n }})
	}
	return nodes
}

// A producer confirms blocks with three nodes behind a partition. Some of the twenty others start as that heals,
// so their first peers are ready and lack those blocks. Random schedules seldom do this.
func TestReadinessAfterOnePeerIsCaught(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const heal = 15 * time.Second
	for seed := range uint64(3) {
		draw := func() *faults.Trial {
			s := reference(24, heal)
			s.Seed, s.Blocks.Producers, s.Blocks.Size = seed+1, 1, scenario.Sizes{Min: 50_000, Max: 50_000}
			p := must(plan.New(s))
			others := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.NAT && !n.Bootstrap })
			p.Faults = append(p.Faults,
				plan.Fault{Kind: scenario.Partition, At: time.Second, For: heal - time.Second, Nodes: append(others[:3:3], p.Slots[0].Producer)},
				plan.Fault{Kind: scenario.Kill, At: heal - time.Second, For: time.Second, Nodes: others[3:8]})
			return &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
		}
		keeps(t, run(t, draw()), check.Promises)
		hasty := draw()
		if plantHaste(hasty); run(t, hasty).Broken[check.ReadyEarly] == 0 {
			t.Errorf("seed %d: the bug was not caught", seed+1)
		}
	}
}

// Each of these bugs needs a scene that random schedules seldom bring, in a network of ten with one bootstrap node.
func TestShortCutsToReadinessAreCaught(t *testing.T) {
	t.Parallel()
	const down, back = 4 * time.Second, 6 * time.Second
	kill := func(lasting time.Duration, disk scenario.Disk, nodes ...int) plan.Fault {
		return plan.Fault{Kind: scenario.Kill, At: down, For: lasting, Disk: disk, Nodes: nodes}
	}
	for _, bug := range []struct {
		name   string
		faults func(bootstrap int, others []int) []plan.Fault
		plant  func(*faults.Trial)
		detail string // of the violation
	}{
		{"ready on a wiped bootstrap node's answer, in spite of a peers file", func(bootstrap int, others []int) []plan.Fault {
			return []plan.Fault{kill(back-down, scenario.Empty, bootstrap), kill(back-down, scenario.PeersOnly, others[0]), kill(20*time.Second, scenario.Keep, others[1:]...)}
		}, func(t *faults.Trial) {
			t.Options.Configure = func(_ int, config *core.Config) {
				if !config.Store.Begun() {
					config.Remembered = nil
				}
			}
		}, "with no quorum: 1 peers had answered"},

		{"ready on silence", func(bootstrap int, _ []int) []plan.Fault {
			return []plan.Fault{kill(back-down, scenario.Empty, bootstrap), {Kind: scenario.Partition, At: down, For: 20 * time.Second, Nodes: []int{bootstrap}}}
		}, func(t *faults.Trial) { plantTimeout(t, 5*time.Second) }, "with no quorum: 0 peers had answered"},

		{"no wait for the last answers", func(_ int, others []int) []plan.Fault {
			return []plan.Fault{kill(back-down, scenario.Keep, others[0]), kill(0, scenario.Keep, others[1])}
		}, func(t *faults.Trial) { plantTimeout(t, 4*time.Second) }, "after its quorum, with no answer from"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			draw := func() *faults.Trial {
				s := reference(10, 10*time.Second)
				s.Blocks.Producers, s.Blocks.Size, s.Drain.Duration = 1, scenario.Sizes{Min: 1000, Max: 1000}, 40*time.Second
				p := must(plan.New(s))
				for i := range p.Nodes {
					p.Nodes[i].Bootstrap, p.Nodes[i].NAT = i == 0, false
				}
				p.Faults = bug.faults(0, p.Initial()[1:])
				return &faults.Trial{Plan: p, Options: sim.Options{Workers: 1}}
			}
			keeps(t, run(t, draw()), check.Promises)
			planted := draw()
			bug.plant(planted)
			violations := run(t, planted).Violations
			if !slices.ContainsFunc(violations, func(v check.Violation) bool {
				return v.Rule == check.ReadyEarly && strings.Contains(v.Detail, bug.detail)
			}) {
				t.Errorf("the bug was not caught: %v", violations)
			}
		})
	}
}

// plantTimeout has each node call itself ready some time after a start, whatever it has heard by then.
func plantTimeout(t *faults.Trial, after time.Duration) {
	giveUp := func(n *sim.Node) { n.Core().Chain.ForceReady() }
	for _, a := range t.Plan.Actions() {
		if a.Do == plan.Start {
			t.Options.Calls = append(t.Options.Calls, sim.Call{At: a.At + after, Node: a.Node, Do: giveUp})
		}
	}
}

// plantHaste has a node that starts call itself ready as soon as it holds all that its first ready peer does.
func plantHaste(t *faults.Trial) {
	nodes := handles(t)
	var look func(*sim.Node)
	look = func(n *sim.Node) {
		if !n.Up() || n.Core().Chain.Ready() {
			return
		}
		if peers := n.Peers(); len(peers) > 0 {
			asked := nodes[t.Plan.Select(func(other *plan.Node) bool { return other.Key == peers[0].Key })[0]]
			if asked.Up() && asked.Core().Chain.Ready() && holdsAll(n.Store(), asked.Store()) {
				n.Core().Chain.ForceReady()
			}
		}
		n.After(10*time.Millisecond, look)
	}
	for _, a := range t.Plan.Actions() {
		if a.Do == plan.Start {
			t.Options.Calls = append(t.Options.Calls, sim.Call{At: a.At, Node: a.Node, Do: look})
		}
	}
}

func holdsAll(s, of *store.Store) bool {
	for h := range record.Listed(of) {
		if s.FindHeader(h.Producer, h.Seq, h.Hash) == nil {
			return false
		}
	}
	return true
}

// plantRelapse has a producer whose read finds one of its own blocks damaged give that number to its next block.
func plantRelapse(t *faults.Trial) {
	nodes, inner := handles(t), t.Options.WrapClient
	t.Options.WrapClient = func(node int, c sim.Client) sim.Client {
		if inner != nil {
			c = inner(node, c)
		}
		return &relapsing{Client: c, plan: t.Plan, index: node, nodes: nodes}
	}
}

type relapsing struct {
	sim.Client
	plan    *plan.Plan
	index   int
	nodes   []*sim.Node
	damaged *block.Header
}

func (r *relapsing) Read(b record.Block) ([]byte, record.Answer) {
	own := r.nodes[r.index].Store().FindHeader(r.plan.Nodes[r.index].Key, b.Seq, b.Hash)
	body, answer := r.Client.Read(b)
	if own != nil && answer != record.Found {
		r.damaged = own
	}
	return body, answer
}

func (r *relapsing) Publish(request chain.Request, report func(chain.Progress)) {
	n, old := r.nodes[r.index], r.damaged
	if r.damaged = nil; old == nil {
		r.Client.Publish(request, report)
		return
	}
	h := *old
	h.Hash, h.Size, h.Root = n.Suite().Sum(request.Body), uint32(len(request.Body)), n.Suite().Encode(request.Body, r.plan.Beta).Root()
	h.Sig = n.Suite().Sign(r.plan.Nodes[r.index].Private, h.Signed(r.plan.Network().Name))
	report(chain.Progress{Header: &h, Err: n.Store().Save(&h, request.Body, 0, n.Env().Now())})
}
