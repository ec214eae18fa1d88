package larkcast

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/datadir"
)

// maxFormer bounds the former producers even if all were removed lately.
const maxFormer = 3 * MaxMembers

// formerKeys is what the store knows of the keys that have left.
type formerKeys interface {
	SinceLeft(Key) time.Duration
	Count(Key) uint64
}

// trimFormer returns the former producers to keep, in their order. Beyond MaxMembers it forgets those that left
// longest ago, but none that has blocks here, and none within its grace unless there are over maxFormer.
func trimFormer(former []Key, known formerKeys, grace time.Duration) []Key {
	if len(former) <= MaxMembers {
		return former
	}
	since, oldestFirst := make([]time.Duration, len(former)), make([]int, 0, len(former)) // places in former
	for i, key := range former {
		if since[i] = known.SinceLeft(key); known.Count(key) == 0 {
			oldestFirst = append(oldestFirst, i)
		}
	}
	slices.SortFunc(oldestFirst, func(a, b int) int { return cmp.Or(cmp.Compare(since[b], since[a]), a-b) })
	forgotten, left := make([]bool, len(former)), len(former)
	for _, i := range oldestFirst {
		if left <= MaxMembers || left <= maxFormer && since[i] < grace {
			break
		}
		forgotten[i], left = true, left-1
	}
	kept := former[:0]
	for i, key := range former {
		if !forgotten[i] {
			kept = append(kept, key)
		}
	}
	return kept
}

// saveDropped adds to the keys that no list names those producers that have left the lists since the last change or the
// last run, and some others. It saves any change.
func (n *Node) saveDropped(others []Key) error {
	m := &n.members
	last, left := m.listed, m.over(m.file).Unlisted(slices.Concat(m.listed.Producers, n.network.Producers, others)) // n.network changes only under the mutex
	m.listed = datadir.Listed{Network: last.Network, Dropped: map[Key]int64{}}
	if m.set == nil {
		m.listed.Producers = m.file.Producers
	}
	all := slices.SortedFunc(slices.Values(slices.AppendSeq(slices.Clone(left), maps.Keys(last.Dropped))), Key.Compare)
	for _, key := range trimFormer(slices.Compact(all), n.store, m.file.LongestHistory()) {
		m.listed.Dropped[key] = cmp.Or(last.Dropped[key], time.Now().Unix())
	}
	if slices.Equal(last.Producers, m.listed.Producers) && maps.Equal(last.Dropped, m.listed.Dropped) {
		return nil
	}
	return datadir.SaveListed(n.config.DataDir, m.listed)
}
