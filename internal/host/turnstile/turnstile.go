// Package turnstile has a node's readers come after its network.
//
// Go runs goroutines in the order in which they became runnable. So if a thousand readers have work, the event loop
// waits for a thousand turns at each of its steps, and behind a thousand others for each lock that it shares with them.
// Readers wait at a turnstile instead, where they take no place in the run queue or in a lock's.
package turnstile

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// crowd is how many readers may wait before the turnstile shuts for a part of the time.
	crowd = 8
	// It is then open for the first part of each period. While it is shut the processors fall idle, which is when
	// Go looks for datagrams. Go's timers cannot keep a shorter period, and a longer one would delay datagrams.
	period, open = 4 * time.Millisecond, 3 * time.Millisecond
)

// Turnstile lets readers through one at a time, in the order in which they came. Give each kind of reader its own,
// so that no kind waits behind a crowd of another. The zero value is ready to use.
type Turnstile struct {
	made    sync.Once
	inside  chan struct{} // holds a token while a reader is inside
	waiting atomic.Int32
}

// Enter returns once the earlier readers have left, and all else that could run has had its turn. Unless it fails,
// the caller must call Leave, and wait for neither a disk nor a client before that.
func (t *Turnstile) Enter(ctx context.Context) error {
	t.made.Do(func() { t.inside = make(chan struct{}, 1) })
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	select {
	case t.inside <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	runtime.Gosched()
	if t.waiting.Load() > crowd {
		// The periods are those of the clock, so that all turnstiles shut together.
		if phase := time.Duration(time.Now().UnixNano()) % period; phase >= open {
			time.Sleep(period - phase)
		}
	}
	return nil
}

// Leave lets the next reader in.
func (t *Turnstile) Leave() { <-t.inside }

// Pass enters and leaves. The caller may then work for about a millisecond, and if it stalls it holds up no other.
func (t *Turnstile) Pass(ctx context.Context) error {
	err := t.Enter(ctx)
	if err == nil {
		t.Leave()
	}
	return err
}
