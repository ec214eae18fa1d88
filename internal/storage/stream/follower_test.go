package stream_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

var (
	alice, bob = st.Chain(st.Alice, 9), st.Chain(st.Bob, 9)
	// fork leaves Alice's chain after her first block: fork[0] is a second block 2.
	fork = st.Extend(st.After(alice[0]), "fork", 4)
)

func storeWith(t *testing.T, items ...store.Item) *store.Store {
	t.Helper()
	s := st.Open(t, memfs.New())
	st.Save(t, s, 0, items...)
	return s
}

// after returns the cursor of an application that has taken these blocks.
func after(items ...store.Item) (c stream.Cursor) {
	for _, item := range items {
		c = c.Advance(st.After(item))
	}
	return c
}

// expect drains a follower. "a2" is Alice's block 2, and "a2'" the fork's. A "+" marks a sibling, a "-" a rejected
// block, and a "?" what is only possible.
func expect(t *testing.T, f *stream.Follower, want string) (events []stream.Event) {
	t.Helper()
	var got []string
	for len(got) < 100 {
		e, ok, err := f.NextBody()
		st.Must(t, err)
		if !ok {
			break
		}
		name := fmt.Sprint(map[ident.Key]string{st.Alice: "a", st.Bob: "b"}[e.Producer], e.Seq)
		switch e.Kind {
		case stream.Start:
			name = "start"
		case stream.Block, stream.Sibling, stream.Rejected:
			name = map[stream.Kind]string{stream.Sibling: "+", stream.Rejected: "-"}[e.Kind] + name
			if bytes.HasSuffix(e.Body, []byte("fork")) {
				name += "'"
			}
		case stream.Conflict:
			name = fmt.Sprintf("%s(%s)", e.Kind, name)
		case stream.Gap:
			name = fmt.Sprintf("%s(%s-%d)", e.Kind, name, e.Last)
		}
		if e.Possible {
			name += "?"
		}
		got, events = append(got, name), append(events, e)
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("the stream says %q, want %q", strings.Join(got, " "), want)
	}
	return events
}

// setGone tells every stream, also those yet to be opened, that nobody has the blocks below a number.
func setGone(s *store.Store, producer ident.Key, below uint64) {
	s.Leases.SetGone(store.Hole{Producer: producer, Range: store.Range{First: 1, Last: below - 1}, LastAsker: math.MaxUint64})
}

func expectWanted(t *testing.T, s *store.Store, seqs ...uint64) {
	t.Helper()
	if got := s.Leases.Wanted(); !slices.EqualFunc(got, seqs, func(h store.Hole, seq uint64) bool { return h.First == seq }) {
		t.Fatalf("the store wants %v, want %v", got, seqs)
	}
}

func TestAHoleHoldsUpOnlyItsOwnProducer(t *testing.T) {
	s := storeWith(t, alice[0], alice[2], alice[3], bob[0], bob[1], bob[2])
	f := stream.Follow(s, nil)
	expect(t, f, "a1 b1 b2 b3")
	st.Save(t, s, 0, alice[1], bob[3], bob[4])
	expect(t, f, "a2 a3 a4 b4 b5")
}

func TestACursorAheadOfTheNodeWaits(t *testing.T) {
	s := storeWith(t)
	f := stream.Follow(s, after(alice[3], bob[1]))
	st.Save(t, s, 0, alice[:4]...)
	expect(t, f, "")
	st.Save(t, s, 0, alice[4])
	expect(t, f, "a5")
	if c := f.Cursor(); c.At(st.Bob) != st.After(bob[1]) {
		t.Fatalf("the cursor forgets a producer that the node has not heard of: %v", c.At(st.Bob))
	}
}

func TestAStreamWithoutACursorWaitsForTheStartAndSaysWhereItIs(t *testing.T) {
	s := storeWith(t, alice[6], bob[0])
	f := stream.FollowFromStart(s)
	expect(t, f, "")
	st.Must(t, s.BeginAfter(st.After(alice[4])))
	if start := expect(t, f, "start b1")[0].Origin; !slices.Equal(start.Positions(), after(alice[4]).Positions()) {
		t.Fatalf("the stream starts at %v", start)
	}
	st.Save(t, s, 0, alice[5])
	expect(t, f, "a6 a7")
}

func TestBlocksBelowTheBaseAreAskedForAndDelivered(t *testing.T) {
	s := storeWith(t, alice[4])
	st.Must(t, s.BeginAfter(st.After(alice[3])))
	f := stream.Follow(s, after(alice[1]))
	expect(t, f, "")
	expectWanted(t, s, 3)
	st.Save(t, s, 0, alice[2])
	expectWanted(t, s, 4)
	st.Save(t, s, 0, alice[3])
	expectWanted(t, s)
	expect(t, f, "a3 a4 a5")
}

func TestAGapNamesItsRangeEndsTheStreamAndOffersACheckpoint(t *testing.T) {
	s := storeWith(t, alice[0], alice[1], alice[7], bob[0], bob[1], bob[2], bob[3])
	st.Must(t, s.BeginAfter(st.After(alice[6])))
	setGone(s, st.Alice, 8)
	f := stream.Follow(s, nil)
	gap := expect(t, f, "a1 a2 b1 b2 b3 b4 gap(a3-7)")[6]
	st.Save(t, s, 0, bob[4])
	expect(t, f, "")
	expect(t, stream.Follow(s, f.Cursor()), "b5 gap(a3-7)")
	expect(t, stream.Follow(s, f.Cursor().Advance(gap.Position())), "a8 b5")
}

func TestAProducerThatTheCursorOmitsIsNotJumpedOver(t *testing.T) {
	s := storeWith(t, alice[0], bob[5])
	st.Must(t, s.BeginAfter(st.After(bob[4])))
	behind, nearer := stream.Follow(s, after(alice[0])), stream.Follow(s, after(alice[0], bob[3]))
	expect(t, behind, "")
	expect(t, nearer, "")
	expectWanted(t, s, 1)
	setGone(s, st.Bob, 4)
	expect(t, behind, "gap(b1-3)")
	expect(t, nearer, "")
	expectWanted(t, s, 5)
}

func TestAnOldFindingThatBlocksAreGoneIsCheckedAgain(t *testing.T) {
	s := storeWith(t)
	st.Must(t, s.BeginAfter(st.After(alice[3])))
	setGone(s, st.Alice, 5)
	st.Must(t, s.Prune(0))
	expect(t, stream.Follow(s, nil), "gap(a1-4)")
	st.Must(t, s.Prune(0))
	expect(t, stream.Follow(s, nil), "")
	expectWanted(t, s, 1)
}

func TestADamagedBlockIsWaitedFor(t *testing.T) {
	disk := memfs.New()
	s := st.Open(t, disk)
	st.Save(t, s, 0, alice[0], alice[1], bob[0])
	disk.Flip("0000000000000001.seg", 2*258+6)
	f := stream.Follow(s, nil)
	expect(t, f, "b1")
	st.Save(t, s, 0, alice[0])
	expect(t, f, "a1 a2")
}

func TestOfTwoVersionsOneIsDeliveredAfterTheConflict(t *testing.T) {
	expect(t, stream.Follow(storeWith(t, alice[0], alice[1], fork[0]), nil), "a1 conflict(a2) a2 +a2'")
	// The version that a later block names is the better guess.
	expect(t, stream.Follow(storeWith(t, alice[0], alice[1], fork[0], fork[1]), nil), "a1 conflict(a2) a2' +a2 a3'")
	// But a stream stays on the branch of its cursor for as long as that goes on.
	s := storeWith(t, slices.Concat(fork[:3], alice[:3])...)
	expect(t, stream.Follow(s, reached(t, alice[:2])), "conflict(a2) +a2' conflict(a3) a3 +a3' a4'")
}

func TestALateVersionIsToldToOpenAndResumedStreamsUnderOneID(t *testing.T) {
	s := storeWith(t, alice[:4]...)
	f := stream.Follow(s, nil)
	expect(t, f, "a1 a2 a3 a4")
	before := f.Cursor()
	st.Save(t, s, 0, fork[0])
	open := expect(t, f, "conflict(a2) +a2'")[0]
	resumed := expect(t, stream.Follow(storeWith(t, fork[0], alice[1]), before), "conflict(a2) +a2'")[0]
	if open.ID != resumed.ID || open.ID == stream.ConflictID(st.Alice, 3) ||
		len(open.Hashes) != 2 || !slices.Equal(open.Hashes, resumed.Hashes) {
		t.Fatalf("one conflict is told as %+v and %+v", open, resumed)
	}
}

func TestAConflictComesBeforeABlockThatDoesNotExtendTheCursor(t *testing.T) {
	s := storeWith(t, alice[0], alice[1], fork[1])
	f := stream.Follow(s, nil)
	if hashes := expect(t, f, "a1 a2 conflict(a2) a3'")[2].Hashes; !slices.Contains(hashes, fork[0].Header.Hash) {
		t.Fatalf("the conflict leaves out the named version: %v", hashes)
	}
	st.Save(t, s, 0, fork[0], fork[2])
	expect(t, f, "+a2' a4'")
}

func TestABlockThatNamesNoPredecessorIsAConflict(t *testing.T) {
	orphan := st.Block(st.Alice, 2, ident.Hash{}, []byte("orphan"))
	expect(t, stream.Follow(storeWith(t, alice[0], orphan), nil), "a1 conflict(a1)? a2")
}

func TestACursorThatNamesAnotherVersionIsAConflict(t *testing.T) {
	onFork := reached(t, []store.Item{alice[0], fork[0]})
	expect(t, stream.Follow(storeWith(t, alice[:2]...), onFork), "conflict(a2) +a2")
	expect(t, stream.Follow(storeWith(t, alice[0], alice[2]), onFork), "conflict(a2) a3")
}

// The application took blocks 5 and 6, which were then lost everywhere, and those numbers were used again.
var lostBranch = slices.Concat(alice[:4], st.Extend(st.After(alice[3]), "fork", 2))

func TestEveryBlockOfAReplacedBranchIsNamed(t *testing.T) {
	cursor := reached(t, lostBranch)
	s := storeWith(t, alice[:5]...)
	f := stream.Follow(s, cursor)
	if e := expect(t, f, "conflict(a5)? +a5?")[0]; e.ID != stream.ConflictID(st.Alice, 5) || !slices.Contains(e.Hashes, alice[4].Header.Hash) {
		t.Fatalf("the conflict is %+v", e)
	}
	st.Save(t, s, 0, alice[5:7]...)
	expect(t, f, "conflict(a6) +a6 a7")
	expect(t, stream.Follow(s, cursor), "conflict(a5)? +a5? conflict(a6) +a6 a7")
}

func TestAPositionWithoutATrailNamesAllThatItCannotRuleOut(t *testing.T) {
	s := storeWith(t, alice[2:7]...)
	st.Must(t, s.BeginAfter(st.After(alice[1])))
	f := stream.Follow(s, after(lostBranch[5]))
	expect(t, f, "conflict(a3)? +a3? conflict(a4)? +a4? conflict(a5)? +a5? conflict(a6) +a6? a7")
	expect(t, stream.Follow(s, f.Cursor()), "")
}

func TestAStreamOnAnotherBranchGetsTheBlocksBehindItLater(t *testing.T) {
	s := storeWith(t, alice[0], alice[1], alice[2], alice[3], alice[6])
	f := stream.Follow(s, reached(t, lostBranch))
	expect(t, f, "conflict(a6) a7")
	st.Save(t, s, 0, alice[5], alice[4])
	expect(t, stream.Follow(s, f.Cursor()), "conflict(a5)? +a5? conflict(a6)? +a6?")
}

func TestAVersionBehindTheCursorIsNamedWhicheverOfItAndItsSuccessorCameFirst(t *testing.T) {
	expect(t, stream.Follow(storeWith(t, alice[0], fork[0], alice[2]), reached(t, alice[:4])), "conflict(a2) +a2'")
}

func TestProducersAreDeliveredInTheOrderOfPublishing(t *testing.T) {
	aged := func(item store.Item, minutes time.Duration) store.Item {
		item.Age = minutes * time.Minute
		return item
	}
	disk, opts := memfs.New(), st.Options()
	reopen := func(wall time.Duration) *store.Store {
		opts.Wall = time.Unix(1e9, 0).Add(wall)
		s, err := store.Open(disk, opts)
		st.Must(t, err)
		return s
	}
	st.Save(t, reopen(0), time.Minute, bob[0], bob[1], alice[0], bob[2])
	// After half an hour away, it catches up one producer at a time.
	st.Save(t, reopen(30*time.Minute), time.Second, alice[3], aged(alice[1], 25), aged(alice[2], 10), aged(bob[3], 20), aged(bob[4], 5))
	expect(t, stream.Follow(reopen(time.Hour), nil), "b1 b2 a1 b3 a2 b4 a3 b5 a4")
}

func TestAGapListsThoseOfOtherProducers(t *testing.T) {
	s := storeWith(t)
	setGone(s, st.Bob, 3)
	setGone(s, st.Alice, 5)
	want := []stream.Missing{{Producer: st.Bob, First: 1, Last: 2, Lineage: stream.Cursor{}.Mark(st.Bob).Skip(2).Lineage()}}
	if others := expect(t, stream.Follow(s, nil), "gap(a1-4)")[0].Others; !slices.Equal(others, want) {
		t.Fatalf("the other gaps are %v", others)
	}
}

func TestTheBlocksOfARemovedProducerAreAskedFor(t *testing.T) {
	s := storeWith(t, alice[0])
	st.Must(t, s.SaveHeaders(alice[4].Header))
	f := stream.Follow(s, nil)
	expect(t, f, "a1")
	expectWanted(t, s)
	s.SetProducers(1, func(key ident.Key) bool { return key == st.Bob })
	expect(t, f, "")
	expectWanted(t, s, 2)
	setGone(s, st.Alice, 6)
	expect(t, f, "gap(a2-5)")
}

func TestTwoHeadersForOneBodyAreOneDelivery(t *testing.T) {
	twin := st.Block(st.Alice, 2, alice[0].Header.Hash, alice[1].Body)
	twin.Header.Beta++
	expect(t, stream.Follow(storeWith(t, alice[0], alice[1], twin, alice[2]), nil), "a1 a2 a3")
}

func TestWaitingConsumersMissNothingWhileTheStoreSavesAndPrunes(t *testing.T) {
	s, chain := storeWith(t), st.Chain(st.Alice, 300)
	var consumers sync.WaitGroup
	for _, name := range []string{"one", "two", "three"} {
		st.Must(t, s.Consumers.Create(name, nil))
		consumers.Go(func() {
			f := stream.Follow(s, nil)
			for seen := 0; seen < len(chain); {
				changed := s.Changed()
				e, ok, err := f.NextBody()
				if !ok && err == nil {
					<-changed
					continue
				}
				if err = errors.Join(err, s.Consumers.Ack(name, f.Cursor())); err != nil || !bytes.Equal(e.Body, chain[seen].Body) {
					t.Errorf("delivery %d is %+v, %v", seen+1, e, err)
					return
				}
				seen++
			}
		})
	}
	now := st.Retention
	for _, item := range chain {
		st.Save(t, s, now, item)
		now += st.Retention
		st.Must(t, s.Prune(now))
	}
	consumers.Wait()
}

func TestARivalThatTakesThePlaceOfALostBlockBehindTheCursorIsAConflict(t *testing.T) {
	s := storeWith(t, alice[0], alice[2], fork[0])
	expect(t, stream.Follow(s, reached(t, alice[:4])), "conflict(a2) +a2'")
	expect(t, stream.Follow(storeWith(t, alice[0], alice[2], alice[1]), after(alice[3])), "")
}

func TestReplacedBlocksFarBehindThePositionAreNamed(t *testing.T) {
	long := st.Chain(st.Alice, 40)
	replaced := st.Extend(store.Position{Producer: st.Alice}, "fork", 2)
	for _, taken := range []int{10, 25, 26, 40} {
		s := storeWith(t, long[2:taken]...)
		f := stream.Follow(s, after(long[:taken]...))
		expect(t, f, "")
		st.Save(t, s, 0, replaced...)
		expect(t, f, "conflict(a2) conflict(a1)? +a1'? +a2'?")
	}
}

func TestAForkThatTheStreamWentThroughGivesNoPossibleConflictLater(t *testing.T) {
	long := slices.Concat(alice[:3], st.Extend(store.Position{Producer: st.Alice, Seq: 3, Hash: ident.Hash{1}}, "main", 40))
	f, conflicts := stream.Follow(storeWith(t, long...), nil), 0
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		if e.Kind == stream.Conflict {
			conflicts++
		}
	}
	if conflicts != 1 {
		t.Errorf("one fork gave %d conflicts", conflicts)
	}
}

func TestTheDowntimeOfAPeerDoesNotReorderItsBlocks(t *testing.T) {
	disk, opts := memfs.New(), st.Options()
	opts.Wall = time.Unix(1e9, 0)
	peer, err := store.Open(disk, opts)
	st.Must(t, err)
	st.Save(t, peer, time.Second, bob[0])
	opts.Wall = opts.Wall.Add(10 * time.Minute)
	peer, err = store.Open(disk, opts)
	st.Must(t, err)

	older, newer, joiner := bob[0], alice[0], memfs.New()
	older.Age, _ = peer.Age(older.Header, 0)
	older.Downtime, newer.Age = peer.Downtime(older.Header), 9*time.Minute
	st.Save(t, st.Open(t, joiner), 0, newer, older)
	expect(t, stream.Follow(st.Open(t, joiner), nil), "b1 a1")
}

func TestAReplacementIsNamedToAPositionThatCannotRuleOutTheOriginal(t *testing.T) {
	first := st.Block(st.Alice, 1, ident.Hash{}, []byte("the replacement"))
	first.Header.Replaces = true
	second := st.Block(st.Alice, 2, first.Header.Hash, alice[1].Body) // the old bytes again
	s := storeWith(t, first, second, alice[2])

	e, _ := stream.Follow(s, after(alice[1])).Next()
	if e.Kind != stream.Conflict || e.Seq != 1 || !e.Possible || !slices.Equal(e.Hashes, []ident.Hash{first.Header.Hash}) {
		t.Errorf("an application that may have taken the original gets %+v", e)
	}
	expect(t, stream.Follow(s, st.Taken("", first, second)), "a3")
}

func TestAReplacementIsNotNamedToAPositionWhoseLineageHasIt(t *testing.T) {
	first := st.Block(st.Alice, 1, ident.Hash{}, []byte("the replacement"))
	first.Header.Replaces = true
	second := st.Block(st.Alice, 2, first.Header.Hash, []byte("the next"))
	second.Header.Parent = first.Header.Lineage()
	s := storeWith(t, first, second)

	if e, told := stream.Follow(s, st.Taken("", first, second)).Next(); told {
		t.Errorf("an application that took the replacement gets %+v", e)
	}
}

func TestStreamsThatKeepAskingForOneGapLeaveOthersTheirTurn(t *testing.T) {
	s := storeWith(t, alice[2])
	st.Must(t, s.BeginAfter(st.After(alice[5])))
	first, further := stream.Follow(s, nil), stream.Follow(s, after(alice[2]))
	expect(t, first, "")
	expect(t, further, "")
	s.Leases.SetGone(s.Leases.Wanted()[0])
	expect(t, first, "gap(a1-2)")
	expect(t, stream.Follow(s, nil), "")
	expect(t, further, "")
	expectWanted(t, s, 4)
}
