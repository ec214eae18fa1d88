// Package txpool is a node's own pool of transactions, from which it rebuilds blocks.
//
// It is a cache, bounded in bytes. A transaction that a block has used is seldom wanted again, so those go first, and then the oldest.
package txpool

import (
	"bytes"
	"container/list"
	"iter"
	"sync"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// Overhead is what each transaction counts for beyond its bytes.
	Overhead = 300
	// maxUsed is how much is kept of what blocks have used, for one that is proposed again. More would slow down each reading of the IDs.
	maxUsed = 16 << 20
)

// Pool is safe for concurrent use.
type Pool struct {
	limit int64

	mu            sync.Mutex
	byID          map[ident.Hash]*entry
	waiting, used queue
	added         uint64
	dropped       uint64
}

type entry struct {
	id    ident.Hash
	data  []byte
	queue *queue
	place *list.Element
}

// queue has its oldest entry at the front.
type queue struct {
	entries list.List
	bytes   int64
}

func (e *entry) size() int64 { return int64(len(e.data)) + Overhead }

func (e *entry) join(q *queue) {
	e.queue, e.place = q, q.entries.PushBack(e)
	q.bytes += e.size()
}

func (e *entry) leave() {
	e.queue.entries.Remove(e.place)
	e.queue.bytes -= e.size()
}

// New returns a pool of at most limit bytes.
func New(limit int64) *Pool { return &Pool{limit: limit, byID: map[ident.Hash]*entry{}} }

// Put keeps a copy of a transaction as the newest, in place of any with that ID.
func (p *Pool) Put(id ident.Hash, data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := p.byID[id]; old != nil {
		old.leave()
	}
	p.add(id, data)
}

// PutIfAbsent is Put for bytes from strangers, who must not replace what the application has given.
func (p *Pool) PutIfAbsent(id ident.Hash, data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byID[id] == nil {
		p.add(id, data)
	}
}

func (p *Pool) add(id ident.Hash, data []byte) {
	e := &entry{id: id, data: bytes.Clone(data)}
	p.byID[id] = e
	p.added++
	for e.join(&p.waiting); p.waiting.bytes+p.used.bytes > p.limit; {
		if p.used.bytes > 0 {
			p.evict(&p.used)
		} else {
			p.evict(&p.waiting)
			p.dropped++
		}
	}
}

func (p *Pool) evict(q *queue) {
	oldest, _ := q.entries.Front().Value.(*entry)
	oldest.leave()
	delete(p.byID, oldest.id)
}

// IDs yields every ID, with the pool locked.
func (p *Pool) IDs() iter.Seq[ident.Hash] {
	return func(yield func(ident.Hash) bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		for id := range p.byID {
			if !yield(id) {
				return
			}
		}
	}
}

// Get returns a transaction, which then counts as used, or nil.
func (p *Pool) Get(id ident.Hash) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.byID[id]
	if e == nil {
		return nil
	}
	e.leave()
	for e.join(&p.used); p.used.bytes > maxUsed; {
		p.evict(&p.used)
	}
	return e.data
}

// Status is as larkcast.PoolStatus.
type Status struct {
	Transactions   int
	Bytes, Limit   int64
	Added, Dropped uint64
}

// Status returns the pool's counts.
func (p *Pool) Status() Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Status{len(p.byID), p.waiting.bytes + p.used.bytes, p.limit, p.added, p.dropped}
}
