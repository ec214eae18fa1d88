package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

const (
	dividedRoom = 420_000
	anEighth    = dividedRoom / 8
	aPart       = (dividedRoom/store.WholeRoom + 1) * 33 / 32
)

// tenant is what a test knows of a key, apart from the store.
type tenant struct {
	key             ident.Key
	listed, removed bool
	outgrew         bool
	blocks          uint64
	held, late      int64
	most            int64 // the largest equal part that it has had
}

// division drives a store through changes of members, and checks the numbered invariants of parts.go,
// and those of backing.go as 11 and 12.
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

// crash cuts the power, after a pruning has made the lists durable.
func (d *division) crash() {
	if d.s != nil {
		st.Must(d.T, d.s.Prune(d.now))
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
	d.s.NoteList(listed, d.now)
	var lists network.Network
	for _, k := range d.tenants {
		was := k.listed
		if k.listed = slices.Contains(listed, k.key); k.listed {
			k.removed, k.late, k.most = false, 0, max(k.most, dividedRoom/int64(count))
		} else if was {
			k.removed = true
		}
		if k.removed {
			lists.Former = append(lists.Former, k.key)
		} else { // also one that was never listed here, and so has no late blocks
			lists.Producers = append(lists.Producers, k.key)
		}
	}
	slices.SortFunc(lists.Producers, ident.Key.Compare)
	d.s.NoteLists(&lists, nil, d.now)
	st.Must(d.T, d.s.SyncDepartures(d.now))
}

// offer reports whether a key's next block was saved.
func (d *division) offer(k *tenant, b store.Backing) bool {
	d.now += time.Millisecond
	item := next(d.s, k.key, 100+d.r.IntN(6000))
	if !k.listed && d.r.IntN(2) == 0 {
		item.Age = d.now
	}
	size, isLate := blocklog.Footprint(item.Header), k.removed && item.Age == 0
	producers, free, early, late := d.sums()
	equal, held, left := (dividedRoom-early-max(0, late-anEighth))/producers, k.held+size, free-size
	covers := func(by store.Holding) bool { return item.Header.Seq <= by.Through && held <= aPart*int64(by.Part) }
	d.s.SetBacking(k.key, b)
	err := d.s.SaveAll([]store.Item{item}, d.now)[0]
	never := func(invariant int, broken bool) {
		if broken {
			d.Fatalf("invariant %d: %d bytes of %+v get %v, with %d producers and %d bytes free, %d early and %d late",
				invariant, size, *k, err, producers, free, early, late)
		}
	}
	pooled := !isLate || late+size <= anEighth
	witnessed := covers(b.One) && left >= anEighth && (!isLate || item.Header.Seq <= b.Confirmable)
	unbounded := !k.listed && !isLate && !k.outgrew
	if err != nil {
		never(2, k.listed && held <= equal && left >= 0)
		never(3, k.listed && held <= dividedRoom/producers && left >= max(0, anEighth-late))
		never(11, covers(b.Most) && left >= 0)
		never(12, witnessed && (unbounded || held <= k.most))
		never(4, pooled && held <= anEighth && left >= anEighth)
		if k.listed {
			k.outgrew = true
			d.s.NoteOutgrown(k.key, d.now)
		}
		return false
	}
	switch {
	case covers(b.Most):
	case witnessed:
		never(12, !unbounded && held > max(k.most, dividedRoom/min(producers+1, 3)))
	default:
		never(5, !pooled)
		never(6, k.listed && held > dividedRoom/min(producers, 3))
		never(7, k.listed && held > equal && left+late < min(held, anEighth))
		never(7, !k.listed && held > dividedRoom/(producers+1) && left < min(held, anEighth))
	}
	if k.held, k.blocks = held, k.blocks+1; isLate {
		k.late += size
	}
	return true
}

// holding draws what peers hold, which is mostly nothing.
func (d *division) holding() store.Holding {
	return store.Holding{Through: d.r.Uint64N(4) / 3 * d.r.Uint64N(200), Part: uint8(d.r.IntN(store.WholeRoom + 1))}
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
					b := store.Backing{Most: d.holding(), One: d.holding(), Confirmable: d.r.Uint64N(200)}
					for n := 1 << d.r.IntN(8); n > 0 && d.offer(k, b); n-- {
					}
				}
				for _, k := range d.tenants {
					wantEqual(t, "invariant 1: a key's blocks", d.s.Count(k.key), k.blocks)
				}
			}
		})
	}
}
