package providers

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func keyOf(i int) ident.Key { return ident.Key{1, byte(i), byte(i >> 8)} }

func TestOneOriginDisplacesNoOthersRecord(t *testing.T) {
	var s records
	honest := record{service: 7, key: ident.Key{2}, origin: 1}
	s.add(honest)
	for i := range 20_000 {
		s.add(record{service: 7, key: keyOf(i), origin: 2})
		s.add(record{service: uint64(i), key: keyOf(i), origin: 2})
	}
	if keys := s.of(7, 0); !slices.Contains(keys, honest.key) || len(keys) != 1+originServiceRecords || s.all.Len() != 1+originRecords {
		t.Errorf("%d records are kept, %d of them for the service", s.all.Len(), len(keys))
	}
}

func TestRecordsAreBoundedAndExpireUnlessRenewed(t *testing.T) {
	var s records
	for i := range 20_000 {
		s.add(record{service: uint64(i % 2 * i), key: keyOf(i), origin: overlay.Origin(i)})
	}
	if s.all.Len() != maxRecords || len(s.of(0, 0)) != serviceRecords {
		t.Errorf("%d records are kept, %d of them for one service", s.all.Len(), len(s.of(0, 0)))
	}
	s.add(record{key: keyOf(19_998), origin: 19_998, at: time.Minute})
	if keys := s.of(0, recordLasts); len(keys) != 1 || len(s.byService) != 1 || len(s.ofOrigin) != 1 {
		t.Errorf("%d providers, %d services and %d origins are left, want one of each", len(keys), len(s.byService), len(s.ofOrigin))
	}
}

func TestTheOriginWithTheMostRecordsOfAServiceGivesWay(t *testing.T) {
	var s records
	honest := record{service: 7, key: ident.Key{2}, origin: 1000}
	s.add(honest)
	for i := range 2000 {
		s.add(record{service: 7, key: keyOf(i), origin: overlay.Origin(i % (serviceRecords - 1))})
	}
	if !slices.Contains(s.of(7, 0), honest.key) {
		t.Error("an origin's only record was displaced")
	}
}
