package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// style is a way to publish.
type style string

const (
	numbered    style = "numbered" // with the number after the node's head, and retried on the key's other node
	hasty       style = "hasty"    // with that number and wait=0, and never retried
	withID      style = "with an ID"
	bare        style = "bare" // with neither, and retried as it is
	replacement style = "replacement"
)

// publisher is one client of a key.
type publisher struct {
	w      *world
	key    int
	rng    *rand.Rand
	active *atomic.Int64 // counts the key's failovers, and so picks its primary
	last   []byte        // the last body that was confirmed

	headStart bool // its blocks are large, and have spans or are streamed
	wide      bool // its blocks have over half of maxBlockBytes
}

const maxBlockBytes = 32 << 20

// timeFor is how much longer a client waits for a large body.
func timeFor(size int) time.Duration { return time.Duration(size>>22) * time.Second }

// publishWide sends a wide block of any key about every 8 s.
func (w *world) publishWide(ctx context.Context, rng *rand.Rand) {
	for pause(ctx, upTo(rng, 16*time.Second)) {
		p := publisher{w: w, key: rng.IntN(keyCount), rng: rng, wide: true}
		p.work(pick(rng, numbered, withID), pick(rng, publishers[p.key]...))
	}
}

func (p *publisher) run(ctx context.Context, gap time.Duration) {
	nodes := publishers[p.key]
	for pause(ctx, upTo(p.rng, gap)) {
		turn := p.active.Load()
		at := nodes[int(turn)%len(nodes)]
		if p.rng.IntN(20) == 0 {
			at = pick(p.rng, nodes...)
		}
		s := pick(p.rng, numbered, numbered, hasty, withID, withID, bare)
		if got := p.work(s, at); got.status == 0 || got.status >= http.StatusInternalServerError && s != hasty {
			p.active.CompareAndSwap(turn, turn+1)
		}
	}
}

// newBody is mostly small, and one time in 40 as large as 1.5 MB.
func (p *publisher) newBody() []byte {
	size := 16 + int(math.Pow(100_000, p.rng.Float64()))
	switch {
	case p.wide:
		size = maxBlockBytes - pick(p.rng, 0, p.rng.IntN(maxBlockBytes/2))
	case p.rng.IntN(40) == 0:
		size = 300_000 + p.rng.IntN(1_200_000)
	case p.headStart:
		size += p.rng.IntN(700_000)
	}
	seed := fmt.Sprint(p.rng.Uint64())
	return filled(seed, len(seed)+size)[len(seed):]
}

// work publishes one block, and makes the replacement that the answer may call for.
func (p *publisher) work(s style, at int) answer {
	j, body, seq := &job{Style: s}, p.newBody(), uint64(0)
	hasNumber := s == numbered || s == hasty
	if !hasNumber && p.last != nil && p.rng.IntN(6) == 0 {
		body, j.Reused = p.last, true
	}
	d := p.prepare(at, body)
	if hasNumber {
		p.w.edit(func(r *record) { seq = r.headsBefore(at, forever, 0)[p.key] + 1 })
	}
	got := p.persist(j, at, d, seq)
	if got.status == http.StatusOK {
		p.last = body
	}
	if number := max(got.Lost, got.Refused); number > 0 {
		p.persist(&job{Style: replacement}, at, p.prepare(at, p.newBody()), number)
	}
	return got
}

// persist sends a job's requests as the manual says, until one has a final answer or five have none.
func (p *publisher) persist(j *job, at int, d draft, seq uint64) (got answer) {
	j.Key, j.Hash, j.Size, j.Form = p.key, digest(d.body), len(d.body), d.form
	p.w.edit(func(r *record) { r.Jobs = append(r.Jobs, j) })
	query := url.Values{"producer": {p.w.keys[p.key]}, "label": {j.Hash[:8]}, "wait": {pick(p.rng, "30ms", "300ms", "1s")}}
	if p.wide {
		query.Set("wait", timeFor(len(d.body)).String())
	}
	switch j.Style {
	case withID:
		query.Set("request", fmt.Sprint(p.rng.Uint64()))
	case hasty:
		query.Set("wait", "0")
	case replacement:
		query.Set("replace", "true")
	case numbered, bare:
	}
	patience := 2 * time.Second
	if p.rng.IntN(6) == 0 {
		patience = upTo(p.rng, 10*time.Millisecond)
	}
	for i := range 5 {
		got = p.send(j, at, d, seq, query, patience)
		switch {
		case got.Code == "wrong_seq" && i == 0 && j.Style != replacement, got.Code == "ambiguous" && i == 0 && seq == 0:
			seq = got.Next
		case got.Code == "ambiguous" && got.Earlier > 0:
			seq = got.Earlier
		case j.Style == hasty, got.status > 0 && got.status < http.StatusTooManyRequests:
			return got
		case j.Style == numbered && i > 0:
			at = pick(p.rng, publishers[p.key]...)
		}
		if j.Style == withID {
			query.Set("retry", "true")
		}
		patience = 2 * time.Second
		time.Sleep(time.Duration(i) * 100 * time.Millisecond)
	}
	return got
}

// send makes one try, and records it.
func (p *publisher) send(j *job, at int, d draft, seq uint64, query url.Values, patience time.Duration) answer {
	if seq > 0 {
		query.Set("seq", fmt.Sprint(seq))
		query.Del("request")
		query.Del("retry")
	}
	t := try{Node: at, Asked: seq, From: p.w.now()}
	got := p.post(p.w.nodes[at], "/v1/blocks?"+query.Encode(), d, patience+timeFor(len(d.body)))
	t.To, t.Status, t.Code, t.Siblings = p.w.now(), got.status, got.Code, got.Siblings
	if got.Hash != "" {
		t.Named = block{slices.Index(p.w.keys[:], got.Producer), got.Seq, got.Hash}
	}
	p.w.edit(func(*record) { j.Tries = append(j.Tries, t) })
	// A read by hash makes a node fetch the block, which would hide a failure to spread it. So most are left alone.
	if t.Status == http.StatusOK && p.rng.IntN(5) == 0 {
		p.w.survey(&j.Tries[len(j.Tries)-1], block{j.Key, got.Seq, j.Hash})
	}
	return got
}

// survey asks every node for a block that has just been confirmed.
func (w *world) survey(t *try, b block) {
	var wg sync.WaitGroup
	for _, n := range w.nodes {
		wg.Go(func() {
			got := n.fetch(100*time.Millisecond, b)
			w.edit(func(*record) {
				t.Surveyed = w.now()
				if got.status > http.StatusOK && got.Code != "stopping" && got.Code != "busy" {
					t.Lackers = append(t.Lackers, n.index)
				}
			})
		})
	}
	wg.Wait()
}

// surge sends the quietest key more small blocks at once than its rate and its queue allow, in one run of three. None is retried.
func (w *world) surge(_ context.Context, rng *rand.Rand) {
	from := upTo(rng, 3**faultsFlag)
	if from > *faultsFlag {
		return
	}
	time.Sleep(from)
	var wg sync.WaitGroup
	for range 100 {
		p := &publisher{w: w, key: keyCount - 1, rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
		wg.Go(func() {
			for range 8 {
				p.persist(&job{Style: hasty}, publishers[p.key][0], draft{body: filled(fmt.Sprint(p.rng.Uint64()), 100)}, 0)
			}
		})
	}
	wg.Wait()
}
