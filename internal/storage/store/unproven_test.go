package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestAnAcknowledgementOfAnUnknownBlockReleasesNothingAndCanBeCorrected(t *testing.T) {
	const expired = store.DefaultWindow + store.DefaultGrace
	chain, foreign := st.Chain(st.Alice, 5), st.Extend(store.Position{Producer: st.Alice}, "another network", 20)
	for name, seq := range map[string]int{"lower": 4, "equal": 5, "higher": 20} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New()
			s := st.Open(t, disk)
			st.Save(t, s, 0, chain...)
			st.Must(t, s.CreateConsumer("app", nil))
			st.Must(t, s.Ack("app", st.Marks(foreign[seq-1])))
			st.Must(t, s.Prune(expired))
			wantEqual(t, "the count of blocks", s.Count(st.Alice), 5)
			wantEqual(t, "the consumers astray", strings.Join(s.Stats().Astray, " "), "app")

			st.Must(t, s.Ack("app", st.Marks(chain[1])))
			st.Must(t, s.Ack("app", st.Marks(chain[0])))
			s = st.Open(t, disk)
			st.Must(t, s.Prune(expired))
			wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[1]))
			wantEqual(t, "the count of consumers astray", len(s.Stats().Astray), 0)
		})
	}
}

func TestAnAcknowledgementReleasesNoRivalThatWasSavedAfterItsBlock(t *testing.T) {
	disk, taken := memfs.New(), st.Chain(st.Alice, 5)
	rivals := st.Extend(st.After(taken[1]), "other", 4)
	s := st.Open(t, disk)
	st.Save(t, s, 0, taken...)
	st.Must(t, s.CreateConsumer("app", st.Marks(taken[4])))
	st.Save(t, s, time.Second, rivals...)
	s = st.Open(t, disk)
	st.Must(t, s.Prune(3*st.Retention))
	wantHeld(t, s, rivals...)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(taken[1]))

	st.Must(t, s.Ack("app", st.Marks(rivals[3])))
	st.Must(t, s.Prune(3*st.Retention))
	wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
}

func TestAnAcknowledgementReleasesBlocksThatWereSavedOutOfOrder(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 2)
	st.Save(t, s, 0, chain[1], chain[0])
	st.Must(t, s.CreateConsumer("app", st.Marks(chain[1])))
	st.Must(t, s.Prune(st.Retention))
	wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
}
