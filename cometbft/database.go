package cometbft

import (
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// database can be closed twice. CometBFT closes some of its databases when it stops, and none if it cannot be built.
// Nor does it wait for its indexer, and goleveldb's Close can hang if it meets the write of a large batch.
type database struct {
	dbm.DB
	writing   sync.RWMutex
	closeOnce func() error
}

func wrapDatabase(db dbm.DB) *database { return &database{DB: db, closeOnce: sync.OnceValue(db.Close)} }

func (n *Node) openDatabase(c *config.DBContext) (dbm.DB, error) {
	db, err := config.DefaultDBProvider(c)
	if err != nil {
		return nil, err
	}
	db = wrapDatabase(db)
	n.databases = append(n.databases, db)
	return db, nil
}

func (d *database) Close() error {
	d.writing.Lock()
	defer d.writing.Unlock()
	return d.closeOnce()
}

func (d *database) NewBatch() dbm.Batch { return batch{d.DB.NewBatch(), d} }

type batch struct {
	dbm.Batch
	db *database
}

func (b batch) Write() error     { return b.db.write(b.Batch.Write) }
func (b batch) WriteSync() error { return b.db.write(b.Batch.WriteSync) }

func (d *database) write(batch func() error) error {
	d.writing.RLock()
	defer d.writing.RUnlock()
	return batch()
}
