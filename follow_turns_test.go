package larkcast_test

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// takeSteps reads a number of events, one by one or in batches.
func takeSteps(t *testing.T, blocks *larkcast.BlockStream, count int, batches bool) (steps []larkcast.Step) {
	for len(steps) < count {
		if batches {
			batch, err := blocks.NextBatch(t.Context())
			if steps = append(steps, batch...); err != nil || len(batch) == 0 {
				t.Errorf("after %d events came a batch of %d: %v", len(steps), len(batch), err)
				break
			}
			continue
		}
		e, err := blocks.Next(t.Context())
		if err != nil {
			t.Errorf("after %d events: %v", len(steps), err)
			break
		}
		steps = append(steps, larkcast.Step{Event: e, Reached: blocks.Reached()})
	}
	return steps
}

func TestReadersInACrowdEachGetWhatALoneOneGets(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const readers, old, live = 60, 150, 20
		net := nodetest.New(t, 1)
		net.Seed(slices.Repeat(net.ListProducers(1), old), net.Members[0])
		m := net.StartAll()[0]
		open := func(reader int) *larkcast.BlockStream {
			blocks, err := m.ResumeFrom([]larkcast.Position{})
			must(t, err)
			blocks.SkipBodies = reader%2 == 0
			return blocks
		}
		var crowd sync.WaitGroup
		got := make([][]larkcast.Step, readers)
		for i := range got {
			blocks := open(i)
			crowd.Go(func() { got[i] = takeSteps(t, blocks, old+live, i%4 < 2) })
		}
		for i := range live {
			m.MustPublish(fmt.Append(nil, "live ", i))
		}
		crowd.Wait()
		alone := [][]larkcast.Step{takeSteps(t, open(0), old+live, false), takeSteps(t, open(1), old+live, false)}
		for i, steps := range got {
			if !reflect.DeepEqual(steps, alone[i%2]) {
				t.Errorf("reader %d got other events than one that reads alone", i)
			}
		}
	})
}

// stuckDisk holds up the first whole read after it is armed, until it is freed.
type stuckDisk struct {
	store.FS
	armed *atomic.Bool
	freed chan struct{}
}

func (d stuckDisk) Read(name string, offset int64, n int) ([]byte, error) {
	if d.armed.Swap(false) {
		<-d.freed
	}
	return d.FS.Read(name, offset, n)
}

func TestAReaderThatWaitsForTheDiskHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, armed, freed := nodetest.New(t, 1).Members[0], new(atomic.Bool), make(chan struct{})
		m.WrapFS = func(disk store.FS) store.FS { return stuckDisk{disk, armed, freed} }
		must(t, m.Start().WaitReady(nodetest.Context(t)))
		id := m.MustPublish([]byte("one"))
		stuck, err := m.ResumeFrom([]larkcast.Position{})
		must(t, err)
		armed.Store(true)
		took := make(chan []larkcast.Step)
		go func() { took <- takeSteps(t, stuck, 1, true) }()
		if synctest.Wait(); armed.Load() {
			t.Fatal("the reader has not come to the disk")
		}

		m.AwaitBlock("one")
		_, body, err := m.Open(id)
		must(t, err)
		if text, err := io.ReadAll(body); string(text) != "one" {
			t.Fatalf("read %q: %v", text, err)
		}
		close(freed)
		if steps := <-took; len(steps) != 1 || string(steps[0].Block.Body) != "one" {
			t.Fatalf("the reader that waited got %v", steps)
		}
	})
}

// flakyDisk fails the read of which left counts down to zero.
type flakyDisk struct {
	store.FS
	left *atomic.Int32
}

var errFlaky = errors.New("the disk is away")

func (d flakyDisk) Read(name string, offset int64, n int) ([]byte, error) {
	if d.left.Add(-1) == 0 {
		return nil, errFlaky
	}
	return d.FS.Read(name, offset, n)
}

func TestABatchThatMeetsAnErrorLosesNoEvent(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, left := nodetest.New(t, 1).Members[0], new(atomic.Int32)
		m.WrapFS = func(disk store.FS) store.FS { return flakyDisk{disk, left} }
		must(t, m.Start().WaitReady(nodetest.Context(t)))
		for i := range 5 {
			m.MustPublish(fmt.Append(nil, i))
		}
		blocks, err := m.ResumeFrom([]larkcast.Position{})
		must(t, err)
		left.Store(3)
		first := takeSteps(t, blocks, 1, true)
		if len(first) != 2 {
			t.Fatalf("%d events came before the read that failed", len(first))
		}
		for i, step := range append(first, takeSteps(t, blocks, 3, true)...) {
			if string(step.Block.Body) != fmt.Sprint(i) {
				t.Errorf("event %d has %q", i, step.Block.Body)
			}
		}
	})
}
