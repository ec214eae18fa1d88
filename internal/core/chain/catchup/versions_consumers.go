package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

const (
	// scannedPerTick is how many producers are looked at for forks, in turn.
	scannedPerTick = 256
	// seekAgainAfter has a holder that returns asked several times within the grace.
	seekAgainAfter = 10 * time.Minute
)

// ConsumerVersions fetches the expired versions that the consumers' streams would seek if they were open: the ends of branches, and
// the parents of held blocks. An archive may let those go before the application returns. The store's own leases bring only missing numbers.
type ConsumerVersions struct {
	ground

	searches log.Slot[consumerSearch]
	came     log.Slot[[]consumerWant] // those of a producer's wants whose blocks the node has held
	seeking  []*log.Log               // those with a lease
	turn     int
}

// consumerSearch is the search for one producer's.
type consumerSearch struct {
	asker store.Asker
	gone  []store.Position // since began
	began env.Time
}

// consumerWant is a block that a consumer at a mark may lack.
type consumerWant struct {
	block store.Position
	mark  position.Mark
}

// Seek renews the leases, and looks at the next producers. It runs each tick.
func (cv *ConsumerVersions) Seek() {
	names, all, due := cv.node.Store.Consumers.Names(), cv.logs.Within(ident.Subtree{}), cv.seeking
	if len(names) > 0 {
		for range min(len(all), scannedPerTick) {
			if cv.turn = (cv.turn + 1) % len(all); !slices.Contains(due, all[cv.turn]) {
				due = append(due, all[cv.turn])
			}
		}
	}
	cv.seeking = slices.DeleteFunc(due, func(l *log.Log) bool { return !cv.lease(l, cv.lacking(l, names)) })
}

// lease has the first of some blocks fetched that was not lately found gone, and reports whether there is one.
func (cv *ConsumerVersions) lease(l *log.Log, wanted []store.Position) bool {
	if len(wanted) == 0 {
		return false
	}
	s, leases := cv.searches.Of(l), cv.node.Store.Leases
	if s.asker == 0 || !slices.Contains(cv.seeking, l) && cv.node.Now()-s.began >= seekAgainAfter {
		*s = consumerSearch{asker: leases.NewAsker(), began: cv.node.Now()}
	}
	wanted = slices.DeleteFunc(wanted, func(p store.Position) bool { return slices.Contains(s.gone, p) })
	if len(wanted) == 0 {
		return false
	}
	open := leases.WantVersions(s.asker, wanted...)
	s.gone = append(s.gone, slices.DeleteFunc(wanted, func(p store.Position) bool { return slices.Contains(open, p) })...)
	return len(open) > 0
}

// lacking returns the blocks that peers may have pruned, and that neither the node nor one of the named consumers has had.
// A block is fetched once for a mark: pruning it shows that a stream from there would not hand it over.
func (cv *ConsumerVersions) lacking(l *log.Log, names []string) (wanted []store.Position) {
	st := cv.node.Store
	ends, _ := st.EndsToTell(l.Key)
	unlinked := st.Unlinked(l.Key)
	if len(ends)+len(unlinked) == 0 {
		return nil
	}
	came := cv.came.Of(l)
	before := *came
	*came = nil
	for _, name := range names {
		mark := st.Consumers.Mark(name, l.Key)
		want := func(p store.Position) {
			if w := (consumerWant{p, mark}); st.FindHeader(l.Key, p.Seq, p.Hash) != nil || slices.Contains(before, w) {
				*came = append(*came, w)
			} else if !slices.Contains(wanted, p) && st.Leases.Overdue(l.Key, p.Seq) {
				wanted = append(wanted, p)
			}
		}
		r := position.NewReader(mark, st.History(l.Key), new(position.Memory))
		for _, e := range ends {
			_, missed := r.Missed(e.Header)
			untold := !r.Settled(e.ID()) || r.Seq <= e.Until
			if e.Learned && e.Last == 0 && (e.Header.Seq > r.Seq || missed && untold && !r.Had(e.Position())) {
				want(e.Position())
			}
		}
		parents := slices.Clone(unlinked)
		if held, found := st.RangeFrom(l.Key, r.Seq+1); found && held.First > 1 {
			parents = append(parents, held.First-1)
		}
		for _, seq := range parents {
			for _, child := range st.Headers(l.Key, seq+1) {
				if seq > r.Seq && len(st.Headers(l.Key, seq)) > 0 || r.AvoidedParent(child) {
					want(position.ParentOf(child))
				}
			}
		}
	}
	return wanted
}
