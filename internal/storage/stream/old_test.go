package stream_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// oldPlaces returns what each release without siblings gave a reader that had taken some blocks.
func oldPlaces(t *testing.T, taken []store.Item) map[string]stream.Cursor {
	last := taken[len(taken)-1]
	at, ref := st.After(last), uint32(last.Header.Lineage()>>32)
	trail := binary.AppendUvarint(at.Append(nil), uint64(min(24, len(taken)-1)))
	for _, item := range taken[max(0, len(taken)-25) : len(taken)-1] {
		trail = append(trail, item.Header.Hash[:4]...)
	}
	cursor := func(prefix string, b []byte) stream.Cursor {
		marks, ok := position.ParseOldCursor(prefix, b)
		if !ok {
			t.Fatalf("a cursor %s is refused", prefix)
		}
		return marks
	}
	refs := append(binary.BigEndian.AppendUint32(nil, ref), make([]byte, 16)...)
	return map[string]stream.Cursor{
		"c1":       cursor("c1", at.Append(nil)),
		"c2":       cursor("c2", trail),
		"c3":       cursor("c3", slices.Concat([]byte{1}, trail, refs)),
		"c4":       cursor("c4", binary.AppendUvarint(slices.Concat(at.Producer[:], at.Hash[:], refs[:4]), at.Seq)),
		"position": parsed(t, at, position.Lineage(fmt.Sprintf("%08x", ref))),
	}
}

func TestAnOldPlaceRepeatsNothingOfAKeyThatNeverForked(t *testing.T) {
	items := signed(62)
	for name, old := range oldPlaces(t, items[:60]) {
		t.Run(name, func(t *testing.T) {
			s := storeWith(t, items...)
			f := stream.Follow(s, old)
			expect(t, f, "a61 a62")
			expect(t, stream.Follow(s, f.Cursor()), "")
			st.Must(t, s.Consumers.Create("app", old))
			st.Must(t, s.Prune(st.Retention))
			if base := s.Base(st.Alice); base != 61 {
				t.Errorf("its consumer keeps the blocks from %d on", base)
			}
		})
	}
}

func TestAnOldPlaceAtACheckpointHasItsTrailFetched(t *testing.T) {
	items := signed(62)
	for _, name := range []string{"c2", "c3"} {
		for _, checkpoint := range []int{50, 60} {
			s := storeWith(t)
			st.Must(t, s.BeginAfter(st.After(items[checkpoint-1])))
			st.Save(t, s, 0, items[checkpoint:]...)
			f := stream.Follow(s, oldPlaces(t, items[:60])[name])
			expect(t, f, "")
			expectWanted(t, s, 37)
			st.Save(t, s, 0, items[36:checkpoint]...)
			expect(t, f, "a61 a62")
			expectWanted(t, s)
		}
	}
}

func TestAnOldPlaceGoesOnIfItsTrailIsGone(t *testing.T) {
	items, s := signed(61), storeWith(t)
	st.Must(t, s.BeginAfter(st.After(items[59])))
	st.Save(t, s, 0, items[60])
	f := stream.Follow(s, oldPlaces(t, items[:60])["c2"])
	expect(t, f, "")
	setGone(s, st.Alice, 61)
	expect(t, f, "a61")
}

// The reader crossed from other blocks 10 to 12. Each node knows of some fork, and none of those blocks but the first node.
func TestAnOldPlaceGetsAllBeforeItOnceAForkShows(t *testing.T) {
	items, lost := signed(61), signed(70, otherBytes(10, 70))
	for sign, show := range map[string]func(*store.Store){
		"the reader's branch": func(s *store.Store) { st.Save(t, s, 0, lost[9]) },
		"another sibling":     func(s *store.Store) { st.Save(t, s, 0, signed(3, otherBytes(3, 3))[2]) },
		"a later block of it": func(s *store.Store) { st.Save(t, s, 0, lost[61]) },
		"an expired fork": func(s *store.Store) {
			s.LearnExpiredEnd(store.ExpiredEnd{Header: lost[60].Header, Rival: items[60].Header, Top: 61, Until: 61}, false)
		},
	} {
		for name, old := range oldPlaces(t, slices.Concat(lost[:12], items[12:60])) {
			t.Run(sign+"/"+name, func(t *testing.T) {
				s := storeWith(t, items...)
				early := stream.Follow(s, old)
				expect(t, early, "a61")
				wentOn := early.Cursor()
				show(s)
				for _, place := range []stream.Cursor{old, wentOn} {
					r := readerOf(t, nil)
					r.drain(stream.Follow(s, place))
					r.want(items[9:12], 0)
				}
				st.Must(t, s.Consumers.Create("app", old))
				if st.Must(t, s.Prune(st.Retention)); !s.Has(items[9].Header) {
					t.Error("its consumer releases block 10 unread")
				}
			})
		}
	}
}

func TestAnOpenStreamFromAnOldPlaceGoesBackWhenAForkShows(t *testing.T) {
	items, r := signed(61), readerOf(t, nil)
	s := storeWith(t, items...)
	f := stream.Follow(s, oldPlaces(t, items[:60])["c1"])
	expect(t, f, "a61")
	st.Save(t, s, 0, signed(12, otherBytes(12, 12))[11])
	r.drain(f)
	r.want(items[9:12], 0)
}

// The reader crossed from other blocks 10 to 50, which are lost. No node knows of a fork.
func TestAnOldPlaceThatShowsItsCrossingGetsTheBlocksBesideALostBranch(t *testing.T) {
	items := signed(61)
	at, places := st.After(items[59]), oldPlaces(t, slices.Concat(signed(50, otherBytes(10, 50)), items[50:60]))
	crossed := func(depth int) stream.Cursor {
		return parsed(t, at, position.Lineage(fmt.Sprintf("%08x%08x", depth, uint32(items[59].Header.Lineage()>>32))))
	}
	later := storeWith(t, items[60])
	st.Must(t, later.BeginAfter(at))
	setGone(later, st.Alice, 61)
	unchecked := stream.Follow(later, places["c2"])
	expect(t, unchecked, "a61")
	for _, old := range []stream.Cursor{places["c2"], places["c3"], unchecked.Cursor(), crossed(10), crossed(60), parsed(t, at, position.Unknown)} {
		wantBesideALostBranch(t, old, items)
	}
}

// The place and the node are those of a reader whose key never forked.
func TestAnOldPlaceGetsTheBlocksBesideALostBranchThatNothingShows(t *testing.T) {
	knownbug.Expect(t, "never came")
	items := signed(61)
	wantBesideALostBranch(t, oldPlaces(t, slices.Concat(signed(50, otherBytes(10, 50)), items[50:60]))["c1"], items)
}

// 977975b4 wrote the lineage "unknown" back as this mark, which an old position has too.
func TestAnUnknownPlaceThatWasRewrittenGetsTheBlocksBesideALostBranch(t *testing.T) {
	knownbug.Expect(t, "never came")
	items := signed(61)
	wantBesideALostBranch(t, stream.Cursor{position.Old(st.After(items[59]))}, items)
}

func wantBesideALostBranch(t *testing.T, old stream.Cursor, items []store.Item) {
	t.Helper()
	s := storeWith(t, items...)
	r, f := readerOf(t, nil), stream.Follow(s, old)
	r.drain(f)
	r.want(items[9:50], 0)
	expect(t, stream.Follow(s, f.Cursor()), "")
}

func TestAnOldReaderGetsNoArchiveLater(t *testing.T) {
	items := signed(40)
	upgraded(t, readerOf(t, items[:35]), items, position.Old(st.After(items[34]))).resume(storeWith(t, items...)).want(items, 0)
}

// An early release handed it other blocks 3 to 5, and then those from 6 on.
func TestAReaderOfUnknownLineageThatHadCrossedFromALostBranchGetsTheOtherFromAnArchive(t *testing.T) {
	items := signed(40)
	r := readerOf(t, slices.Concat(signed(5, otherBytes(3, 5)), items[5:35]))
	upgraded(t, r, items, parsed(t, st.After(items[34]), position.Unknown)[0]).resume(storeWith(t, items...)).want(items, len(items))
}

// upgraded has a reader resume from a mark, on a node whose history begins after block 30.
func upgraded(t *testing.T, r *reader, items []store.Item, old position.Mark) *reader {
	s := storeWith(t, items[30:]...)
	st.Must(t, s.BeginAfter(st.After(items[29])))
	r.drain(stream.Follow(s, stream.Cursor{old}))
	r.repeats = 0
	return r
}

func TestAnOldPlacePresumesOnlyWhatNeitherItsTrailNorAForkSettles(t *testing.T) {
	items := signed(61)
	for name, old := range oldPlaces(t, items[:60]) {
		s, want := storeWith(t, items...), position.Span{First: 1, Last: 59}
		if name == "c2" || name == "c3" {
			want.Last -= 24
		}
		if got, _ := old[0].Presumed(s.History(st.Alice)); got != want || !old[0].IsOld() {
			t.Errorf("a %s presumes %v, want %v", name, got, want)
		}
		st.Save(t, s, 0, signed(3, otherBytes(3, 3))[2])
		if got, some := old[0].Presumed(s.History(st.Alice)); some {
			t.Errorf("after a fork a %s presumes %v", name, got)
		}
	}
}
