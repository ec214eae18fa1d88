package health

import (
	"fmt"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// signerPatience is how long a signer may fail every call before it has a note. One that restarts takes less.
const signerPatience = 5 * time.Second

// SignerWatch keeps the outcome of one signer's latest calls. It is safe for concurrent use.
type SignerWatch struct {
	Key ident.Key

	mu          sync.Mutex
	err         error     // of the latest call
	first, last time.Time // of the failures since it last signed
}

// Ended takes the outcome of a call.
func (w *SignerWatch) Ended(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.last = time.Now(); w.err == nil {
		w.first = w.last
	}
	w.err = err
}

// signerNotes names the signers that keep failing.
func signerNotes(watches []*SignerWatch) (notes []Note) {
	for _, w := range watches {
		w.mu.Lock()
		if w.err != nil && w.last.Sub(w.first) >= signerPatience {
			notes = append(notes, Note{"signer_failing", fmt.Sprintf("The signer of %s fails: %v. That key can neither publish nor vote.", w.Key, w.err)})
		}
		w.mu.Unlock()
	}
	return notes
}
