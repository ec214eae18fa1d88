package larkcast

import (
	"slices"
	"time"
)

const (
	// formerGrace is how long after its removal a producer's blocks may still be somewhere in the network.
	formerGrace = 2 * time.Hour
	// maxFormer bounds the former producers even if all were removed lately.
	maxFormer = 3 * MaxMembers
)

// removals is when each former producer was first seen to be one in this run. A restart so only lengthens its grace.
type removals map[Key]time.Time

// trim returns the former producers to keep, in their order. Beyond MaxMembers it forgets those that were
// removed longest ago, but none that has blocks here, and none within its grace unless there are over maxFormer.
func (r *removals) trim(former []Key, now time.Time, hasBlocks func(Key) bool) []Key {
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
		if len(since) <= MaxMembers || len(since) <= maxFormer && now.Sub(since[key]) < formerGrace {
			break
		}
		delete(since, key)
	}
	return slices.DeleteFunc(former, func(key Key) bool {
		_, kept := since[key]
		return !kept
	})
}
