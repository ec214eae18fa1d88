package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// hit returns a small plan in which one relay suffers a fault from 2.5 s on, between two blocks.
func hit(f plan.Fault, settings ...string) (p *plan.Plan, node int) {
	p = small(append([]string{"drain=20s"}, settings...)...)
	f.At, f.Nodes = 2500*time.Millisecond, relays(p)[:1]
	p.Faults = []plan.Fault{f}
	return p, f.Nodes[0]
}

func TestASlowDiskDelaysEverySaveByItsSync(t *testing.T) {
	t.Parallel()
	const sync = 300 * time.Millisecond
	p, node := hit(plan.Fault{Kind: scenario.SlowDisk, Fsync: sync}, "blocks.size=1000")
	r, _ := simulateClean(t, p, Options{})
	for i, save := range r.Nodes[node].Saves {
		if slot := p.Slots[i]; (save.At-slot.At >= sync) != (slot.At > p.Faults[0].At) {
			t.Errorf("the block of %v was saved at %v", slot.At, save.At)
		}
	}
}

func TestAPausedNodeOverflowsItsSocketAndCatchesUp(t *testing.T) {
	t.Parallel()
	p, node := hit(plan.Fault{Kind: scenario.Pause, For: 4 * second}, "blocks.size=400000", "votes.rate=0")
	r, _ := simulateClean(t, p, Options{})
	n := r.Nodes[node]
	if n.Counters["drop_kernel"] == 0 || deliveries(n) != len(p.Slots) {
		t.Errorf("%d drops and %d deliveries", n.Counters["drop_kernel"], deliveries(n))
	}
	wantSilence(t, n, p.Faults[0])
}

func TestAnApplicationMissesNothingAcrossAnOutage(t *testing.T) {
	t.Parallel()
	for _, f := range []plan.Fault{
		{Kind: plan.AppCrash},
		{Kind: plan.FullDisk},
		{Kind: scenario.Kill, Disk: scenario.Old},
		{Kind: scenario.Kill, Disk: scenario.Empty},
	} {
		f.For = 4 * second
		p, node := hit(f, "votes.rate=0")
		r, _ := simulateClean(t, p, Options{})
		if got := deliveries(r.Nodes[node]); got != len(p.Slots) {
			t.Errorf("%s %s: %d of %d blocks were delivered", f.Kind, f.Disk, got, len(p.Slots))
		}
		wantSilence(t, r.Nodes[node], p.Faults[0])
	}
}

func deliveries(n *record.Node) (count int) {
	for _, e := range n.Stream {
		if e.Kind == record.Delivery {
			count++
		}
	}
	return count
}

func wantSilence(t *testing.T, n *record.Node, f plan.Fault) {
	t.Helper()
	for _, e := range n.Stream {
		if e.At > f.At && e.At < f.Until() {
			t.Errorf("a %s was delivered at %v, during the %s", e.Kind, e.At, f.Kind)
		}
	}
}

func TestARestartFindsTheDiskThatThePlanNames(t *testing.T) {
	t.Parallel()
	for disk, want := range map[scenario.Disk]int{scenario.Keep: 4, scenario.Old: 1, scenario.Empty: 0} {
		p, node := hit(plan.Fault{Kind: scenario.Kill, For: second, Disk: disk}, "votes.rate=0")
		r, _ := simulateClean(t, p, Options{})
		if got := len(r.Nodes[node].Inventories[0].Blocks); got != want {
			t.Errorf("the %s disk holds %d blocks, want %d", disk, got, want)
		}
	}
}

func TestAnAmbushTearsSavesAndLosesNoBlock(t *testing.T) {
	t.Parallel()
	p := small("nodes=20", "drain=20s", "votes.rate=0")
	p.Faults = []plan.Fault{{At: 2500 * time.Millisecond, For: 2 * second, Kind: scenario.PowerLoss, Nodes: relays(p)}}
	tornRecords := func(ambush time.Duration) (count int) {
		simulateClean(t, p, Options{Ambush: ambush, Inspect: func(n *Node) {
			if n.Store().Stats().DroppedBytes > 0 {
				count++
			}
		}})
		return count
	}
	if idle, saving := tornRecords(0), tornRecords(second); idle != 0 || saving == 0 {
		t.Errorf("%d nodes found a torn record after losing power while idle, and %d while saving", idle, saving)
	}
}

type forgetfulFS struct{ store.FS }

type forgetfulFile struct{ store.File }

func (d forgetfulFS) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	return forgetfulFile{f}, err
}

func (forgetfulFile) Sync() error { return nil }

func TestPowerLossExposesASkippedSync(t *testing.T) {
	t.Parallel()
	p := small("drain=20s", "votes.rate=0")
	p.Faults = []plan.Fault{{At: 5500 * time.Millisecond, For: second, Kind: scenario.PowerLoss, Nodes: relays(p)}}
	simulateClean(t, p, Options{})
	_, verdict := simulate(t, p, Options{WrapFS: func(_ int, disk store.FS) store.FS { return forgetfulFS{disk} }})
	if verdict.Broken[check.SavedLost] == 0 {
		t.Errorf("the broken rules are %v", verdict.Broken)
	}
}

type hastyClient struct{ Client }

func (c hastyClient) Follow(after stream.Cursor) Follower {
	return c.Client.Follow(after.Advance(store.Position{Producer: after[0].Producer, Seq: after[0].Seq + 1}))
}

func TestAnApplicationCrashExposesACursorThatIsOffByOne(t *testing.T) {
	t.Parallel()
	p, _ := hit(plan.Fault{Kind: plan.AppCrash, For: second}, "votes.rate=0")
	_, verdict := simulate(t, p, Options{WrapClient: func(_ int, c Client) Client { return hastyClient{c} }})
	if verdict.Broken[check.OutOfOrder] == 0 {
		t.Errorf("the broken rules are %v", verdict.Broken)
	}
}

func TestAProducerRepeatsThePublishThatItsCrashCutShort(t *testing.T) {
	t.Parallel()
	p := small("drain=20s", "votes.rate=0", "blocks.producers=1")
	producer := p.Slots[0].Producer
	p.Faults = []plan.Fault{{At: 2*second + time.Microsecond, For: 2 * second, Kind: scenario.Kill, Disk: scenario.Empty, Nodes: []int{producer}}}
	r, _ := simulateClean(t, p, Options{})
	for i, publish := range r.Nodes[producer].Publishes {
		cutShort := publish.At == 2*second
		if !publish.Confirmed || publish.Answer.Seq != uint64(i+1) || cutShort && publish.ConfirmedAt < 4*second {
			t.Errorf("publish %d is %+v", i+1, publish)
		}
	}
}

type fussyFS struct{ store.FS }

type fussyFile struct{ store.File }

func (d fussyFS) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	return fussyFile{f}, err
}

func (f fussyFile) Sync() error { return errors.Join(f.File.Sync(), f.File.Sync()) }

func TestAProducersSlowDiskExcusesOneSyncForEachBlockAndNoMore(t *testing.T) {
	t.Parallel()
	p := small("nodes=5", "duration=25s", "drain=40s", "votes.rate=0", "blocks.producers=1", "blocks.interval=200ms", "blocks.size=100")
	p.Faults = []plan.Fault{{Kind: scenario.SlowDisk, For: 25 * second, Fsync: 500 * time.Millisecond, Nodes: []int{p.Slots[0].Producer}}}
	simulateClean(t, p, Options{})
	_, verdict := simulate(t, p, Options{WrapFS: func(_ int, disk store.FS) store.FS { return fussyFS{disk} }})
	if verdict.Broken[check.Late] == 0 {
		t.Errorf("with two syncs for each block the broken rules are %v", verdict.Broken)
	}
}

func TestANodeIsBarredWhileItsEmptyDiskIsFull(t *testing.T) {
	t.Parallel()
	p, node := hit(plan.Fault{Kind: plan.FullDisk, For: 4 * second}, "votes.rate=0")
	p.Faults = append(p.Faults, plan.Fault{Kind: scenario.Kill, At: 3 * second, For: second, Disk: scenario.Empty, Nodes: []int{node}})
	r, _ := simulateClean(t, p, Options{})
	if got, want := r.Nodes[node].Barred, []record.Span{{From: 4 * second, To: 7 * second}}; !slices.Equal(got, want) {
		t.Errorf("it was barred in %v, want %v", got, want)
	}
}

func TestABlockThatWasFoundRottenMustBeFetchedAgain(t *testing.T) {
	t.Parallel()
	p, node := hit(plan.Fault{Kind: plan.BitRot}, "votes.rate=0", "blocks.size=40000", "duration=2s", "drain=30s")
	options := Options{Calls: []Call{{At: 5 * second, Node: node, Do: (*Node).ReadAll}}}
	r, _ := simulateClean(t, p, options)
	// The disk is read before and after the rot.
	if rotten := r.Nodes[node].Inventories[1]; rotten.At != p.Faults[0].At || len(rotten.Blocks) == len(p.Slots) {
		t.Fatalf("the rot left %d of %d blocks at %v", len(rotten.Blocks), len(p.Slots), rotten.At)
	}
	idle := false
	options.Calls = append(options.Calls, Call{At: 4 * second, Node: node, Do: func(*Node) { idle = true }})
	options.Intercept = func(i int, _ *peer.Peer, m wire.Message) wire.Message {
		if i == node && idle && m.Type().Family() == wire.FamilyChain {
			return nil
		}
		return m
	}
	if _, verdict := simulate(t, p, options); verdict.Broken[check.Lacking] == 0 {
		t.Errorf("the node asked for nothing, and the broken rules are %v", verdict.Broken)
	}
}

func TestABlockThatRotsBeforeItsSaveIsReportedIsNotTakenForWhole(t *testing.T) {
	t.Parallel()
	p := small("warmup=0s", "duration=1s", "votes.rate=0", "blocks.size=400000", "blocks.producers=1")
	producer := []int{p.Slots[0].Producer}
	// The first block's segment takes two syncs, and the rot comes during the second.
	p.Slots[0].At = 100 * time.Millisecond
	p.Faults = []plan.Fault{{Kind: scenario.SlowDisk, Fsync: second, Nodes: producer}, {Kind: plan.BitRot, At: 1600 * time.Millisecond, Nodes: producer}}
	r, _ := simulate(t, p, Options{})
	n := r.Nodes[producer[0]]
	// The disk is read after the first sync, before and after the rot, and at the report.
	if found := n.Inventories[3]; found.At != n.Saves[0].At || len(found.Blocks) != 0 {
		t.Errorf("the save was reported at %v, and the disk had %d blocks at %v", n.Saves[0].At, len(found.Blocks), found.At)
	}
}
