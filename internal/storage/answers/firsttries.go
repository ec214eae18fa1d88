package answers

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
)

// An ID is known only to the nodes that were sent it. So where a key can sign on several nodes, only the one that
// had a request's first try may make its block.
//
// Invariant: a try leaves the file when its request gets a number. From then on only the book's entry speaks for it, so a book
// that is lost cannot leave a try that looks unanswered. Writes are not synced, since a try that is lost causes only a refusal.

const (
	// maxFirstTries is how many of the latest IDs are remembered. The retry of one that is forgotten is refused.
	maxFirstTries = 1 << 15
	// triesSuffix ends the name of their file, after that of the book.
	triesSuffix = ".tries"
	// trySize is that of a record in that file: a serial number, which gives its place, and an ID's sum.
	trySize = 32
)

// firstTries is the IDs of the requests that have begun on this node, whether or not they have made a block.
type firstTries struct {
	path    string
	log     *slog.Logger
	writing sync.WaitGroup

	mu      sync.Mutex
	last    uint64 // the serial number of the newest
	ring    map[uint64]firstTry
	places  map[requestSum]uint64 // in ring
	changed map[uint64]bool       // the places that the file lacks. It is nil unless a writer is at work.
	closed  bool
}

type firstTry struct {
	serial uint64
	id     requestSum
	// numbered keeps it out of the file.
	numbered bool
}

func (f *firstTries) open(path string, log *slog.Logger) {
	f.path, f.log, f.ring, f.places = path, log, map[uint64]firstTry{}, map[requestSum]uint64{}
	records, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read which requests began here, so the retry of one that made no block will be refused", "error", err)
	}
	var place uint64
	for record := range slices.Chunk(records[:len(records)/trySize*trySize], trySize) {
		try := firstTry{serial: binary.BigEndian.Uint64(record), id: requestSum(record[8:])}
		if try.serial%maxFirstTries == place {
			if f.last = max(f.last, try.serial); try.id != (requestSum{}) {
				f.ring[place], f.places[try.id] = try, place
			}
		}
		place++
	}
}

func (f *firstTries) add(id requestSum) {
	f.mu.Lock()
	defer f.mu.Unlock()
	place, ok := f.places[id]
	if !ok {
		f.last++
		place = f.last % maxFirstTries
		delete(f.places, f.ring[place].id)
		f.ring[place], f.places[id] = firstTry{serial: f.last, id: id, numbered: true}, place
	}
	f.mark(place, false)
}

func (f *firstTries) noteNumbered(id requestSum) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if place, ok := f.places[id]; ok {
		f.mark(place, true)
	}
}

func (f *firstTries) has(id requestSum) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, ok := f.places[id]
	return ok
}

// mark changes a try, and has its place written in the background. It is called with mu held.
func (f *firstTries) mark(place uint64, numbered bool) {
	try := f.ring[place]
	if f.closed || try.numbered == numbered {
		return
	}
	try.numbered = numbered
	f.ring[place] = try
	if f.changed == nil {
		f.changed = map[uint64]bool{}
		f.writing.Go(func() {
			for tries := f.takeChanged(); len(tries) > 0; tries = f.takeChanged() {
				if err := writeTries(f.path, tries); err != nil {
					f.log.Debug("cannot note which requests began here", "error", err)
				}
			}
		})
	}
	f.changed[place] = true
}

// takeChanged returns the tries to be written, by their places. If there is none, the writer must end.
func (f *firstTries) takeChanged() map[uint64]firstTry {
	f.mu.Lock()
	defer f.mu.Unlock()
	tries := make(map[uint64]firstTry, len(f.changed))
	for place := range f.changed {
		tries[place] = f.ring[place]
	}
	if clear(f.changed); len(tries) == 0 {
		f.changed = nil
	}
	return tries
}

func writeTries(path string, tries map[uint64]firstTry) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for place, try := range tries {
		var record [trySize]byte
		if binary.BigEndian.PutUint64(record[:], try.serial); !try.numbered {
			copy(record[8:], try.id[:])
		}
		if _, failed := file.WriteAt(record[:], int64(place*trySize)); failed != nil {
			err = failed
		}
	}
	return errors.Join(err, file.Close())
}

func (f *firstTries) close() {
	f.mu.Lock()
	f.closed = true
	f.mu.Unlock()
	f.writing.Wait()
}

// NoteFirstTry notes that a request with a Portable key has begun here. It never waits for the disk.
func (b *Book) NoteFirstTry(id string) { b.firstTries.add(sumOf(id)) }
