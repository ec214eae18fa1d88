package store_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestEachCutThatLosesAnAcknowledgementIsNoticedOnce(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, s.CreateConsumer("app", st.Marks(chain[0])))
	before, err := disk.List()
	st.Must(t, err)
	for _, item := range chain[1:] {
		s = st.Open(t, disk)
		st.Must(t, s.Ack("app", st.Marks(item)))
	}
	after, err := disk.List()
	st.Must(t, err)
	for size := before["consumers.log"]; size <= after["consumers.log"]; size++ {
		short := disk.Clone()
		cut(t, short, "consumers.log", size)
		s := st.Open(t, short)
		marks, _ := s.Consumer("app")
		wantEqual(t, "the note", s.Stats().DamagedFiles == 1, marks[0].Seq != 4)
		st.Must(t, s.Close())
		wantEqual(t, "the notes at the next start", st.Open(t, short).Stats().DamagedFiles, 0)
	}
}

func TestNoCrashPassesForALostAcknowledgement(t *testing.T) {
	chain := st.Chain(st.Alice, 4)
	for steps := range 60 {
		disk := memfs.New()
		s := st.Open(t, disk)
		st.Save(t, s, 0, chain...)
		st.Must(t, s.CreateConsumer("app", st.Marks(chain[0])))
		disk.CutPowerAfter(steps)
		_ = s.Ack("app", st.Marks(chain[1]))
		_ = s.Ack("app", st.Marks(chain[2]))
		_ = s.CreateConsumer("other", nil)
		_ = s.Ack("app", st.Marks(chain[3]))
		_ = s.Close()
		disk.Revive()
		for seed := range 10 {
			wantEqual(t, "the count of damaged files", afterPowerLoss(t, disk, seed).Stats().DamagedFiles, 0)
		}
		wantEqual(t, "the count of damaged files", st.Open(t, disk).Stats().DamagedFiles, 0)
	}
}
