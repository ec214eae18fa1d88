package route_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// view is a table with its whole neighbourhood, and a haphazard few of each other bucket.
type view struct {
	contacts []*peer.Peer
	depth    int
}

func (v *view) Within(s ident.Subtree) []*peer.Peer {
	return slices.DeleteFunc(slices.Clone(v.contacts), func(p *peer.Peer) bool { return !s.Contains(p.ID) })
}
func (v *view) Depth() int          { return v.depth }
func (*view) Reachable() bool       { return true }
func (*view) Private() []*peer.Peer { return nil }
func (*view) BehindSentries() bool  { return false }
func (*view) Version() uint64       { return 0 }

func TestStepsReachEveryNodeOnceHoweverViewsDiffer(t *testing.T) {
	for _, size := range []int{2, 3, 5, 17, 60, 300, 1500} {
		random := rand.New(rand.NewPCG(7, uint64(size)))
		nodes := make([]*peer.Peer, size)
		for i := range nodes {
			nodes[i] = &peer.Peer{ID: ident.Key{byte(i), byte(i >> 8), byte(size)}.ID(), Reachable: true, Depth: uint8(random.IntN(12))}
		}
		slices.SortFunc(nodes, func(a, b *peer.Peer) int { return a.ID.Compare(b.ID) })
		routers := map[*peer.Peer]*route.Router{}
		for _, self := range nodes {
			v, seen := &view{depth: int(self.Depth)}, map[int]bool{}
			for _, p := range nodes {
				if bucket := self.ID.Shared(p.ID); p != self && (bucket >= v.depth || !seen[bucket] || random.IntN(10) == 0) {
					v.contacts, seen[bucket] = append(v.contacts, p), true
				}
			}
			routers[self] = route.New(self.ID, v)
		}
		for range 5 {
			got := map[*peer.Peer]int{}
			var hand func(*peer.Peer, int)
			hand = func(to *peer.Peer, depth int) {
				for got[to]++; depth != route.Done; {
					step := routers[to].Step(depth)
					for _, c := range step.Cells {
						hand(c.Pick(random.Float64(), 3, route.Uplink), int(c.Subtree.Depth))
					}
					for _, p := range step.Members {
						got[p]++
					}
					depth = step.Next
				}
			}
			hand(nodes[random.IntN(size)], 0)
			if i := slices.IndexFunc(nodes, func(p *peer.Peer) bool { return got[p] != 1 }); i >= 0 {
				t.Fatalf("one of %d nodes was reached %d times", size, got[nodes[i]])
			}
		}
	}
}

func TestLanesGetDifferentRelaysWhateverOneClaims(t *testing.T) {
	var cell route.Cell
	for _, up := range []uint32{10_000, math.MaxUint32, 20_000, 900_000, 10_000} {
		cell.Relays = append(cell.Relays, &peer.Peer{UpKbit: up})
	}
	picks := map[*peer.Peer]int{}
	for point := 0.0005; point < 1.0/3; point += 0.001 {
		a, b, c := cell.Pick(point, 3, route.Uplink), cell.Pick(point+1.0/3, 3, route.Uplink), cell.Pick(point+2.0/3, 3, route.Uplink)
		if a == b || b == c || a == c {
			t.Fatalf("two lanes share a relay at %v", point)
		}
		picks[a]++
		picks[b]++
		picks[c]++
	}
	if slow, twice := picks[cell.Relays[0]], picks[cell.Relays[2]]; slow < 80 || twice < 2*slow-3 || twice > 2*slow+3 {
		t.Errorf("relays of 10 and 20 Mbit/s got %d and %d of 1,000", slow, twice)
	}
}
