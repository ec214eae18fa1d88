package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/state"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// openAsANode opens a store with a wall clock.
func openAsANode(disk store.FS) (*store.Store, error) {
	options := st.Options()
	options.Wall = time.Unix(1e9, 0)
	return store.Open(disk, options)
}

// smallState describes all that the small files hold.
func smallState(s *store.Store) string {
	marks, _ := s.Consumers.Marks("app")
	return fmt.Sprint(s.Consumers.Names(), marks, s.Begun(), s.Beginning(), s.Latest(st.Bob))
}

func TestASmallFileThatIsFlippedCutOrRemovedIsReadRightOrNamed(t *testing.T) {
	disk, chain, idle := memfs.New(), st.Chain(st.Alice, 3), st.Chain(st.Bob, 5)[4]
	s, err := openAsANode(disk)
	st.Must(t, err)
	st.Save(t, s, 0, chain...)
	st.Must(t, errors.Join(s.SaveHeaders(idle.Header), s.BeginAfter(st.After(idle)), s.Consumers.Create("app", nil),
		s.Consumers.Ack("app", st.Marks(chain[0])), s.Consumers.Ack("app", st.Marks(chain[1]))))
	want := smallState(s)
	st.Must(t, errors.Join(s.Close(), disk.Remove(state.ReserveFile)))
	files, err := disk.List()
	st.Must(t, err)

	for _, name := range []string{"format", "heads.log", "consumers.log"} {
		// judge opens a damaged copy. If mustTell, the right state alone is not enough.
		judge := func(damage string, disk *memfs.FS, mustTell bool) {
			s, err := openAsANode(disk)
			if err != nil {
				if !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), "remove") {
					t.Fatalf("%s %s: the error lacks the file or the remedy: %v", name, damage, err)
				}
				return
			}
			told, right := slices.Contains(s.Stats().DamagedNames, name), smallState(s) == want
			if !right && name != "heads.log" || !told && (mustTell || !right) {
				t.Fatalf("%s %s: told is %v, and the state is %s", name, damage, told, smallState(s))
			}
		}
		content, err := disk.Read(name, 0, int(files[name]))
		st.Must(t, err)
		for offset := range files[name] {
			short := disk.Clone()
			cut(t, short, name, offset)
			judge(fmt.Sprint("cut to ", offset), short, false)
			for bit := range 8 {
				flipped := disk.Clone()
				st.Must(t, flipped.Remove(name))
				text := slices.Clone(content)
				text[offset] ^= 1 << bit
				file, err := flipped.Append(name)
				st.Must(t, err)
				_, err = file.Write(text)
				st.Must(t, err)
				judge(fmt.Sprint("flipped at ", offset), flipped, false)
			}
		}
		without := disk.Clone()
		st.Must(t, without.Remove(name))
		judge("removed", without, true)
	}
}

func TestNoCrashMakesConsumersLookLost(t *testing.T) {
	for steps := range 40 {
		disk := memfs.New()
		s := st.Open(t, disk)
		disk.CutPowerAfter(steps)
		_, _ = s.Consumers.Create("app", nil), s.Consumers.Delete("app")
		for seed := range 5 {
			afterPowerLoss(t, disk, seed) // which must open
		}
	}
}

func TestDamageToABlockIsRememberedAcrossAClose(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 3)
	s := st.Open(t, disk)
	st.Save(t, s, 0, chain...)
	disk.Flip(firstSegment, int64(2*recordSize+len(chain[0].Body)))
	_, err := s.Read(chain[1].Header)
	wantErr(t, err, store.ErrDamaged)
	st.Must(t, s.Close())
	wantRanges(t, st.Open(t, disk), st.Alice, "[{1 1} {3 3}]")
}
