package store_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

func headerOnly(item store.Item) store.Item {
	item.Body, item.Rejected, item.Passed = nil, true, true
	return item
}

func TestAPassedBlockIsHeldWithoutItsBodyUntilThatIsSaved(t *testing.T) {
	for _, version := range []block.Version{block.V1, block.V2} {
		for seed := range 20 {
			disk, items := memfs.New(), st.Chain(st.Alice, 3)
			passed := items[1]
			passed.Header.Version, passed.Age = version, time.Minute
			s := st.Open(t, disk)
			st.Save(t, s, 0, items[0], headerOnly(passed), items[2])
			s = afterPowerLoss(t, disk, seed)
			wantEqual(t, "the head", s.Head(passed.Header.Producer), 3)
			wantEqual(t, "the first number without a body", s.FirstWithoutBody(passed.Header.Producer, 1), 2)
			wantEqual(t, "whether it is served", s.ByRef(passed.Header.Ref()) != nil, false)
			_, err := s.Read(passed.Header)
			wantErr(t, err, store.ErrPassed)
			_, err = s.NewReader(passed.Header)
			wantErr(t, err, store.ErrPassed)

			passed.Age = time.Second
			st.Save(t, s, 0, passed, headerOnly(passed))
			for _, s := range []*store.Store{s, afterPowerLoss(t, disk, seed)} {
				body, err := s.Read(passed.Header)
				st.Must(t, err)
				age, _ := s.Age(passed.Header, 0)
				wantEqual(t, "the body", string(body), string(passed.Body))
				wantEqual(t, "the age", age, time.Minute)
				wantEqual(t, "the verdict", s.Rejected(passed.Header), true)
				wantEqual(t, "the producers with passed blocks", len(s.ProducersWithPassed()), 0)
			}
		}
	}
}

func TestPassedBlocksOutlastCompactionAndThenExpire(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity(16 << 20)
	s := st.Open(t, disk)
	s.SetProducers(3, everyKey)
	for i, full := 0, false; !full; i++ {
		item := next(s, keyOf(i%3), 20_000)
		if i%3 == 1 && item.Header.Seq%2 == 1 {
			item = headerOnly(item)
		}
		full = s.SaveAll([]store.Item{item}, 0)[0] != nil
	}
	compactFirstSegment(t, s, disk)
	s = afterPowerLoss(t, disk, 1)
	moved := s.Between(keyOf(1), 1, 100)
	wantEqual(t, "the count of blocks", len(moved), 100)
	for _, h := range moved {
		_, err := s.Read(h)
		wantEqual(t, "whether it is passed", s.Passed(h), h.Seq%2 == 1)
		wantEqual(t, "whether it reads back", err == nil, h.Seq%2 == 0)
	}
	st.Must(t, s.Prune(2*store.DefaultWindow))
	wantEqual(t, "the producers with passed blocks", len(s.ProducersWithPassed()), 0)
}
