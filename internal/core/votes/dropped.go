package votes

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keptDrops bounds each generation of dropped votes to about 1 MB. Fewer count some copies in a flood.
const keptDrops = 48 << 10

// dropRecord says what was done about a vote's first drop.
type dropRecord uint8

const (
	notDropped dropRecord = iota
	// droppedUntimely: it is counted, and its time is one for which no count of arrivals is kept.
	droppedUntimely
	// droppedCounted: it is counted, and is among the votes that came.
	droppedCounted
	// droppedUnlisted: it is among the votes that came, and is counted when its slot closes.
	droppedUnlisted
)

// dropped remembers the votes that were dropped, so that their copies are not counted too. A vote is
// remembered for as long as it can be delivered, while there is room. The zero value is empty.
type dropped struct {
	young, old map[uint64]dropRecord
	since      env.Time // when young was begun
}

// dropID names a vote by its signature, time and voter, since the vote of an unlisted voter has no ID.
func dropID(vote *wire.Vote) uint64 {
	return binary.BigEndian.Uint64(vote.Sig[:]) ^ vote.Time ^ uint64(tagOf(&vote.Voter))<<32
}

func (d *dropped) find(vote *wire.Vote) dropRecord {
	id := dropID(vote)
	return max(d.young[id], d.old[id])
}

// add notes a vote that find does not know.
func (d *dropped) add(now env.Time, vote *wire.Vote, record dropRecord) {
	if d.young == nil || len(d.young) >= keptDrops || now-d.since > retention {
		*d = dropped{young: map[uint64]dropRecord{}, old: d.young, since: now}
	}
	d.young[dropID(vote)] = record
}
