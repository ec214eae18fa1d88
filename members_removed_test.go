package larkcast

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

// firstTenLeft is how long ago the first ten keys left. The others have just done so, and only the first has blocks.
type firstTenLeft time.Duration

func (ago firstTenLeft) SinceLeft(key Key) time.Duration {
	if binary.BigEndian.Uint32(key[:]) < 10 {
		return time.Duration(ago)
	}
	return 0
}

func (firstTenLeft) Count(key Key) uint64 {
	if key == (Key{}) {
		return 1
	}
	return 0
}

func TestAFullListOfFormerProducersForgetsOnlyThoseRemovedLongAgo(t *testing.T) {
	t.Parallel()
	keys := make([]Key, maxFormer+10)
	for i := range keys {
		binary.BigEndian.PutUint32(keys[i][:], uint32(i))
	}
	const formerGrace = 2 * time.Hour
	trim := func(count int, after time.Duration) []Key {
		return trimFormer(slices.Clone(keys[:count]), firstTenLeft(after), formerGrace)
	}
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
