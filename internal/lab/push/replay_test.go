package push

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/core/transport/uplink"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// One peer replays a block's stripes to one relay every 4 s. With full, that relay has rebuilt the block and cannot save it yet.
func TestReplaysToARelayThatCannotSaveYetStayWithinTheBound(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(fmt.Sprint("full=", full), func(t *testing.T) {
			trial := trial(t, 40, true, "blocks.size=300000", "blocks.producers=1", "duration=3s", "drain=70s")
			p := trial.Plan
			fast := p.Select(func(n *plan.Node) bool { return !n.Producer && !n.NAT && p.Topology().Classes[n.Class].UpMbit >= 250 })
			hostile, victim := fast[0], fast[1]
			p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Corrupt, Nodes: []int{hostile}})
			if full {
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
