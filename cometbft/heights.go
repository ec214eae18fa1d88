package cometbft

import (
	"encoding/binary"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// heights keeps when the node had its last commit, on the wall clock. Writes are not synced.
// Earlier releases kept their whole timeline there, in records of the same form.
type heights struct{ db dbm.DB }

// arrival is when a node had the commit of a height.
type arrival struct {
	height int64
	at     time.Time
}

const (
	arrivalKey  = "commit"
	arrivalSize = 16
)

func (n *Node) openHeights(c *config.Config) (err error) {
	n.heights.db, err = n.openDatabase(&config.DBContext{ID: "larkcast_heights", Config: c})
	return err
}

// load returns the zero arrival if none is on record.
func (h heights) load() (arrival, error) {
	record, err := h.db.Get([]byte(arrivalKey))
	if len(record) != arrivalSize {
		return arrival{}, err
	}
	return arrival{int64(binary.BigEndian.Uint64(record)), time.Unix(0, int64(binary.BigEndian.Uint64(record[8:])))}, nil
}

func (h heights) save(a arrival) error {
	return h.db.Set([]byte(arrivalKey), binary.BigEndian.AppendUint64(encodeHeight(a.height), uint64(a.at.UnixNano())))
}
