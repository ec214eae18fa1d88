package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestTheStatusNamesABlockOfWhichPeersHaveOnlyTheHeader(t *testing.T) {
	t.Parallel()
	w, bad, idle := passedWorld(t, 10, 2)
	keepers := w.keepersOf(bad)
	for _, n := range keepers {
		n.pause(true)
	}
	plain, judging := idle[0], idle[1]
	w.seed = idle[2]
	plain.restart(memfs.New())
	judging.turn(func() { judging.Lacking(idOf(bad[0])) }) // a read, which holds up no stream
	names := func() bool {
		some := plain.Status().Unsupplied
		return len(some) == 1 && some[0].SameBlock(bad[0])
	}
	w.until(30*time.Second, "it names the block", names)
	for second := range 120 {
		if w.run(time.Second); !names() || len(judging.Status().Unsupplied) > 0 {
			t.Fatalf("after %d s the node that waits names %v, and the other %v", second, plain.Status().Unsupplied, judging.Status().Unsupplied)
		}
	}
	for _, n := range keepers {
		n.pause(false)
	}
	w.until(10*time.Second, "it has the bodies, and names none", func() bool { return plain.hasBodies(bad) && len(plain.Status().Unsupplied) == 0 })
}

// The run that published the rejected blocks has asked for no receipts, so the next one has to find their replicas.
func TestRejectedBlocksOfAnEarlierRunGetTheirCopies(t *testing.T) {
	t.Parallel()
	for name, takeOver := range map[string]func(primary, standby *node) (next *node){
		"standby":    func(p, s *node) *node { p.kill(); return s },
		"power cut":  func(p, _ *node) *node { p.restart(p.disk.AfterPowerLoss(p.env.Rand)); return p },
		"empty disk": func(p, _ *node) *node { p.restart(memfs.New()); return p },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, primary := rejectingWorld(t, 12)
			standby := w.nodes[1]
			standby.signers = []signer.Signer{signer.Of(primary.private)}
			standby.restart(nil)
			standby.Validate = rejectBad
			w.ready(standby)
			primary.publish(100)
			primary.alter = func(m wire.Message) wire.Message {
				if _, asks := m.(*wire.Confirm); asks {
					return nil
				}
				return m
			}
			bad := primary.publishBadRun(2, 1000)
			primary.submit(chain.Request{Body: w.body(100)})
			w.run(4 * time.Second)
			next := takeOver(primary, standby)
			primary.alter = nil
			w.ready(next)
			w.run(time.Second)
			p := next.submit(chain.Request{Producer: primary.key, Body: w.body(100)})
			w.until(30*time.Second, "a later block is confirmed", func() bool { return p.Confirmed })
			copies := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == next || n.env == nil || !n.hasBodies(bad) })
			if len(copies) < w.network.Confirmations {
				t.Errorf("they have %d copies", len(copies))
			}
		})
	}
}
