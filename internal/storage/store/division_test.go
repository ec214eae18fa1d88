package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

const (
	dividedRoom = 420_000
	anEighth    = dividedRoom / 8
	rounding    = dividedRoom / 420 // of a part that is kept
)

// tenant is what a test knows of a key, apart from the store.
type tenant struct {
	key              ident.Key
	listed, removed  bool
	made             uint64 // the number that it had reached elsewhere at its removal
	blocks           uint64
	held, late, part int64
	durable          int64 // the part that a crash leaves
}

// division drives a store through changes of members, and checks the numbered invariants of parts.go.
type division struct {
	*testing.T
	r       *rand.Rand
	disk    *memfs.FS
	s       *store.Store
	now     time.Duration
	tenants []*tenant
}

func (d *division) sums() (producers, free, early, late int64) {
	free = dividedRoom
	for _, k := range d.tenants {
		if free -= k.held; k.listed {
			producers++
		} else {
			early, late = early+k.held-k.late, late+k.late
		}
	}
	return producers, free, early, late
}

// crash cuts the power. A part is durable once the store has pruned, or a block was saved while the key held an eighth of the room.
func (d *division) crash() {
	for _, k := range d.tenants {
		k.part = min(k.part, k.durable)
	}
	opts := st.Options()
	opts.Limit, opts.Now, d.disk = dividedRoom, d.now, d.disk.AfterPowerLoss(d.r)
	var err error
	d.s, err = store.Open(d.disk, opts)
	st.Must(d.T, err)
}

func (d *division) relist() {
	count := []int{1, 1, 2, 2, 2, 3, 3, 4, 9}[d.r.IntN(9)]
	var listed []ident.Key
	for _, i := range d.r.Perm(count + 2)[:count] {
		listed = append(listed, d.tenants[i].key)
	}
	d.s.SetProducers(count, func(key ident.Key) bool { return slices.Contains(listed, key) })
	for _, k := range d.tenants {
		was := k.listed
		if k.listed = slices.Contains(listed, k.key); k.listed {
			k.removed, k.late, k.part = false, 0, min(k.part, dividedRoom/int64(count))
			st.Must(d.T, d.s.SetRemovals(store.Removal{Producer: k.key}))
		} else if was {
			k.removed, k.made = true, k.blocks+d.r.Uint64N(2)*d.r.Uint64N(80)
			st.Must(d.T, d.s.SetRemovals(store.Removal{Producer: k.key, Deadline: d.now + store.DefaultWindow, Ceiling: 1, Made: k.made}))
		}
	}
}

// offer reports whether a key's next block was saved.
func (d *division) offer(k *tenant) bool {
	d.now += time.Millisecond
	item := next(d.s, k.key, 100+d.r.IntN(6000))
	item.Age = d.now // which is a lie if the block is late
	size, isLate := blocklog.Footprint(item.Header), k.removed && item.Header.Seq > k.made
	producers, free, early, late := d.sums()
	equal, held, left := (dividedRoom-early)/producers, k.held+size, free-size
	err := d.s.SaveAll([]store.Item{item}, d.now)[0]
	never := func(invariant int, broken bool) {
		if broken {
			d.Fatalf("invariant %d: %d bytes of %+v get %v, with %d producers and %d bytes free, %d early and %d late",
				invariant, size, *k, err, producers, free, early, late)
		}
	}
	pooled := !isLate || late+size <= anEighth
	if err != nil {
		never(2, k.listed && held <= equal && left >= 0)
		never(3, pooled && held <= k.part-rounding && left >= anEighth)
		never(3, k.listed && k.part > anEighth+rounding && held <= k.part-rounding && left >= max(0, anEighth-late))
		never(4, pooled && held <= anEighth && left >= anEighth)
		return false
	}
	never(5, !pooled)
	never(6, k.listed && held > dividedRoom/min(producers, 3))
	never(7, k.listed && held > equal && left+late < min(held, anEighth))
	never(7, !k.listed && held > dividedRoom/(producers+1) && left < min(held, anEighth))
	if k.held, k.blocks = held, k.blocks+1; isLate {
		k.late += size
	} else if k.listed {
		k.part = max(k.part, equal)
	}
	if k.held >= anEighth {
		k.durable = k.part
	}
	return true
}

func TestTheDivisionHoldsThroughRandomChangesOfMembers(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &division{T: t, r: rand.New(rand.NewPCG(seed, 0)), disk: memfs.New()}
			for i := range 11 {
				d.tenants = append(d.tenants, &tenant{key: keyOf(i)})
			}
			for round := range 8 {
				if round == 0 || d.r.IntN(3) == 0 {
					d.crash()
				}
				d.relist()
				for range d.r.IntN(5) {
					k := d.tenants[d.r.IntN(5)]
					for n := 1 << d.r.IntN(8); n > 0 && d.offer(k); n-- {
					}
				}
				if d.r.IntN(2) == 0 {
					st.Must(t, d.s.Prune(d.now))
					for _, k := range d.tenants {
						k.durable = k.part
					}
				}
				for _, k := range d.tenants {
					wantEqual(t, "invariant 1: a key's blocks", d.s.Count(k.key), k.blocks)
				}
			}
		})
	}
}
