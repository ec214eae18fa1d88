package health

import (
	"fmt"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// signerPatience is how long a signer may fail every call before it has a note. One that restarts takes less.
	signerPatience = 5 * time.Second
	// signerMemory is how long a failure stands for a signer that is not called again.
	signerMemory = time.Minute
)

// signerWatch keeps the outcome of one signer's latest calls. It is safe for concurrent use.
type signerWatch struct {
	key ident.Key

	mu          sync.Mutex
	err         error     // of the latest call
	first, last time.Time // of the failures since it last signed
}

// WatchSigner returns what times a key's calls and keeps their outcome. It is called before the node starts.
func (c *Calls) WatchSigner(key ident.Key) func() (ended func(error)) {
	w := &signerWatch{key: key}
	c.signers = append(c.signers, w)
	return func() func(error) {
		began := time.Now()
		return func(err error) {
			c.Ended(Signer, began)
			w.ended(err)
		}
	}
}

func (w *signerWatch) failing() bool { return w.err != nil && time.Since(w.last) < signerMemory }

func (w *signerWatch) ended(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.failing() {
		w.first = time.Now()
	}
	w.err, w.last = err, time.Now()
}

// signerNotes names the signers that keep failing.
func signerNotes(watches []*signerWatch) (notes []Note) {
	for _, w := range watches {
		w.mu.Lock()
		if w.failing() && w.last.Sub(w.first) >= signerPatience {
			notes = append(notes, Note{"signer_failing", fmt.Sprintf("The signer of %s fails: %v. That key can neither publish nor vote.", w.key, w.err)})
		}
		w.mu.Unlock()
	}
	return notes
}
