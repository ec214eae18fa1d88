package shred

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

// A Stock keeps stockBodies wide bodies for wideRest after their last use: an idle node should not hold them for good.
const wideRest = 20 * time.Second

// wideBodies is the spare memory for bodies above mostStocked. It is safe for concurrent use.
type wideBodies struct {
	mu    sync.Mutex
	spare []*spareBody
}

type spareBody struct {
	bytes  []byte
	expiry *time.Timer
}

// wideRoom returns the capacity of a wide body. Their sizes vary by more than a little headroom, so it goes by powers of two.
// What no block has used takes no memory.
func wideRoom(size int) int { return 1<<bits.Len(uint(size-block.MaxShred-1)) + block.MaxShred }

// take returns size bytes, which may hold anything.
func (w *wideBodies) take(size int) []byte {
	w.mu.Lock()
	var body []byte
	if i := slices.IndexFunc(w.spare, func(s *spareBody) bool { return cap(s.bytes) == wideRoom(size) }); i >= 0 {
		w.spare[i].expiry.Stop()
		body = w.spare[i].bytes
		w.spare = slices.Delete(w.spare, i, i+1)
	}
	w.mu.Unlock()
	if body == nil {
		body = make([]byte, 0, wideRoom(size))
	}
	if used := len(body); used < size {
		go prefault(body[used:size]) // ahead of those who fill it, one of whom may be the event loop
	}
	return body[:size]
}

func (w *wideBodies) put(body []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.spare) == stockBodies {
		w.spare[0].expiry.Stop()
		w.spare = slices.Delete(w.spare, 0, 1)
	}
	s := &spareBody{bytes: body}
	s.expiry = time.AfterFunc(wideRest, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.spare = slices.DeleteFunc(w.spare, func(other *spareBody) bool { return other == s })
	})
	w.spare = append(w.spare, s)
}
