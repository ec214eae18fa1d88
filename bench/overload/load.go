package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const (
	// maxCalls are open to one node at a time, which is under its limit on connections. Further blocks count as unsent.
	maxCalls = 1000
	// spread is how many places in the pool a body can begin at.
	spread = 8 << 20
	// A body of askFirst bytes or more is sent only once the node has agreed, as curl does.
	askFirst  = 1 << 20
	votesEach = 20 * time.Millisecond
)

func largest() int { return min(*size+*size/3, 32<<20) }

type outcome int

const (
	open outcome = iota
	confirmed
	pending
	refused // with 429 and Retry-After
	unsent
	outcomes
)

// offer is one block. Its body is its index and then its own part of one pool of random bytes.
type offer struct {
	size              int
	due, answered     time.Time
	outcome           outcome
	want, delivered   larkcast.BlockID
	nodes             uint64    // a bit for each that has delivered it
	first, everywhere time.Time // when one node had delivered it, and all had
}

// load is what was offered to a network, and what came of it.
type load struct {
	nodes   []*node
	keys    []larkcast.Key
	pool    []byte
	counted time.Time // from when

	mu          sync.Mutex
	offers      []*offer
	last        []map[larkcast.Key]uint64 // each node's latest delivery
	votes       []uint64                  // for each, a bit for each node that has it; all are set if it was refused
	votesBusy   int
	slowestVote time.Duration
	wrong       error // the first
}

func newLoad(nodes []*node, counted time.Time) *load {
	l := &load{nodes: nodes, counted: counted, pool: make([]byte, largest()+spread)}
	crand.Read(l.pool)
	for i := range *producers {
		l.keys = append(l.keys, publicKey(i))
	}
	for range nodes {
		l.last = append(l.last, map[larkcast.Key]uint64{})
	}
	return l
}

func (l *load) all() uint64 { return 1<<len(l.nodes) - 1 }

// complain needs the lock.
func (l *load) complain(format string, args ...any) {
	if l.wrong == nil {
		l.wrong = fmt.Errorf(format, args...)
	}
}

// follow opens each node's streams. If one ends early, what it should have brought is missed.
func (l *load) follow(ctx context.Context) {
	var opened sync.WaitGroup
	for i, n := range l.nodes {
		opened.Add(1)
		go func() {
			_ = n.Resume(ctx, httpapi.Place{}, func(e httpapi.Event) error { return l.noteBlock(i, e) })
		}()
		go func() {
			_ = n.Votes(ctx, client.VoteQuery{}, opened.Done, func(v larkcast.Vote) { l.noteVote(i, v) }, nil)
		}()
	}
	opened.Wait()
}

func (l *load) noteBlock(node int, e httpapi.Event) error {
	if e.Kind == "start" {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	index, err := strconv.Atoi(e.Block.Label)
	if e.Kind != larkcast.EventBlock || err != nil {
		l.complain("node %d has the event %+v", node, e)
		return nil
	}
	o, id := l.offers[index], e.Block.BlockID
	if id.Seq != l.last[node][id.Producer]+1 || o.nodes>>node&1 == 1 || o.nodes != 0 && o.delivered != id {
		l.complain("node %d has delivered %v out of order, twice or unlike another", node, id)
	}
	l.last[node][id.Producer], o.delivered = id.Seq, id
	if o.nodes == 0 {
		o.first = time.Now()
	}
	if o.nodes |= 1 << node; o.nodes == l.all() {
		o.everywhere = time.Now()
	}
	return nil
}

// drawKeys returns a source of keys, of which a few are far busier than the rest, each with the index of its node.
func (l *load) drawKeys() func() (key larkcast.Key, node int) {
	busiest := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 10, uint64(*producers-1))
	return func() (larkcast.Key, int) {
		i := int(busiest.Uint64())
		return l.keys[i], i % len(l.nodes)
	}
}

// newOffer needs the lock.
func (l *load) newOffer(due time.Time) (o *offer, index int) {
	o = &offer{due: due, size: largest() - rand.IntN(2*(largest()-*size)+1)}
	l.offers = append(l.offers, o)
	return o, len(l.offers) - 1
}

// offerBlocks returns once the last call has.
func (l *load) offerBlocks(ctx context.Context, rate float64, until time.Time) {
	var calls sync.WaitGroup
	draw, slots := l.drawKeys(), make([]chan struct{}, len(l.nodes))
	for i := range slots {
		slots[i] = make(chan struct{}, maxCalls)
	}
	for due := time.Now(); due.Before(until); due = due.Add(time.Duration((0.5 + rand.Float64()) / rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		key, node := draw()
		l.mu.Lock()
		o, index := l.newOffer(due)
		select {
		case slots[node] <- struct{}{}:
			calls.Go(func() { l.publish(ctx, l.nodes[node], key, index, o); <-slots[node] })
		default:
			o.outcome = unsent
		}
		l.mu.Unlock()
	}
	calls.Wait()
}

// callInTurn has each of some callers publish its next block once the last is answered.
func (l *load) callInTurn(ctx context.Context, callers int, until time.Time) {
	var calls sync.WaitGroup
	for range callers {
		calls.Go(func() {
			for draw := l.drawKeys(); time.Now().Before(until); {
				key, node := draw()
				l.mu.Lock()
				o, index := l.newOffer(time.Now())
				l.mu.Unlock()
				if l.publish(ctx, l.nodes[node], key, index, o) == refused {
					time.Sleep(time.Second) // the least Retry-After
				}
			}
		})
	}
	calls.Wait()
}

func (l *load) body(index, size int) io.Reader {
	const prime = 104_729
	return io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint64(nil, uint64(index))), bytes.NewReader(l.pool[index*prime%spread:][:size-8]))
}

func (l *load) publish(ctx context.Context, n *node, key larkcast.Key, index int, o *offer) outcome {
	result, id, err := l.post(ctx, n, key, index, o.size)
	answered := time.Now()
	if result != refused {
		sum := sha256.New()
		_, _ = io.Copy(sum, l.body(index, o.size))
		id.Hash = larkcast.Hash(sum.Sum(nil))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if o.outcome, o.want, o.answered = result, id, answered; err != nil {
		l.complain("block %d: %w", index, err)
	}
	return result
}

func (l *load) post(ctx context.Context, n *node, key larkcast.Key, index, size int) (outcome, larkcast.BlockID, error) {
	var id larkcast.BlockID
	url := fmt.Sprintf("http://node/v1/blocks?producer=%s&label=%d&request=%[2]d", key, index)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, l.body(index, size))
	if err != nil {
		return refused, id, err
	}
	if request.ContentLength = int64(size); size >= askFirst {
		request.Header.Set("Expect", "100-continue")
	}
	answer, err := n.http.Do(request)
	if err != nil {
		return refused, id, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	switch {
	case answer.StatusCode == http.StatusTooManyRequests && answer.Header.Get("Retry-After") != "":
		return refused, id, nil
	case answer.StatusCode == http.StatusOK:
		err = errors.Join(err, json.Unmarshal(text, &id))
		return confirmed, id, err
	case answer.StatusCode == http.StatusGatewayTimeout:
		err = errors.Join(err, json.Unmarshal(text, &id))
		return pending, id, err
	}
	return refused, id, fmt.Errorf("%s: %s", answer.Status, bytes.TrimSpace(text))
}

// cast has the last node vote. Each vote is its index and its time.
func (l *load) cast(ctx context.Context, until time.Time) {
	for due := time.Now(); due.Before(until) && *voteRate > 0; due = due.Add(votesEach) {
		time.Sleep(time.Until(due))
		votes := make([][]byte, max(1, *voteRate/int(time.Second/votesEach)))
		l.mu.Lock()
		for i := range votes {
			votes[i] = make([]byte, 128)
			binary.BigEndian.PutUint64(votes[i], uint64(len(l.votes)))
			binary.BigEndian.PutUint64(votes[i][8:], uint64(time.Now().UnixNano()))
			l.votes = append(l.votes, 0)
		}
		l.mu.Unlock()
		result, _ := l.nodes[len(l.nodes)-1].Cast(ctx, larkcast.Ballot{Votes: votes}) // the rest count as refused
		l.mu.Lock()
		for i := len(l.votes) - len(votes) + result.Accepted; i < len(l.votes); i++ {
			l.votes[i], l.votesBusy = l.all(), l.votesBusy+1
		}
		l.mu.Unlock()
	}
}

func (l *load) noteVote(node int, v larkcast.Vote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.votes[binary.BigEndian.Uint64(v.Data)] |= 1 << node
	if cast := time.Unix(0, int64(binary.BigEndian.Uint64(v.Data[8:]))); cast.After(l.counted) {
		l.slowestVote = max(l.slowestVote, time.Since(cast))
	}
}

// missing returns how many accepted blocks and votes some node has yet to deliver, and checks the others.
func (l *load) missing() (blocks, votes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for index, o := range l.offers {
		switch accepted := o.outcome == confirmed || o.outcome == pending; {
		case accepted && o.nodes != l.all():
			blocks++
		case accepted && o.delivered != o.want:
			l.complain("block %d was published as %v, and delivered as %v", index, o.want, o.delivered)
		case !accepted && o.nodes != 0:
			l.complain("block %d was refused, and delivered", index)
		}
	}
	for _, nodes := range l.votes {
		if nodes != l.all() {
			votes++
		}
	}
	return blocks, votes
}
