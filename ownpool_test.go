package larkcast_test

import (
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABlockIsRebuiltFromAddedLentAndGossipedTransactions(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, all, lent := homeLinks(nodetest.New(t, 4)), mempool{}, mempool{}
		producer, m := net.Members[0], net.Members[1]
		m.Config.Pool, m.Config.PoolSize = lent, 8<<20
		drafts := []larkcast.Draft{all.draft(), all.draft(), all.draft(), all.draft()}
		var added []larkcast.Transaction
		var posted [][]byte
		for id, tx := range all {
			switch id[0] % 4 {
			case 0:
				lent[id] = tx
			case 1:
				posted = append(posted, tx)
			case 2:
				added = append(added, larkcast.Transaction{Data: tx})
			default:
				lent[id], added = tx, append(added, larkcast.Transaction{ID: id, Data: tx})
			}
		}
		net.StartAll()
		_, err := m.Subscribe("txs", larkcast.TopicConfig{})
		must(t, err)
		must(t, m.AddToPool(added...))
		must(t, producer.Post(nodetest.Context(t), "txs", posted...))
		nodetest.Until(t, "the pool has them", func() bool {
			status, err := m.Status()
			return err == nil && status.Pool.Transactions == len(added)+len(posted)
		})
		blocks := follow(t, m, "")
		for i, d := range drafts {
			before := counterOf(t, m, "known_bytes")
			_, err := producer.PublishDraft(nodetest.Context(t), d)
			must(t, err)
			expect(t, blocks, uint64(i+1), d.Body)
			if known := counterOf(t, m, "known_bytes") - before; known < 340_000 {
				t.Errorf("the node knew %d of the 360,000 public bytes of block %d", known, i+1)
			}
		}
	})
}

func TestAPoolRefusesABadBatchWhole(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, good := nodetest.New(t, 1).Members[0], larkcast.Transaction{Data: []byte("good")}
		m.Config.PoolSize = 64
		_, err := m.TryStart()
		wantError(t, err, larkcast.ErrInvalid)
		m.Config.PoolSize = larkcast.MinPoolSize
		m.Start()
		wantError(t, m.AddToPool(good, larkcast.Transaction{}), larkcast.ErrInvalid)
		wantError(t, m.AddToPool(good, larkcast.Transaction{Data: make([]byte, larkcast.MinPoolSize)}), larkcast.ErrTooLarge)
		if status, _ := m.Status(); status.Pool != (larkcast.PoolStatus{Limit: larkcast.MinPoolSize}) {
			t.Errorf("%+v", status.Pool)
		}
		must(t, m.Close())
		wantError(t, m.AddToPool(good), larkcast.ErrClosed)
	})
}
