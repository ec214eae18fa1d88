package larkcast

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// maxFormer bounds the former producers even if all were removed lately.
const maxFormer = 3 * MaxMembers

// removals is when each former producer was first seen to be one in this run. A restart so only lengthens its grace.
type removals map[Key]time.Time

// trim returns the former producers to keep, in their order. Beyond MaxMembers it forgets those that were
// removed longest ago, but none that has blocks here, and none within its grace unless there are over maxFormer.
func (r *removals) trim(former []Key, now time.Time, grace time.Duration, hasBlocks func(Key) bool) []Key {
	since := make(removals, len(former))
	for _, key := range former {
		at, known := (*r)[key]
		if !known {
			at = now
		}
		since[key] = at
	}
	*r = since
	if len(former) <= MaxMembers {
		return former
	}
	oldestFirst := slices.DeleteFunc(slices.Clone(former), hasBlocks)
	slices.SortStableFunc(oldestFirst, func(a, b Key) int { return since[a].Compare(since[b]) })
	for _, key := range oldestFirst {
		if len(since) <= MaxMembers || len(since) <= maxFormer && now.Sub(since[key]) < grace {
			break
		}
		delete(since, key)
	}
	return slices.DeleteFunc(former, func(key Key) bool {
		_, kept := since[key]
		return !kept
	})
}

// recent returns the removals of the keys whose blocks may still be somewhere.
func (m *membership) recent(removed map[Key]int64, now time.Time) map[Key]int64 {
	recent := map[Key]int64{}
	for key, at := range removed {
		if now.Sub(time.Unix(at, 0)) < m.file.LongestHistory() {
			recent[key] = at
		}
	}
	return recent
}

// relist notes which producers have left the lists since the old ones, or since the last run, and saves any change.
func (m *membership) relist(dataDir string, old *network.Network, known map[Key]int64, now time.Time) error {
	last := m.listed
	m.listed = datadir.Listed{Network: last.Network, Removed: map[Key]int64{}}
	maps.Copy(m.listed.Removed, last.Removed)
	for key, at := range known {
		m.listed.Removed[key] = max(at, m.listed.Removed[key])
	}
	if m.set == nil {
		m.listed.Producers = m.file.Producers
	}
	for _, key := range m.over(m.file).Unlisted(slices.Concat(last.Producers, old.Producers)) {
		m.listed.Removed[key] = now.Unix()
	}
	if len(m.listed.Removed) > MaxMembers {
		m.listed.Removed = m.recent(m.listed.Removed, now)
	}
	if slices.Equal(last.Producers, m.listed.Producers) && maps.Equal(last.Removed, m.listed.Removed) {
		return nil
	}
	return datadir.SaveListed(dataDir, m.listed)
}

// removedAfter returns the recent removals by the application, once the producers have changed.
func (m *membership) removedAfter(old, next *network.Network, now time.Time) map[Key]int64 {
	removed := map[Key]int64{}
	if m.set != nil {
		removed = m.recent(m.set.Removed, now)
	}
	for _, key := range old.Producers {
		if !next.IsProducer(key) {
			removed[key] = now.Unix()
		}
	}
	return removed
}
