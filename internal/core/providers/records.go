package providers

import (
	"container/list"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// recordLasts outlasts one renewal that is lost.
	recordLasts = 25 * time.Minute
	// The most records in all, of one origin, of one service, and of one service from one origin.
	maxRecords, originRecords, serviceRecords, originServiceRecords = 8192, 128, 64, 4
)

// record is a node's word that it offers a service.
type record struct {
	service uint64
	key     ident.Key
	origin  overlay.Origin
	at      env.Time
}

// records is what this node keeps for others. The oldest give way, since the newest are the likeliest to be true.
type records struct {
	all       list.List                  // of record, oldest first
	byService map[uint64][]*list.Element // oldest first
	ofOrigin  map[overlay.Origin]int
}

// add reports whether the record's origin had room for it.
func (s *records) add(r record) bool {
	if s.byService == nil {
		s.byService, s.ofOrigin = map[uint64][]*list.Element{}, map[overlay.Origin]int{}
	}
	s.expire(r.at)
	others := s.byService[r.service]
	kin := slices.DeleteFunc(slices.Clone(others), func(e *list.Element) bool { return e.Value.(record).origin != r.origin })
	switch same := slices.IndexFunc(others, func(e *list.Element) bool { return e.Value.(record).key == r.key }); {
	case same >= 0:
		s.remove(others[same])
	case len(kin) >= originServiceRecords:
		s.remove(kin[0])
	case s.ofOrigin[r.origin] >= originRecords:
		return false
	case len(others) == serviceRecords:
		s.remove(surplus(others, r.origin))
	case s.all.Len() == maxRecords:
		s.remove(s.all.Front())
	}
	s.byService[r.service] = append(s.byService[r.service], s.all.PushBack(r))
	s.ofOrigin[r.origin]++
	return true
}

// surplus returns the oldest record of the origins that have the most, counting one more for a newcomer's.
func surplus(among []*list.Element, newcomer overlay.Origin) *list.Element {
	count := map[overlay.Origin]int{newcomer: 1}
	for _, e := range among {
		count[e.Value.(record).origin]++
	}
	return slices.MaxFunc(among, func(a, b *list.Element) int { return count[a.Value.(record).origin] - count[b.Value.(record).origin] })
}

func (s *records) withdraw(service uint64, key ident.Key) {
	others := s.byService[service]
	if i := slices.IndexFunc(others, func(e *list.Element) bool { return e.Value.(record).key == key }); i >= 0 {
		s.remove(others[i])
	}
}

// of returns the providers of a service.
func (s *records) of(service uint64, now env.Time) (keys []ident.Key) {
	s.expire(now)
	for _, e := range s.byService[service] {
		keys = append(keys, e.Value.(record).key)
	}
	return keys
}

func (s *records) expire(now env.Time) {
	for s.all.Len() > 0 && now-s.all.Front().Value.(record).at >= recordLasts {
		s.remove(s.all.Front())
	}
}

func (s *records) remove(e *list.Element) {
	r := s.all.Remove(e).(record)
	s.byService[r.service] = slices.DeleteFunc(s.byService[r.service], func(other *list.Element) bool { return other == e })
	if len(s.byService[r.service]) == 0 {
		delete(s.byService, r.service)
	}
	if s.ofOrigin[r.origin]--; s.ofOrigin[r.origin] == 0 {
		delete(s.ofOrigin, r.origin)
	}
}
