package stream_test

import (
	"testing"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

func TestManyLongAbsencesOfANodeGiveNoConflictOfAKeyThatNeverForked(t *testing.T) {
	knownbug.Expect(t, "conflicts, and the key never forked")
	chain := st.Chain(st.Alice, 80)
	s, now := st.Open(t, memfs.New()), st.Retention
	st.Must(t, s.BeginAfter())
	for i := 1; i < len(chain); i += 2 {
		st.Save(t, s, now, chain[i])
		now += st.Retention
		st.Must(t, s.Prune(now))
	}
	if got := conflictsOnResume(t, s, chain); len(got) > 0 {
		t.Errorf("%d conflicts, and the key never forked", len(got))
	}
}

func TestASiblingThatExpiresUnreadIsAGap(t *testing.T) {
	knownbug.Expect(t, "neither the sibling nor a gap")
	chain := st.Chain(st.Alice, 3)
	s := st.Open(t, memfs.New())
	st.Must(t, s.BeginAfter())
	st.Save(t, s, 0, chain...)
	st.Save(t, s, 0, st.Block(st.Alice, 2, chain[0].Header.Hash, []byte("other")))
	st.Must(t, s.Prune(2*st.Retention))
	f := stream.Follow(s, stream.Cursor(st.Taken("", chain...)))
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		if e.Kind == stream.Gap || e.Kind.HasBlock() {
			return
		}
	}
	t.Error("the reader gets neither the sibling nor a gap")
}

func TestALineageIsRefusedBesideAnotherHash(t *testing.T) {
	knownbug.Expect(t, "it is accepted")
	taken := st.Taken("", st.Chain(st.Alice, 3)...)[0]
	edited := taken.Position
	edited.Hash[0] ^= 1
	if _, err := position.Parse(edited, taken.Lineage()); err == nil {
		t.Error("it is accepted")
	}
}
