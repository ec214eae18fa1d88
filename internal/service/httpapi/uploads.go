package httpapi

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// uploadMemory is what the bodies of all requests may take together.
	uploadMemory = 96 << 20
	// maxCharge is the most that one request counts for. Two such fit, and no third.
	maxCharge = uploadMemory / 3
	// firstCharge is what a body of unknown length counts for, until more than that has come.
	firstCharge = 64 << 10
	// An upload that is still arriving after uploadTurn gives way to one that finds no room.
	uploadTurn = 2 * time.Second
	// Up to queuedUploads bodies that find no room wait for it in turn, for up to uploadWait. More add delay to a lasting overload.
	queuedUploads, uploadWait = 6, 6 * time.Second
	// StallLimit is how long a client may leave a request's body or its answer unmoved.
	StallLimit = 20 * time.Second
)

var errNoRoom = &Problem{Code: "busy", Message: "other requests take the memory for uploads: try again shortly"}

// uploads shares out the memory for request bodies. A body gets it before its first byte is read.
type uploads struct {
	mu       sync.Mutex
	taken    int64
	tickets  atomic.Uint64
	arriving map[*upload]time.Time // since when
	waiting  []*waiter             // by their tickets
}

// waiter is a body that waits for room. Smaller ones may pass it into half its size, which it would leave free.
// Each gets at most half of what is left of that, as in take.
type waiter struct {
	body   *upload
	size   int64
	passed int64         // what those take
	look   chan struct{} // there may be room
}

// upload is a request's body. Closing it gives its memory back.
type upload struct {
	io.Reader
	pool    *uploads
	control *http.ResponseController
	ctx     context.Context
	ticket  uint64 // the order of the requests
	ended   bool   // there is no more to come
	grows   bool   // its charge follows what has been read
	read    int64
	// The pool's mutex guards the rest.
	size   int64
	cut    bool
	passed *waiter // or nil
}

// limiting has e read a body of at most limit bytes, or refuses the request. If there is no room at once, it first calls delayed.
func (p *uploads) limiting(limit int64, e endpoint, delayed func(*http.Request)) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.ContentLength == 0 {
			return e(w, r)
		}
		u := &upload{Reader: r.Body, pool: p, control: http.NewResponseController(w), ctx: r.Context(), ticket: p.tickets.Add(1)}
		size := r.ContentLength
		if r.Header.Get("Content-Encoding") != "" {
			size = min(size, limit) * maxInflation
		}
		if size == -1 { // and not encoded
			size, u.grows = min(limit, firstCharge), true
		}
		if size < 0 || size > limit {
			size = limit
		}
		size = min(size, maxCharge)
		var err error = errNoRoom
		admitted := p.admitAtOnce(u, size)
		if !admitted {
			delayed(r)
		}
		if admitted || p.await(u, size) {
			defer u.Close()
			paced := *r
			paced.Body = u
			err = e(w, &paced)
		}
		if err == nil || u.ended {
			return err
		}
		u.refuseEarly(w, r, err)
		return nil
	}
}

// refuseEarly answers a request whose body is still coming. Many clients read no answer before they have sent
// all of it, so the rest is read and thrown away.
func (u *upload) refuseEarly(w http.ResponseWriter, r *http.Request, err error) {
	u.Close()
	_ = u.control.EnableFullDuplex()
	defer r.Body.Close() // in full duplex, the server's own Close would race with its next read
	var rest io.Reader = r.Body
	if c, served := r.Context().Value(connKey{}).(*conn); served && u.gaveWay() {
		w.Header().Set("Connection", "close")
		rest = c // a body whose read was interrupted yields no more
	}
	refuse(w, err)
	if u.control.Flush() == nil {
		_ = u.control.SetReadDeadline(time.Now().Add(StallLimit))
		_, _ = io.Copy(io.Discard, rest)
	}
}

// admit gives a body that has had its turn more memory, if there is room now.
func (p *uploads) admit(u *upload, size int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.take(u, size, 0)
}

// admitAtOnce gives a new body its memory, if there is room and none waits for it.
func (p *uploads) admitAtOnce(u *upload, size int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.waiting) == 0 && p.take(u, size, 0)
}

// await gives a body its memory, in its turn. If it had to try again instead, others could be luckier every time.
// One that grows keeps what it has meanwhile. Those that wait keep at most maxCharge, which leaves room for any of them.
func (p *uploads) await(u *upload, size int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if u.cut {
		return false
	}
	delete(p.arriving, u)
	ahead, kept := 0, u.size
	for _, other := range p.waiting {
		if kept += other.body.size; other.body.ticket < u.ticket {
			ahead++
		}
	}
	w := &waiter{body: u, size: size}
	if taken := p.takeInTurn(w); taken || ahead >= queuedUploads || kept > maxCharge {
		return taken
	}
	ctx, cancel := context.WithTimeout(u.ctx, uploadWait)
	defer cancel()
	w.look = make(chan struct{}, 1)
	p.waiting = slices.Insert(p.waiting, ahead, w)
	defer func() {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *waiter) bool { return other == w })
		p.wake()
	}()
	for ctx.Err() == nil {
		p.mu.Unlock()
		select {
		case <-w.look:
		case <-time.After(uploadTurn / 4): // a slow one may have had its turn
		case <-ctx.Done():
		}
		if p.mu.Lock(); p.takeInTurn(w) {
			return true
		}
	}
	return false
}

// takeInTurn is take for a body that is in the queue, or would join it.
func (p *uploads) takeInTurn(w *waiter) bool {
	u, size := w.body, w.size
	if len(p.waiting) == 0 || u.ticket <= p.waiting[0].body.ticket {
		return p.take(u, size, w.passed)
	}
	first := p.waiting[0]
	if 2*size > first.size/2-first.passed || !p.take(u, size, 0) {
		return false
	}
	u.passed, first.passed = first, first.passed+size
	return true
}

// take gives a body at most half of the free memory, so that large ones never shut out small ones. Its own and ignored bytes count as free.
func (p *uploads) take(u *upload, size, ignored int64) bool {
	now := time.Now()
	fits := func() bool { return 2*size <= uploadMemory-p.taken+u.size+ignored }
	for slow, began := range p.arriving {
		if !fits() && now.Sub(began) > uploadTurn {
			slow.cut = true
			_ = slow.control.SetReadDeadline(now) // it fails only if the client has gone
			p.release(slow)
		}
	}
	if !fits() {
		return false
	}
	p.release(u)
	u.size, p.taken, p.arriving[u] = size, p.taken+size, now
	return true
}

func (p *uploads) wake() {
	for _, w := range p.waiting {
		select {
		case w.look <- struct{}{}:
		default:
		}
	}
}

// grow doubles the charge of a body that has outgrown it, and reports whether there was room.
func (p *uploads) grow(u *upload) bool {
	p.mu.Lock()
	size, fits := min(2*u.read, maxCharge), u.read <= u.size || u.size == maxCharge
	p.mu.Unlock()
	return fits || p.await(u, size)
}

// charge has a request whose body has been read count for what decoding it will take. It fails if there is no room.
func charge(r *http.Request, size int64) bool {
	u, counted := r.Body.(*upload)
	if !counted {
		return true
	}
	u.Close()
	defer u.arrived()
	return u.pool.admit(u, min(size, maxCharge))
}

// holdForPeers lets a request keep its body while it waits for other nodes. All such leave room for the largest block.
func (a api) holdForPeers(r *http.Request) (release func(), _ error) {
	var size int64
	if u, counted := r.Body.(*upload); counted {
		u.pool.mu.Lock()
		size = u.size
		u.pool.mu.Unlock()
	}
	if !a.forPeers.TryAcquire(size) {
		return nil, errNoRoom
	}
	return func() { a.forPeers.Release(size) }, nil
}

func (p *uploads) release(u *upload) {
	if u.passed != nil {
		u.passed.passed -= u.size
	}
	p.taken, u.size, u.passed = p.taken-u.size, 0, nil
	delete(p.arriving, u)
	p.wake()
}

func (u *upload) Read(b []byte) (int, error) {
	if !u.await(time.Now().Add(StallLimit)) {
		return 0, errNoRoom
	}
	n, err := u.Reader.Read(b)
	u.read += int64(n)
	switch {
	case err == nil && u.grows && !u.pool.grow(u):
		err = errNoRoom
	case err == io.EOF:
		u.ended = true
		u.arrived()
		u.await(time.Time{}) // the server goes on reading, to notice a client that leaves
	case err != nil && u.gaveWay():
		err = errNoRoom
	case err != nil:
		u.ended = true
	}
	return n, err
}

// arrived says that the upload no longer has to give way.
func (u *upload) arrived() {
	u.pool.mu.Lock()
	defer u.pool.mu.Unlock()
	delete(u.pool.arriving, u)
}

func (u *upload) gaveWay() bool {
	u.pool.mu.Lock()
	defer u.pool.mu.Unlock()
	return u.cut
}

// await sets the deadline for the next bytes, unless the upload has had to give way.
func (u *upload) await(deadline time.Time) bool {
	u.pool.mu.Lock()
	defer u.pool.mu.Unlock()
	if !u.cut {
		_ = u.control.SetReadDeadline(deadline)
	}
	return !u.cut
}

func (u *upload) Close() error {
	u.pool.mu.Lock()
	defer u.pool.mu.Unlock()
	u.pool.release(u)
	return nil
}
