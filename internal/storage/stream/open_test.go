package stream_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// One stream stays open on a node without a consumer, which prunes, loses blocks, and gets expired ones again.
func TestRandomTreesOnOneOpenStream(t *testing.T) {
	for name, shape := range map[string]shape{
		"few branches":               {branches: 4, length: 30, exact: true},
		"many branches":              {branches: 30, length: 6, exact: true},
		"many branches in any order": {branches: 30, length: 6, anyOrder: true, exact: true},
		"many branches, few bodies":  {branches: 25, length: 10, fewBodies: true, anyOrder: true, exact: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstTree; seed < *firstTree+*trees; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { newModel(t, shape, seed).runOpen() })
			}
		})
	}
}

func (m *model) runOpen() {
	n := m.nodes[0]
	m.oldReader = false
	st.Must(m, n.Consumers.Delete("app"))
	m.resume(n)
	var clock time.Duration
	m.follower.ShareWaits(stream.NewWaits(func() time.Duration { clock += patience; return clock }, func() bool { return true }))
	fetch := func(i int) { n.SaveAll(m.tree[i:i+1], m.now) } // below the base too, as for another stream
	for range 8 * len(m.tree) {
		switch draw := m.IntN(100); {
		case draw < 20:
			m.save(n, m.IntN(len(m.tree)))
		case draw < 40:
			fetch(m.IntN(len(m.tree)))
		case draw < 95:
			m.read()
		case draw < 99:
			m.now += st.Retention / 4
			st.Must(m, n.Prune(m.now))
		default:
			loseBlocks(m, n.Store, n.disk)
		}
	}
	for i := range m.tree {
		fetch(i)
	}
	for more := true; more; {
		more = m.read()
	}
	for _, h := range n.Between(st.Alice, 1, store.MaxSeq) {
		if !m.heard(h) {
			m.Fatalf("a held version of block %d never came", h.Seq)
		}
	}
}

func TestAnOpenStreamRemembersAForkAfterALongRunWithoutOne(t *testing.T) {
	items, sibling := signed(2*position.Remembered+40), signed(5, otherBytes(5, 5))[4:]
	s, r := storeWith(t, slices.Concat(items[:20], sibling)...), readerOf(t, nil)
	f := stream.Follow(s, nil)
	r.drain(f)
	st.Must(t, s.Prune(st.Retention))
	st.Must(t, errors.Join(s.SaveAll(items[20:], st.Retention)...))
	for more := true; more; {
		_, more = f.Next()
	}
	st.Save(t, s, st.Retention, items[4], sibling[0])
	if r.drain(f); f.Cursor().At(st.Alice).Seq != uint64(len(items)) {
		t.Fatal("the stream has stopped")
	}
	r.want(sibling, 0)
}
