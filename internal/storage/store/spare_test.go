package store_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestNoCutLosesAnAcknowledgement(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, s.Consumers.Create("app", st.Marks(chain[0])))
	before, err := disk.List()
	st.Must(t, err)
	for _, item := range chain[1:] {
		s = st.Open(t, disk)
		st.Must(t, s.Consumers.Ack("app", st.Marks(item)))
	}
	after, err := disk.List()
	st.Must(t, err)
	for size := before["consumers.log"]; size <= after["consumers.log"]; size++ {
		short := disk.Clone()
		cut(t, short, "consumers.log", size)
		marks, _ := st.Open(t, short).Consumers.Marks("app")
		wantEqual(t, "the acknowledged number", marks[0].Seq, 4)
		cut(t, short, "consumers.expected", 0)
		marks, _ = afterPowerLoss(t, short, int(size)).Consumers.Marks("app")
		wantEqual(t, "the number at the next start", marks[0].Seq, 4)
	}
}

func TestNoCrashPassesForALostAcknowledgement(t *testing.T) {
	chain := st.Chain(st.Alice, 4)
	for steps := range 60 {
		disk := memfs.New()
		s := st.Open(t, disk)
		st.Save(t, s, 0, chain...)
		st.Must(t, s.Consumers.Create("app", st.Marks(chain[0])))
		disk.CutPowerAfter(steps)
		_ = s.Consumers.Ack("app", st.Marks(chain[1]))
		_ = s.Consumers.Ack("app", st.Marks(chain[2]))
		_ = s.Consumers.Create("other", nil)
		_ = s.Consumers.Ack("app", st.Marks(chain[3]))
		_ = s.Close()
		disk.Revive()
		for seed := range 10 {
			wantEqual(t, "the count of damaged files", afterPowerLoss(t, disk, seed).Stats().DamagedFiles, 0)
		}
		wantEqual(t, "the count of damaged files", st.Open(t, disk).Stats().DamagedFiles, 0)
	}
}

// A copy of a running node's folder has each file as of another moment.
func TestFilesOfDifferentMomentsGiveNoNoteAndMoveNoConsumerTooFar(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 4)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	var moments []*memfs.FS
	step := func(err error) {
		st.Must(t, err)
		moments = append(moments, disk.Clone())
	}
	step(s.Consumers.Create("app", st.Marks(chain[0])))
	step(s.Consumers.Ack("app", st.Marks(chain[2])))
	step(s.Consumers.Ack("app", st.Marks(chain[3])))
	st.Must(t, s.Consumers.Delete("app"))
	step(s.Consumers.Create("app", st.Marks(chain[1])))
	for i, moment := range moments {
		for j, other := range moments {
			files, err := other.List()
			st.Must(t, err)
			text, err := other.Read("consumers.expected", 0, int(files["consumers.expected"]))
			st.Must(t, err)
			backup := moment.Clone()
			cut(t, backup, "consumers.expected", 0)
			f, err := backup.Append("consumers.expected")
			st.Must(t, err)
			_, err = f.Write(text)
			st.Must(t, err)

			s := st.Open(t, backup)
			wantEqual(t, "the count of damaged files", s.Stats().DamagedFiles, 0)
			want := []uint64{1, 3, 4, 2}[i]
			if i < j && j < 3 {
				want = []uint64{1, 3, 4}[j]
			}
			marks, _ := s.Consumers.Marks("app")
			wantEqual(t, "the acknowledged number", marks[0].Seq, want)
		}
	}
}

func TestAnAcknowledgementThatIsCutOffAfterAPowerLossIsNoticed(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 2)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	st.Must(t, s.Consumers.Create("app", st.Marks(chain[0])))
	before, err := disk.List()
	st.Must(t, err)
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[1])))
	for seed := range 20 {
		after := disk.AfterPowerLoss(seeded(seed))
		cut(t, after, "consumers.log", before["consumers.log"])
		s := st.Open(t, after)
		if marks, _ := s.Consumers.Marks("app"); marks[0].Seq != 2 && s.Stats().DamagedFiles == 0 {
			t.Fatal("nothing tells that the acknowledgement is gone")
		}
	}
}
