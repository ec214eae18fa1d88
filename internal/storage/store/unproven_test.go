package store_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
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

func TestAnAcknowledgementAheadTakesNoReleaseBack(t *testing.T) {
	chain, other := st.Chain(st.Alice, 20), st.Chain(st.Bob, 9)
	for name, then := range map[string]func(*store.Store) error{
		"nothing":                       func(*store.Store) error { return nil },
		"a stop":                        (*store.Store).Close,
		"another one ahead":             func(s *store.Store) error { return s.Ack("app", st.Marks(chain[19])) },
		"another producer's correction": func(s *store.Store) error { return s.Ack("app", st.Marks(chain[19], other[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New()
			s := st.Open(t, disk)
			st.Save(t, s, 0, chain[:5]...)
			st.Save(t, s, 0, other[0])
			st.Must(t, s.CreateConsumer("app", st.Marks(chain[2], other[8])))
			st.Must(t, s.Ack("app", st.Marks(chain[9])))
			st.Must(t, then(s))
			restarted := st.Open(t, disk.Clone())
			st.Must(t, restarted.Prune(st.Retention))
			wantEqual(t, "the base after a restart", restarted.BeginsAfter(st.Alice), st.After(chain[2]))
			if err := s.Prune(st.Retention); !errors.Is(err, store.ErrClosed) {
				wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[2]))
			}
		})
	}
}

func TestAnAcknowledgementAheadReleasesNoLateRivalOfAReleasedBlock(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 20)
	rivals := st.Extend(st.After(chain[1]), "other", 2)
	st.Save(t, s, 0, chain[:5]...)
	st.Must(t, s.CreateConsumer("app", st.Marks(chain[4])))
	st.Must(t, s.Ack("app", st.Marks(chain[19])))
	st.Save(t, s, time.Second, rivals...)
	st.Must(t, s.Prune(3*st.Retention))
	wantHeld(t, s, rivals...)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[1]))
}

// The store cannot tell this position from one of another network, so a fix has to bring it proof from the peers.
func TestAConsumerAheadOfAStoreThatItsUnreleasedBlocksFillMakesRoom(t *testing.T) {
	knownbug.Expect(t, "no room to save")
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(memfs.New(), opts)
	st.Must(t, err)
	var (
		chain []store.Item
		at    store.Position
	)
	for range 15 {
		next := st.Block(st.Alice, at.Seq+1, at.Hash, make([]byte, 100_000))
		chain = append(chain, next)
		at = st.After(next)
	}
	st.Must(t, s.CreateConsumer("app", nil))
	st.Save(t, s, 0, chain[:8]...)
	st.Must(t, s.Ack("app", st.Marks(chain[14])))
	st.Must(t, s.Prune(3*st.Retention))
	st.Save(t, s, 3*st.Retention, chain[8:]...)
}

func TestAWrongPositionIsCorrectedByTheProvenOneAfterItsBlockHasExpired(t *testing.T) {
	chain := st.Chain(st.Alice, 20)
	s := st.Open(t, memfs.New())
	st.Save(t, s, 0, chain[:5]...)
	st.Must(t, s.CreateConsumer("app", st.Marks(chain[2])))
	st.Must(t, s.Ack("app", st.Marks(chain[19])))
	st.Must(t, s.Prune(st.Retention))
	st.Must(t, s.Ack("app", st.Marks(chain[2])))
	marks, _ := s.Consumer("app")
	wantEqual(t, "the position", marks[0].Position, st.After(chain[2]))
}
