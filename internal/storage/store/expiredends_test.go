package store_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

func TestExpiredEndsStayBoundedCoverAllAndConverge(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var nodes [3]store.ExpiredEnds
		var all []store.ExpiredEnd
		exchange := func(to, from int) {
			for _, e := range nodes[from] {
				nodes[to] = nodes[to].With(e)
			}
		}
		for range random.IntN(100) {
			h, at := &block.Header{Seq: 1 + random.Uint64N(30), Hash: ident.Hash{byte(random.IntN(3))}}, random.IntN(3)
			all = append(all, store.ExpiredEnd{Header: h, Rival: h, Top: h.Seq + random.Uint64N(30)})
			if nodes[at] = nodes[at].With(all[len(all)-1]); random.IntN(10) == 0 {
				exchange(at, random.IntN(3))
			}
		}
		for i := range 6 {
			exchange((i+1)%3, i%3)
		}
		if nodes[0].Sum() != nodes[1].Sum() || nodes[0].Sum() != nodes[2].Sum() || len(nodes[0]) > store.MaxExpiredEnds+1 {
			t.Fatalf("seed %d: the nodes have %+v", seed, nodes)
		}
		for _, e := range all {
			covers := func(kept store.ExpiredEnd) bool {
				return kept.Top >= e.Top && (kept.Position() == e.Position() || kept.Header.Seq <= e.Header.Seq && e.Header.Seq <= kept.Last)
			}
			if !slices.ContainsFunc(nodes[0], covers) {
				t.Fatalf("seed %d: the end of number %d is forgotten", seed, e.Header.Seq)
			}
		}
	}
}
