package run

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// life opens a store as a child does, runs work on it, and gives the member what the child reported.
func life(t *testing.T, m *member, disk store.FS, work func(*store.Store)) {
	var pipe bytes.Buffer
	c := &child{clock: clock.New(time.Now()), reports: gob.NewEncoder(&pipe)}
	s := st.Open(t, c.watchDisk(disk))
	c.reportOpened(s)
	work(s)
	m.readReports(new(process), &pipe)
}

func TestTheRecordHasEveryBlockOnADiskWheneverItsNodeWasKilled(t *testing.T) {
	chain, unreported := st.Chain(st.Alice, 2), 0
	for changes := range 8 { // two blocks in a new segment take six
		disk, m := memfs.New(), &member{lab: &Lab{plan: new(plan.Plan)}, recorder: record.NewRecorder(0, nil)}
		var saved []record.Block
		life(t, m, disk, func(s *store.Store) {
			disk.CutPowerAfter(changes)
			for i, err := range s.SaveAll(chain, 0) {
				if err == nil {
					saved = append(saved, record.BlockOf(chain[i].Header))
				}
			}
		})
		if !slices.EqualFunc(m.recorder.Saves, saved, func(s record.Save, b record.Block) bool { return s.Block == b }) {
			t.Errorf("killed after %d changes: %d blocks were saved, and the record has %d", changes, len(saved), len(m.recorder.Saves))
		}
		disk.Revive()
		life(t, m, disk, func(*store.Store) {})
		found := m.recorder.Inventories[1].Blocks
		for _, item := range chain {
			if held := st.Open(t, disk).Has(item.Header); held != slices.Contains(found, record.BlockOf(item.Header)) {
				t.Errorf("killed after %d changes: block %d is held: %v, and the record differs", changes, item.Header.Seq, held)
			}
		}
		unreported += len(found) - len(saved)
	}
	if unreported == 0 {
		t.Error("no kill fell between a write and the end of its sync")
	}
}

func TestASaveIsReportedAfterItsSyncAndBeforeItCanBeShown(t *testing.T) {
	var (
		s       *store.Store
		reports int
	)
	disk, item := memfs.New(), st.Chain(st.Alice, 1)[0]
	s = st.Open(t, watchedFS{disk, new(syncTimer), func(h *block.Header) {
		if reports++; s.Has(h) || !st.Open(t, disk.AfterPowerLoss(rand.New(rand.NewPCG(1, 0)))).Has(h) {
			t.Error("the report came too late, or too early")
		}
	}})
	if st.Save(t, s, 0, item); reports != 1 {
		t.Errorf("%d reports of one save", reports)
	}
	next := st.Chain(st.Alice, 2)[1]
	if disk.FailSyncs(1); s.Save(next.Header, next.Body, 0, 0) == nil || reports != 1 {
		t.Errorf("%d reports after a sync that failed", reports)
	}
}
