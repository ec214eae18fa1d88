package store_test

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/durable"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// saveGroup saves successive blocks as their producer does.
func saveGroup(s *store.Store, chain []store.Item) []error {
	var group []store.Item
	for i, item := range chain {
		group = append(group, store.Item{Header: item.Header, Body: item.Body, Own: true, Follows: i > 0})
	}
	return s.SaveAll(group, 0)
}

func TestAGroupTakesTheSyncsOfOneBlock(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 40)
	s := st.Open(t, disk)
	st.Must(t, saveOwn(s, chain[0]))
	before := disk.Syncs()
	st.Must(t, errors.Join(saveGroup(s, chain[1:])...))
	wantEqual(t, "the syncs", disk.Syncs()-before, 2)
	wantHeld(t, afterPowerLoss(t, disk, 0), chain...)
}

func TestAPowerCutLeavesAPrefixOfAGroup(t *testing.T) {
	const blocks = 6
	for steps := range 2*blocks + 4 {
		for seed := range 40 {
			disk, chain := memfs.New(), st.Chain(st.Alice, blocks)
			s := st.Open(t, disk)
			st.Must(t, saveOwn(s, chain[0]))
			disk.CutPowerAfter(steps)
			errs := saveGroup(s, chain[1:])
			s = afterPowerLoss(t, disk, seed)
			top := s.Latest(st.Alice).Seq
			wantHeld(t, s, chain[:top]...)
			for i, err := range errs {
				if held := s.Has(chain[i+1].Header); held != (err == nil) && !errors.Is(err, durable.ErrUnknown) {
					t.Fatalf("cut after %d steps: block %d is held: %v, but its save returned %v", steps, i+2, held, err)
				}
			}
			wantEqual(t, "the latest number after another cut", afterPowerLoss(t, disk, seed).Latest(st.Alice).Seq, top)
		}
	}
}

func TestAFailedSyncFailsAWholeGroupForGood(t *testing.T) {
	for seed := range 20 {
		disk, chain := memfs.New(), st.Chain(st.Alice, 5)
		s := st.Open(t, disk)
		st.Must(t, saveOwn(s, chain[0]))
		disk.FailSyncs(1)
		for _, err := range saveGroup(s, chain[1:]) {
			wantErr(t, err, syscall.EIO)
		}
		wantEqual(t, "the latest number", afterPowerLoss(t, disk, seed).Latest(st.Alice).Seq, 1)
	}
}

func TestNoBlockOfAGroupIsSavedBehindOneThatIsRefused(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4)
	s := st.Open(t, disk)
	chain[1].Body = chain[1].Body[1:]
	for i, err := range saveGroup(s, chain) {
		wantEqual(t, "a block's success", err == nil, i == 0)
	}
	wantRanges(t, s, st.Alice, "[{1 1}]")
}

func TestAGroupIsNotDividedBetweenSegments(t *testing.T) {
	const size, blocks = 1 << 20, 24
	disk, at := memfs.New(), store.Position{Producer: st.Alice}
	s := st.Open(t, disk)
	var all []store.Item
	for round := range 4 {
		var group []store.Item
		for i := range blocks {
			group = append(group, st.Block(st.Alice, at.Seq+1, at.Hash, bytes.Repeat([]byte{byte(round), byte(i)}, size/2)))
			at = st.After(group[i])
		}
		before := disk.Syncs()
		st.Must(t, errors.Join(saveGroup(s, group)...))
		if syncs := disk.Syncs() - before; round > 0 && syncs > 3 {
			t.Errorf("group %d took %d syncs", round, syncs)
		}
		all = append(all, group...)
	}
	wantHeld(t, afterPowerLoss(t, disk, 0), all...)
}
