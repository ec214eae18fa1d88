package votes

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keptDrops bounds each generation of dropped votes to about 1 MB. Fewer count some copies in a flood.
const keptDrops = 48 << 10

// dropped remembers the votes whose drop has been counted, so that their copies are not counted too. A vote is
// sent for a Window, and is remembered for at least as long while there is room. The zero value is empty.
type dropped struct {
	young, old idSet
	since      env.Time // when young was begun
}

// dropID names a vote by its signature, time and voter, since the vote of an unlisted voter has no ID.
func dropID(vote *wire.Vote) uint64 {
	return binary.BigEndian.Uint64(vote.Sig[:]) ^ vote.Time ^ uint64(tagOf(&vote.Voter))<<32
}

func (d *dropped) has(vote *wire.Vote) bool {
	id := dropID(vote)
	_, inYoung := d.young[id]
	_, inOld := d.old[id]
	return inYoung || inOld
}

// add notes a vote, and reports whether it is new.
func (d *dropped) add(now env.Time, vote *wire.Vote) bool {
	if d.has(vote) {
		return false
	}
	if d.young == nil || len(d.young) >= keptDrops || now-d.since > Window {
		*d = dropped{young: idSet{}, old: d.young, since: now}
	}
	d.young[dropID(vote)] = struct{}{}
	return true
}
