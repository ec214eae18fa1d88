package votes

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/core/env"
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

// add notes a vote, and reports whether it is new. It goes by the signature, since the vote of an unlisted voter has no ID.
func (d *dropped) add(now env.Time, vote *wire.Vote) bool {
	id := binary.BigEndian.Uint64(vote.Sig[:]) ^ vote.Time
	_, inYoung := d.young[id]
	_, inOld := d.old[id]
	if inYoung || inOld {
		return false
	}
	if d.young == nil || len(d.young) >= keptDrops || now-d.since > Window {
		*d = dropped{young: idSet{}, old: d.young, since: now}
	}
	d.young[id] = struct{}{}
	return true
}
