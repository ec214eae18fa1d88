package answers

import "sync"

// An ID is known only to the nodes that were sent it. So where a key can sign on several nodes, only the one that
// had a request's first try may make its block.

// maxFirstTries is how many of the latest IDs are sure to be remembered. The retry of one that is forgotten is refused.
const maxFirstTries = 1 << 14

// firstTries is the IDs of the requests that have begun on this node, whether or not they have made a block.
type firstTries struct {
	mu            sync.Mutex
	recent, older map[requestSum]bool
}

func (f *firstTries) add(id requestSum) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.recent == nil || len(f.recent) >= maxFirstTries {
		f.recent, f.older = map[requestSum]bool{}, f.recent
	}
	f.recent[id] = true
}

func (f *firstTries) has(id requestSum) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.recent[id] || f.older[id]
}

// NoteFirstTry notes that a request with a Portable key has begun here. It never waits for the disk.
func (b *Book) NoteFirstTry(id string) { b.firstTries.add(sumOf(id)) }
