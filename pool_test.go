package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

type mempool map[larkcast.Hash][]byte

func (p mempool) IDs() iter.Seq[larkcast.Hash] { return maps.Keys(p) }
func (p mempool) Get(id larkcast.Hash) []byte  { return p[id] }

// draft returns a block of 1,000 transactions, and puts nine in ten of them in the pool.
func (p mempool) draft() larkcast.Draft {
	d := larkcast.Draft{Body: nodetest.Random(400_000)}
	for at := 0; at < len(d.Body); at += 400 {
		if tx := d.Body[at:][:400]; at%4000 != 0 {
			id := sha256.Sum256(tx)
			p[id], d.Known = tx, append(d.Known, larkcast.Span{Offset: at, Length: len(tx), ID: id})
		}
	}
	return d
}

type poisonedPool struct{ mempool }

func (p poisonedPool) Get(id larkcast.Hash) []byte { return make([]byte, len(p.mempool[id])) }

type hangingPool struct {
	mempool
	until <-chan struct{}
}

func (p hangingPool) Get(larkcast.Hash) []byte {
	<-p.until
	return nil
}

func counterOf(t *testing.T, m *nodetest.Member, name string) uint64 {
	t.Helper()
	status, err := m.Status()
	must(t, err)
	return status.Events[name] + status.Drops[strings.TrimPrefix(name, "drop_")]
}

// homeLinks makes a block take tens of milliseconds. On faster links it can arrive in the instant in which
// its head start is looked up, and then the order of goroutines decides which is used.
func homeLinks(net *nodetest.Net) *nodetest.Net {
	for _, m := range net.Members {
		m.Config.UpMbit, m.Config.DownMbit = 100, 100
	}
	return net
}

func TestEveryNodeGetsBlocksWithKnownTransactionsWhateverItsPool(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, pool := homeLinks(nodetest.New(t, 5)), mempool{}
		var drafts []larkcast.Draft
		for range 7 {
			drafts = append(drafts, pool.draft())
		}
		warm, poisoned, hanging := net.Members[1], net.Members[2], net.Members[3]
		warm.Config.Pool, poisoned.Config.Pool, hanging.Config.Pool = pool, poisonedPool{pool}, hangingPool{pool, t.Context().Done()}
		var streams []*larkcast.BlockStream
		for _, m := range net.StartAll() {
			streams = append(streams, follow(t, m, ""))
		}
		for i, d := range drafts {
			d.Body = append(nodetest.Random(400), d.Body[400:]...) // no pool has the first transaction
			_, err := net.Members[0].PublishDraft(nodetest.Context(t), d)
			must(t, err)
			for _, blocks := range streams {
				expect(t, blocks, uint64(i+1), d.Body)
			}
		}
		for name, m := range map[string]*nodetest.Member{"blocks_with_head_start": warm, "drop_wrong_known_bytes": poisoned, "drop_list_pool_busy": hanging} {
			if counterOf(t, m, name) == 0 {
				t.Errorf("%s is zero", name)
			}
			if n := counterOf(t, m, "drop_bad_encoding") + counterOf(t, m, "drop_forged_shred"); n > 0 {
				t.Errorf("the node with %s has blamed others %d times", name, n)
			}
		}
		must(t, hanging.Close())
	})
}

// headersOnly is a signer that signs nothing else.
type headersOnly struct{ crypto.Signer }

func (s headersOnly) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if !bytes.HasPrefix(message, []byte("larkcast block")) {
		return nil, errors.New("not a header")
	}
	return s.Signer.Sign(random, message, opts)
}

// listFirst has a header wait for the signature of its list, which would else have only 100 ms more.
type listFirst struct {
	crypto.Signer
	listed context.Context
	done   func()
}

func (s listFirst) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if bytes.HasPrefix(message, []byte("larkcast block")) {
		<-s.listed.Done()
	}
	defer s.done()
	return s.Signer.Sign(random, message, opts)
}

func TestAGuardSignsAListAndASignerThatWillNotStillPublishes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		listed, done := context.WithCancel(t.Context())
		guard, err := larkcast.CreateGuard(filepath.Join(t.TempDir(), "guard"), listFirst{ed25519.NewKeyFromSeed(nodetest.Random(32)), listed, done})
		must(t, err)
		m := net.Members[0]
		m.Config.SignHints = true
		m.Config.Signers = []crypto.Signer{guard, headersOnly{ed25519.NewKeyFromSeed(nodetest.Random(32))}}
		var keys []larkcast.Key
		for _, s := range m.Config.Signers {
			keys = append(keys, larkcast.Key(s.Public().(ed25519.PublicKey)))
		}
		net.Network.Producers = slices.SortedFunc(slices.Values(keys), ident.Key.Compare)
		net.Write()
		net.StartAll()
		for _, key := range keys {
			d := mempool{}.draft()
			d.Producer = key
			_, err := m.PublishDraft(nodetest.Context(t), d)
			must(t, err)
		}
		if listed, unsigned := counterOf(t, m, "lists_published"), counterOf(t, m, "drop_list_unsigned"); listed != 1 || unsigned != 1 {
			t.Errorf("%d lists were published, and %d left out", listed, unsigned)
		}
		if counterOf(t, net.Members[1], "drop_bad_outline") > 0 {
			t.Error("an outline's signature was false")
		}
	})
}

func TestSpansOutsideTheBodyAreRefused(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		_, err := m.PublishDraft(t.Context(), larkcast.Draft{Body: []byte("block"), Known: []larkcast.Span{{Offset: 3, Length: 3}}})
		wantError(t, err, larkcast.ErrInvalid)
	})
}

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
