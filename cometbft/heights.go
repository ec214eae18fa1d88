package cometbft

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// heights keeps the timeline across restarts, on the wall clock. Writes are not synced: a lost one only lowers a stamp.
type heights struct {
	db    dbm.DB
	saved int64
}

const milestoneSize = 16

func (n *Node) openHeights(c *config.Config) (err error) {
	if n.heights.db, err = n.openDatabase(&config.DBContext{ID: "larkcast_heights", Config: c}); err != nil {
		return err
	}
	past, err := n.heights.load()
	n.chain.mu.Lock()
	defer n.chain.mu.Unlock()
	n.chain.past, n.heights.saved = past, past.top()
	return err
}

func (h *heights) load() (past timeline, _ error) {
	records, err := h.db.Iterator(nil, nil)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	for ; records.Valid(); records.Next() {
		if record := records.Value(); len(record) == milestoneSize {
			age := now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(record[8:]))))
			past = append(past, milestone{int64(binary.BigEndian.Uint64(record)), now.Sub(clockStart) - max(0, age)})
		}
	}
	slices.SortFunc(past, func(a, b milestone) int { return cmp.Compare(a.height, b.height) })
	for i := 1; i < len(past); i++ { // the wall clock may have been set back
		past[i].clock = max(past[i].clock, past[i-1].clock)
	}
	return past, errors.Join(records.Error(), records.Close())
}

// save writes the milestones that are new. Heights take turns at a fixed number of records.
func (h *heights) save(past timeline) error {
	now := time.Now()
	for _, m := range slices.Backward(past) {
		if m.height <= h.saved {
			break
		}
		record := binary.BigEndian.AppendUint64(encodeHeight(m.height), uint64(now.Add(m.clock-now.Sub(clockStart)).UnixNano()))
		if err := h.db.Set(encodeHeight(m.height%maxTimeline), record); err != nil {
			return err
		}
	}
	h.saved = past.top()
	return nil
}

// timeline returns the milestones so far, which never change.
func (c *chain) timeline() timeline {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.past
}
