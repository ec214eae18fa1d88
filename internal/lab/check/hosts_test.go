package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// apart puts each node on its own machine, and loses the records of the listed ones.
func (w *world) apart(missing ...int) {
	w.record.Mode, w.record.Machines, w.record.Tolerance = record.Real, len(w.nodes), 50*ms
	for i := range w.nodes {
		if !slices.Contains(missing, i) {
			w.record.Hosts = append(w.record.Hosts, record.Host{Index: i})
		}
	}
	for _, part := range record.Missing([]*record.Record{&w.record}, len(w.nodes)) {
		w.record.Hosts = append(w.record.Hosts, part.Hosts...)
		w.nodes[part.Nodes[0].Index].Node = *part.Nodes[0]
	}
}

func TestAMissingProducersBlocksAreKnownByTheirBytes(t *testing.T) {
	w := newWorld(t)
	w.apart(producer)
	if r := w.expect(); r.Blocks != 4 || r.Samples != 4*7 || !r.Hosts[producer].Missing || r.Hosts[1].Missing {
		t.Errorf("%d blocks, %d samples, hosts %+v", r.Blocks, r.Samples, r.Hosts)
	}

	forged := *w.headers[4]
	forged.Seq, forged.Hash[0] = 5, ^forged.Hash[0]
	w.arrive(5, &forged, 10*sec)
	w.expect(check.SavedFalse, check.Corrupt)
}

func TestAMissingNodeIsOneReplicaAndNoMore(t *testing.T) {
	w := newWorld(t) // nodes 1 to 4 save within the tolerance of each confirmation
	w.apart(3)
	w.delay(4, 4, 10*sec)
	w.expect()
	w.delay(4, 2, 10*sec)
	w.expect(check.EarlyConfirmation)
}

func TestADeclaredPartitionExcusesOnlyItsMachinesAndItsTime(t *testing.T) {
	for declared, excused := range map[string]bool{
		"6-7@8s..25s": true, "6,7@1008..1025.5/one-way": true, "7@8s..25s": false, "6-7@20s..25s": false,
	} {
		w := newWorld(t)
		w.apart()
		w.record.Origin = time.Unix(1000, 0)
		w.delay(4, 6, 26*sec)
		w.delay(4, 7, 26*sec)
		w.expect(check.Late)
		if err := w.record.DeclarePartition(declared); err != nil {
			t.Fatal(err)
		}
		if excused { // the two hear each other, and so have no cause to be unready
			w.nodes[6].Readiness, w.nodes[7].Readiness = w.nodes[0].Readiness, w.nodes[0].Readiness
			w.expect()
		} else {
			w.expect(check.Late)
		}
	}
}

func FuzzDeclarePartition(f *testing.F) {
	for _, seed := range []string{"0-1,3@-1s..2s/one-way", "1@1000..1001", "4@1s..2s", "1@2s..1s", "-1@1s..2s", "1@9e9..1", "@.."} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		r := record.Record{Machines: 4, Origin: time.Unix(1000, 0), Nodes: make([]*record.Node, 10)}
		if r.DeclarePartition(text) != nil {
			return
		}
		if cut := r.Outside[0]; len(cut.Nodes) == 0 || cut.For <= 0 || cut.Until() >= plan.Forever {
			t.Errorf("%q gave %+v", text, cut)
		}
	})
}
