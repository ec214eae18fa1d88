package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func TestDescendStopsWhereAWalkWould(t *testing.T) {
	for seed := range uint64(100) {
		r, s := rand.New(rand.NewPCG(seed, 0)), st.Open(t, memfs.New())
		last := st.Chain(st.Alice, 1)
		all := last
		for range 40 {
			var versions []store.Item
			for range 1 + r.IntN(8)/7 {
				parent := last[r.IntN(len(last))]
				item := st.Extend(st.After(parent), fmt.Sprint(r.Int()), 1)[0]
				item.Header.Parent, item.Header.Replaces = parent.Header.Lineage(), r.IntN(20) == 0
				if r.IntN(20) == 0 {
					item.Header.Parent = 0
				}
				versions = append(versions, item)
			}
			last, all = versions, append(all, versions...)
		}
		for _, i := range r.Perm(len(all))[3:] {
			st.Save(t, s, 0, all[i])
		}
		for _, from := range s.Between(st.Alice, 1, 50) {
			want, floor := from, r.Uint64N(from.Seq+1)
			for want.Seq > floor {
				before := s.Headers(st.Alice, want.Seq-1)
				if len(before) != 1 || before[0].Replaces || s.Descend(want, want.Seq-1) == want && len(s.Headers(st.Alice, want.Seq)) > 1 ||
					want.Parent == 0 || !want.Follows(before[0]) {
					break // a sibling of want may stop it too, which is safe
				}
				want = before[0]
			}
			wantEqual(t, "the lowest plain ancestor", *s.Descend(from, floor), *want)
		}
	}
}
