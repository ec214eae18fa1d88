package push

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// One peer replays a block's stripes to one relay every 5 s. With a full disk, that relay has rebuilt the block and cannot save it yet.
func TestReplaysToARelayThatCannotSaveYetStayWithinTheBound(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		full     bool
		restarts int
	}{"with room": {}, "full": {full: true}, "full and restarted": {full: true, restarts: 4}} {
		t.Run(name, func(t *testing.T) {
			trial := trial(t, 40, true, "blocks.size=300000", "blocks.producers=1", "duration=3s", "drain=70s")
			p := trial.Plan
			fast := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.NAT && p.Topology().Classes[n.Class].UpMbit >= 250 })
			hostile, victim := fast[0], fast[1]
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Corrupt, Nodes: []int{hostile}})
			for i := range time.Duration(c.restarts) {
				p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: (8 + 10*i) * time.Second, For: time.Second + i*300*time.Millisecond, Nodes: []int{victim}})
			}
			if c.full {
				p.Faults = append(p.Faults, plan.Fault{Kind: plan.FullDisk, For: 55 * time.Second, Nodes: []int{victim}})
			}
			spies := spyOn(trial)
			trial.Options.Unfiltered = true
			s, runs := spies[hostile], map[*peer.Peer][]wire.Message{}
			s.before = func(from *peer.Peer, m wire.Message) bool {
				switch m := m.(type) {
				case *wire.Manifest:
					if run := runs[from]; len(run) > 1 {
						for i := range time.Duration(10) {
							s.parts.Env.After((i+1)*5*time.Second, func() {
								for _, to := range s.parts.Table.Within(ident.Subtree{}) {
									if to.Key == p.Nodes[victim].Key {
										s.parts.Uplink.Queue(uplink.Run{To: to, Class: wire.Live, Messages: run})
									}
								}
							})
						}
					}
					runs[from] = []wire.Message{&wire.Manifest{Depth: 0, Redirects: 8, Shreds: m.Shreds, Proof: m.Proof}}
				case *wire.Shred:
					runs[from] = append(runs[from], m)
				}
				return true
			}
			o := run(t, trial)
			t.Logf("max relay %.1f", o.Upload.MaxRelay)
			for _, v := range o.Violations {
				t.Errorf("%s: %s", v.Rule, v.Detail)
			}
		})
	}
}

// The others take three stripes of the block and pull nothing, so each of the producer's starts finds it begun and not whole.
func TestAProducerInACrashLoopStaysWithinItsBound(t *testing.T) {
	trial := trial(t, 20, true, "beta=2", "blocks.size=300000", "blocks.producers=1", "duration=3s", "drain=10s")
	p := trial.Plan
	producers := p.Select(func(n *plan.Node) bool { return n.Producer })
	for i := range time.Duration(4) {
		p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: (1 + i) * 1500 * time.Millisecond, For: 100 * time.Millisecond, Nodes: producers})
	}
	for _, s := range spyOn(trial) {
		s.pushOnly = true
		s.before = func(_ *peer.Peer, m wire.Message) bool {
			manifest, ok := m.(*wire.Manifest)
			return !ok || manifest.Proof.Stripe < 3
		}
	}
	o := run(t, trial)
	if resumed := o.Counters["pushes_resumed"]; resumed != 1 {
		t.Errorf("the push was resumed %d times", resumed)
	}
	for _, v := range o.Violations {
		if v.Rule == check.ProducerBound {
			t.Error(v.Detail)
		}
	}
}
