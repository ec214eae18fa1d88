package larkcast

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func TestAFullListOfFormerProducersForgetsOnlyThoseRemovedLongAgo(t *testing.T) {
	t.Parallel()
	keys := make([]Key, maxFormer+10)
	for i := range keys {
		binary.BigEndian.PutUint32(keys[i][:], uint32(i))
	}
	const formerGrace = 2 * time.Hour
	var r removals
	began := time.Now()
	trim := func(count int, after time.Duration) []Key {
		return r.trim(slices.Clone(keys[:count]), began.Add(after), formerGrace, func(key Key) bool { return key == keys[0] })
	}
	trim(10, 0)
	if kept := trim(MaxMembers+5, time.Hour); len(kept) != MaxMembers+5 {
		t.Fatalf("%d are kept, though all may still have blocks elsewhere", len(kept))
	}
	if kept := trim(MaxMembers+5, formerGrace); len(kept) != MaxMembers || kept[0] != keys[0] || kept[1] != keys[6] {
		t.Fatalf("after the first ten's grace %d are kept, from %v", len(kept), kept[:2])
	}
	if kept := trim(len(keys), formerGrace); len(kept) != maxFormer {
		t.Fatalf("%d are kept", len(kept))
	}
}
