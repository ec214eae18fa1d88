package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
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
			st.Must(t, s.Consumers.Create("app", nil))
			st.Must(t, s.Consumers.Ack("app", st.Marks(foreign[seq-1])))
			st.Must(t, s.Prune(expired))
			wantEqual(t, "the count of blocks", s.Count(st.Alice), 5)
			wantEqual(t, "the consumers astray", strings.Join(s.Stats().Astray, " "), "app")

			st.Must(t, s.Consumers.Ack("app", st.Marks(chain[1])))
			st.Must(t, s.Consumers.Ack("app", st.Marks(chain[0])))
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
	st.Must(t, s.Consumers.Create("app", st.Marks(taken[4])))
	st.Save(t, s, time.Second, rivals...)
	s = st.Open(t, disk)
	st.Must(t, s.Prune(3*st.Retention))
	wantHeld(t, s, rivals...)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(taken[1]))

	st.Must(t, s.Consumers.Ack("app", st.Taken("", slices.Concat(taken, rivals)...)))
	st.Must(t, s.Prune(3*st.Retention))
	wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
}

func TestAnAcknowledgementReleasesBlocksThatWereSavedOutOfOrder(t *testing.T) {
	s, chain := st.Open(t, memfs.New()), st.Chain(st.Alice, 2)
	st.Save(t, s, 0, chain[1], chain[0])
	st.Must(t, s.Consumers.Create("app", st.Marks(chain[1])))
	st.Must(t, s.Prune(st.Retention))
	wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
}

func TestAnAcknowledgementAheadTakesNoReleaseBack(t *testing.T) {
	chain, other := st.Chain(st.Alice, 20), st.Chain(st.Bob, 9)
	for name, then := range map[string]func(*store.Store) error{
		"nothing":                       func(*store.Store) error { return nil },
		"a stop":                        (*store.Store).Close,
		"another one ahead":             func(s *store.Store) error { return s.Consumers.Ack("app", st.Marks(chain[19])) },
		"another producer's correction": func(s *store.Store) error { return s.Consumers.Ack("app", st.Marks(chain[19], other[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New()
			s := st.Open(t, disk)
			st.Save(t, s, 0, chain[:5]...)
			st.Save(t, s, 0, other[0])
			st.Must(t, s.Consumers.Create("app", st.Marks(chain[2], other[8])))
			st.Must(t, s.Consumers.Ack("app", st.Marks(chain[9])))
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
	st.Must(t, s.Consumers.Create("app", st.Marks(chain[4])))
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[19])))
	st.Save(t, s, time.Second, rivals...)
	st.Must(t, s.Prune(3*st.Retention))
	wantHeld(t, s, rivals...)
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[1]))
}

// small returns a store that ten blocks of a largeChain fill.
func small(t *testing.T, disk store.FS) *store.Store {
	opts := st.Options()
	opts.Limit = 1 << 20
	s, err := store.Open(disk, opts)
	st.Must(t, err)
	return s
}

func TestAConsumerAheadOfAStoreThatItsUnreleasedBlocksFillMakesRoom(t *testing.T) {
	for _, length := range []int{15, 40} { // with an anchor among the held blocks, and without
		s, chain := small(t, memfs.New()), largeChain(length)
		st.Must(t, s.Consumers.Create("app", nil))
		st.Save(t, s, 0, chain[:8]...)
		st.Must(t, s.Consumers.Ack("app", st.Taken("", chain...)))
		if length == 40 {
			s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 40}})
			showHeaders(t, s, 0, chain[8:32]) // from an anchor on will do
		}
		st.Must(t, s.Prune(3*st.Retention))
		st.Save(t, s, 3*st.Retention, chain[8:15]...)
	}
}

// showHeaders has a full store prune, and peers show it the headers that it then asks for.
func showHeaders(t *testing.T, s *store.Store, now time.Duration, items []store.Item) {
	st.Must(t, s.Prune(now))
	for _, item := range slices.Backward(items) {
		if s.AwaitsHeader(item.Header) {
			s.Trace(item.Header)
		}
	}
}

func TestABarePositionAheadOfAFullStoreIsNamedAndAHeldOneMakesRoom(t *testing.T) {
	s, chain := small(t, memfs.New()), largeChain(15)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Save(t, s, 0, chain[:8]...)
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[14])))
	s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 15}})
	st.Must(t, s.Prune(3*st.Retention))
	wantHeld(t, s, chain[:8]...)
	wantEqual(t, "the consumers astray", strings.Join(s.Stats().Astray, " "), "app")
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[7])))
	st.Must(t, s.Prune(3*st.Retention))
	st.Save(t, s, 3*st.Retention, chain[8:]...)
}

func TestANodeFarBehindAResetNetworkKeepsItsBlocksFromAnOldPosition(t *testing.T) {
	old, chain := st.Taken("", st.Extend(store.Position{Producer: st.Alice}, "before the reset", 100)...), largeChain(10)
	for name, c := range map[string]struct {
		open      func(*testing.T, store.FS) *store.Store
		published time.Duration
	}{
		"while it has room":                          {open: func(t *testing.T, disk store.FS) *store.Store { return st.Open(t, disk) }},
		"if they are newer than the acknowledgement": {small, 2 * time.Minute},
		"though it is full, and they are older":      {open: small},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New()
			s := c.open(t, disk)
			st.Must(t, s.Consumers.Create("app", old))
			st.Save(t, s, c.published, chain...)
			for _, s := range []*store.Store{c.open(t, disk.Clone()), s} {
				s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 200}})
				st.Must(t, s.Prune(3*st.Retention))
				wantHeld(t, s, chain...)
			}
		})
	}
}

func TestAPositionFarAheadOnAYoungerBranchReleasesNothingOnAFullNode(t *testing.T) {
	for _, lowest := range []int{1, 50, 100} { // the last header that peers show
		s, other, chain := small(t, memfs.New()), st.Extend(store.Position{Producer: st.Alice}, "another branch", 100), largeChain(11)
		st.Must(t, s.Consumers.Create("app", nil))
		st.Save(t, s, time.Second, chain[:10]...)
		st.Must(t, s.Consumers.Ack("app", st.Taken("", other...)))
		s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 100}})
		showHeaders(t, s, time.Minute, other[lowest-1:])
		st.Must(t, s.Prune(3*st.Retention))
		wantEqual(t, "the count of unread blocks", s.Count(st.Alice), 10)
		if err := s.Save(chain[10].Header, chain[10].Body, 0, 3*st.Retention); !errors.Is(err, store.ErrFull) || !strings.HasSuffix(err.Error(), ": app") {
			t.Errorf("the next block gets %v, which should name the consumer", err)
		}
	}
}

func TestAFullStoreKeepsTheBlocksBesideItsReadersBranch(t *testing.T) {
	for _, lowest := range []uint64{9, 10, 11} { // the last header that peers show
		disk, chain := memfs.New(), largeChain(10)
		s, other := small(t, disk), slices.Concat(chain[:8], st.Extend(st.After(chain[7]), "another branch", 93))
		for i := 8; i < len(other); i++ {
			other[i].Header.Parent = other[i-1].Header.Lineage()
		}
		prune := func(s *store.Store, now time.Duration) {
			s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 101}})
			st.Must(t, s.Prune(now))
		}
		st.Must(t, s.Consumers.Create("app", nil))
		st.Save(t, s, time.Second, chain...)
		st.Must(t, s.Consumers.Ack("app", st.Taken("", other[:100]...)))
		prune(s, time.Minute)
		for seq := uint64(100); seq >= lowest; seq-- {
			s.Trace(other[seq-1].Header)
		}
		if lowest == 9 {
			st.Must(t, s.Close())
		} else {
			prune(s, time.Minute)
			st.Must(t, s.Consumers.Ack("app", st.Taken("", other...)))
		}
		for range 2 {
			disk = disk.Clone()
			s = small(t, disk)
			s.Trace(other[99].Header)
			prune(s, 3*st.Retention)
			if !s.Has(chain[8].Header) || !s.Has(chain[9].Header) {
				t.Fatalf("traced to block %d, it holds only %v after a restart", lowest, s.Ranges(st.Alice))
			}
		}
		st.Must(t, s.Consumers.Ack("app", st.Taken("", append(other, chain[8:]...)...)))
		prune(s, 4*st.Retention)
		wantEqual(t, "the count of blocks once all are read", s.Count(st.Alice), 0)
	}
}

func TestAFullStoreTracesItsConsumerAfterARestart(t *testing.T) {
	disk, chain := memfs.New(), largeChain(40)
	s := small(t, disk)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Save(t, s, time.Hour, chain[:10]...)
	st.Must(t, s.Consumers.Ack("app", st.Taken("", chain...)))
	crashed := disk.Clone()
	st.Must(t, s.Close())
	for _, s := range []*store.Store{small(t, crashed), small(t, disk)} {
		s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 40}})
		showHeaders(t, s, 0, chain)
		st.Must(t, s.Prune(3*st.Retention))
		wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
	}
}

func TestAPositionFromBeforeANetworkWasResetReleasesNothing(t *testing.T) {
	s, before := st.Open(t, memfs.New()), st.Extend(store.Position{Producer: st.Alice}, "before the reset", 100)
	st.Must(t, s.Consumers.Create("app", st.Taken("", before...)))
	for i, item := range st.Chain(st.Alice, 110) {
		now := time.Duration(i) * st.Retention
		st.Save(t, s, now, item)
		s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: item.Header.Seq + 30}})
		st.Must(t, s.Prune(now))
		wantEqual(t, "the count of blocks", s.Count(st.Alice), item.Header.Seq)
	}
}

func TestAWrongPositionIsCorrectedByTheProvenOneAfterItsBlockHasExpired(t *testing.T) {
	chain := st.Chain(st.Alice, 20)
	s := st.Open(t, memfs.New())
	st.Save(t, s, 0, chain[:5]...)
	st.Must(t, s.Consumers.Create("app", st.Marks(chain[2])))
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[19])))
	st.Must(t, s.Prune(st.Retention))
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[2])))
	marks, _ := s.Consumers.Marks("app")
	wantEqual(t, "the position", marks[0].Position, st.After(chain[2]))
}

func TestAPositionInAHoleReleasesBlocksOnlyIfAHeaderNamesIt(t *testing.T) {
	chain, foreign := st.Chain(st.Alice, 12), st.Extend(store.Position{Producer: st.Alice}, "another network", 10)
	for name, c := range map[string]struct {
		at   store.Position
		base uint64
	}{
		"of another network":         {st.After(foreign[7]), 0},
		"denied by the block after":  {st.After(foreign[9]), 0},
		"named by the block after":   {st.After(chain[9]), 5},
		"a gap's, which has no hash": {store.Position{Producer: st.Alice, Seq: 10}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(t, memfs.New()) // one with room waits for proof
			st.Save(t, s, 0, chain[:5]...)
			st.Must(t, s.Consumers.Create("app", nil))
			st.Must(t, s.Consumers.Ack("app", []store.Mark{{Position: c.at}}))
			st.Save(t, s, 0, chain[10:]...)
			showHeaders(t, s, 0, chain)
			st.Must(t, s.Prune(3*st.Retention))
			wantEqual(t, "the last block that is pruned", s.BeginsAfter(st.Alice).Seq, c.base)

			st.Must(t, s.Consumers.Ack("app", st.Marks(chain[11])))
			showHeaders(t, s, 3*st.Retention, chain)
			st.Must(t, s.Prune(3*st.Retention))
			wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
		})
	}
}

func TestABackupWhoseConsumerIsNewerThanItsBlocksKeepsItsReleases(t *testing.T) {
	disk, chain := memfs.New(), st.Chain(st.Alice, 20)
	s := st.Open(t, disk)
	st.Must(t, s.Consumers.Create("app", nil))
	var backup *memfs.FS
	for i, item := range chain[:8] {
		if i == 5 {
			backup = disk.Clone()
		}
		st.Save(t, s, 0, item)
		st.Must(t, s.Consumers.Ack("app", st.Marks(item)))
	}
	copyFile(t, disk, backup, "consumers.log")

	st.Must(t, st.Open(t, backup).Consumers.Ack("app", st.Marks(chain[19])))
	s = st.Open(t, backup)
	st.Must(t, s.Prune(st.Retention))
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[4]))
}

func copyFile(t *testing.T, from, to *memfs.FS, name string) {
	t.Helper()
	sizes, err := from.List()
	st.Must(t, err)
	data, err := from.Read(name, 0, int(sizes[name]))
	st.Must(t, err)
	st.Must(t, to.Remove(name))
	file, err := to.Append(name)
	st.Must(t, err)
	_, err = file.Write(data)
	st.Must(t, errors.Join(err, file.Close()))
}

// withAnOldConflict returns a store with a consumer, blocks 1 to 5 and 21, and a rival of block 2 that was saved before block 3.
func withAnOldConflict(t *testing.T, disk store.FS) (*store.Store, []store.Item) {
	s, chain := st.Open(t, disk), st.Chain(st.Alice, 21)
	st.Save(t, s, 0, chain[:2]...)
	st.Save(t, s, 0, st.Extend(st.After(chain[0]), "other", 1)...)
	st.Save(t, s, time.Second, chain[2:5]...)
	st.Save(t, s, time.Second, chain[20])
	st.Must(t, s.Consumers.Create("app", nil))
	return s, chain
}

// pastTheOldConflict returns the mark of a reader that took the rival too, and the blocks up to 5.
func pastTheOldConflict(chain []store.Item) []store.Mark {
	return st.Taken("", slices.Concat(chain[:2], st.Extend(st.After(chain[0]), "other", 1), chain[2:5])...)
}

func gapThrough(seq uint64) []store.Mark {
	return []store.Mark{{Position: store.Position{Producer: st.Alice, Seq: seq}}}
}

func TestAcknowledgingAGapTakesNoReleaseBackAndSparesALateRival(t *testing.T) {
	disk := memfs.New()
	s, chain := withAnOldConflict(t, disk)
	st.Must(t, s.Consumers.Ack("app", pastTheOldConflict(chain)))
	st.Save(t, s, time.Minute, st.Extend(st.After(chain[2]), "late", 1)...)
	st.Must(t, s.Consumers.Ack("app", gapThrough(10)))
	st.Must(t, s.Consumers.Ack("app", gapThrough(20)))
	st.Must(t, s.Close())
	s = st.Open(t, disk)
	st.Must(t, s.Prune(3*st.Retention))
	wantEqual(t, "the base", s.BeginsAfter(st.Alice), st.After(chain[2]))
}

func TestAcknowledgingOnlyAGapReleasesTheBlocksAboveAnOldConflict(t *testing.T) {
	s, chain := withAnOldConflict(t, memfs.New())
	st.Must(t, s.Consumers.Ack("app", []store.Mark{pastTheOldConflict(chain)[0].Skip(10)}))
	st.Must(t, s.Prune(3*st.Retention))
	wantEqual(t, "the last block being held", s.ByRef(chain[4].Header.Ref()) != nil, false)
}

func TestAcknowledgingOnlyAGapSparesALateRival(t *testing.T) {
	for _, gap := range []store.Mark{pastTheOldConflict(st.Chain(st.Alice, 5))[0].Skip(10), gapThrough(10)[0]} {
		s, chain := withAnOldConflict(t, memfs.New())
		late := st.Extend(st.After(chain[2]), "late", 1)
		st.Save(t, s, time.Minute, late...)
		st.Must(t, s.Consumers.Ack("app", []store.Mark{gap}))
		st.Must(t, s.Prune(3*st.Retention))
		wantHeld(t, s, late...)
	}
}

func TestARivalThatIsTheLastBlockToFitLetsAConsumerMakeRoom(t *testing.T) {
	s, chain := small(t, memfs.New()), largeChain(15)
	rival := st.Extend(store.Position{Producer: st.Alice}, "other", 1)
	st.Must(t, s.Consumers.Create("app", nil))
	st.Save(t, s, 0, chain[:10]...)
	st.Save(t, s, time.Second, rival...)
	st.Must(t, s.Consumers.Ack("app", st.Marks(chain[9])))
	st.Must(t, s.Prune(3*st.Retention))
	wantHeld(t, s, rival...)
	st.Must(t, s.Consumers.Ack("app", st.Taken("", slices.Concat(chain[:10], rival)...)))
	st.Must(t, s.Prune(3*st.Retention))
	if err := s.Save(chain[10].Header, chain[10].Body, 0, 3*st.Retention); err != nil {
		t.Fatalf("the next block does not fit: %v", err)
	}
}

func TestBarePositionsReleaseAConflictOnceEachVersionIsAcknowledged(t *testing.T) {
	chain, rival := largeChain(11), st.Extend(store.Position{Producer: st.Alice}, "other", 1)[0]
	for name, last := range map[string]store.Position{"a block": st.After(chain[9]), "a gap": gapThrough(20)[0].Position} {
		t.Run(name, func(t *testing.T) {
			s := small(t, memfs.New())
			st.Must(t, s.Consumers.Create("app", nil))
			st.Save(t, s, 0, chain[:10]...)
			st.Save(t, s, time.Second, rival)
			s.SetPeersRanges(map[ident.Key]store.PeersRange{st.Alice: {Last: 21}})
			for _, at := range []store.Position{last, st.After(chain[0]), st.After(rival)} {
				wantHeld(t, s, rival)
				m := s.Consumers.Acknowledged("app", st.Alice).Proven(at, s.History(st.Alice), s.Network())
				st.Must(t, s.Consumers.Ack("app", []store.Mark{m}))
				st.Must(t, s.Prune(3*st.Retention))
			}
			wantEqual(t, "the count of blocks", s.Count(st.Alice), 0)
			st.Save(t, s, 3*st.Retention, chain[10])
		})
	}
}

// largeChain returns Alice's first blocks, of 100 KB each.
func largeChain(count int) (chain []store.Item) {
	var at store.Position
	for range count {
		next := st.Block(st.Alice, at.Seq+1, at.Hash, make([]byte, 100_000))
		chain = append(chain, next)
		at = st.After(next)
	}
	return chain
}
