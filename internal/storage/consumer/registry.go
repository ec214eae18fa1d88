package consumer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/state"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// Registry is a store's consumers, on disk. It is safe for concurrent use.
// Only snapshots add them, remove them or move them back, so losing a change keeps more blocks and never fewer.
type Registry struct {
	fs    vfs.FS
	files *state.Files
	log   *state.Journal
	node  Node
	mu    *sync.RWMutex // guards node, and is taken after the lock of files
	// Set changes only under both locks.
	Set Set
	// Snapshots counts the changes that may have added a consumer, removed one or moved one back. mu guards it.
	Snapshots uint64
	loaded    []Record // until Replay
	closed    error
}

const consumersFile = "consumers"

// consumersMarker is a file that tells a lost journal from a store that has no consumers. It is
// made after the journal, which is never removed, so no crash leaves it alone. It is the journal's spare too.
const consumersMarker = consumersFile + ".expected"

// Open reads the consumers among some files. They keep every block until Replay.
// It fails if the consumers are lost, since going on would prune the blocks kept for them.
func Open(disk vfs.FS, files map[string]int64, small *state.Files, node Node, mu *sync.RWMutex) (*Registry, error) {
	r := &Registry{fs: disk, files: small, log: small.Journal(consumersFile, consumersMarker), node: node, mu: mu}
	_, marked := files[consumersMarker]
	err := state.Replay(r.log, files, func(more []Record) { r.loaded = append(r.loaded, more...) })
	r.Set = Named(r.loaded)
	if marked && !state.Among(files, consumersFile) {
		err = fmt.Errorf("%w: the file %q is missing, though there were consumers", vfs.ErrDamaged, r.log.File())
	}
	if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, vfs.ErrUnread) {
		return nil, fmt.Errorf("%w; restore that file, or to start without consumers, whose blocks will then be pruned, remove it and %q",
			err, consumersMarker)
	}
	if err == nil && !marked && len(r.Set) > 0 {
		_ = r.mark() // earlier releases made no marker; on a full disk the next start tries again
	}
	return r, err
}

// PassedAtOpen returns a function that gives the number up to which all stored consumers have acknowledged a producer's
// blocks. After Replay that is every number.
func (r *Registry) PassedAtOpen() func(ident.Key) uint64 {
	all := map[string]position.Marks{}
	for _, record := range r.loaded {
		if all[record.Name] == nil {
			all[record.Name] = position.Marks{}
		}
		all[record.Name].Advance(record.marks()...)
	}
	consumers := slices.Collect(maps.Values(all))
	return func(producer ident.Key) uint64 {
		passed := uint64(position.MaxSeq)
		for _, marks := range consumers {
			passed = min(passed, marks[producer].Seq)
		}
		return passed
	}
}

// Replay brings back what the consumers have acknowledged, once the node has loaded its blocks.
func (r *Registry) Replay() {
	r.Set.Replay(r.loaded, r.node)
	r.loaded = nil
}

func (r *Registry) snapshot() any { return r.Set.Records() }

// Mend writes again what is no longer among some files. The caller holds the lock of the small files.
func (r *Registry) Mend(files map[string]int64) (err error) {
	if len(r.Set) > 0 && (r.log.Lost(files) || r.log.Empty(files)) {
		err = r.replace(r.Set)
	}
	if _, marked := files[consumersMarker]; !marked && len(r.Set) > 0 && err == nil {
		err = r.mark()
	}
	return errors.Join(err, r.log.Undo(r.snapshot))
}

// Close makes later changes fail with an error. The caller holds the lock of the small files.
func (r *Registry) Close(closed error) error {
	r.closed = closed
	defer r.log.Close(r.snapshot)
	return r.log.Undo(r.snapshot)
}

func (r *Registry) mark() error {
	if err := vfs.SyncFile(r.fs, consumersMarker); err != nil { // which creates it
		return vfs.WriteError(err)
	}
	return vfs.WriteError(r.fs.Sync())
}

// Names returns the names of the consumers, sorted.
func (r *Registry) Names() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.Set.Names()
}

// Marks returns what a consumer has acknowledged, sorted by producer.
func (r *Registry) Marks(name string) (marks []position.Mark, found bool) {
	r.mu.RLock()
	acked, found := r.Set.Marks(name)
	r.mu.RUnlock()
	return acked.Sorted(), found
}

// Mark returns the one of Marks that is of a producer, or else the mark before the first block.
func (r *Registry) Mark(name string, producer ident.Key) position.Mark {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if c := r.Set[name]; c != nil && c.Seq(producer) > 0 {
		return c.marks[producer]
	}
	return position.Mark{Position: position.Position{Producer: producer}}
}

// Size returns how many Marks a consumer has.
func (r *Registry) Size(name string) (size int, found bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if c := r.Set[name]; c != nil {
		return len(c.marks), true
	}
	return 0, false
}

// Acknowledged returns the mark from which a consumer goes on with a producer's blocks on this node.
func (r *Registry) Acknowledged(name string, producer ident.Key) position.Mark {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.Set.Trusted(name, producer, r.node)
}

// Create durably adds a consumer that has seen everything up to after.
func (r *Registry) Create(name string, after []position.Mark) error {
	return r.edit(name, func() error {
		r.mu.RLock()
		all, err := r.Set.With(name, after, r.node)
		r.mu.RUnlock()
		if err != nil {
			return err
		}
		return r.replace(all)
	})
}

// Delete durably removes a consumer, and with it its claim on blocks.
func (r *Registry) Delete(name string) error {
	return r.edit(name, func() error {
		all, err := r.Set.Without(name)
		if err != nil {
			return err
		}
		return r.replace(all)
	})
}

// Ack durably releases a consumer's blocks up to through, with two syncs and at a cost that does not
// depend on the producers that it leaves out. It moves a consumer back only from a mark that is astray.
func (r *Registry) Ack(name string, through []position.Mark) error {
	return r.edit(name, func() error {
		r.mu.RLock()
		ack, err := r.Set.Judge(name, through, r.node)
		r.mu.RUnlock()
		switch {
		case err != nil || ack.Empty():
			return err
		case ack.Back:
			r.mu.RLock()
			all := r.Set.After(ack)
			r.mu.RUnlock()
			return r.replace(all)
		}
		if err := r.log.Record([]Record{ack.Record()}, r.snapshot); err != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.Set.Apply(ack)
		return nil
	})
}

// edit runs a change to the consumer of a name. After an error nothing has changed,
// after a restart either, unless the error wraps durable.ErrUnknown.
func (r *Registry) edit(name string, edit func() error) error {
	if !ValidName(name) {
		return ErrName
	}
	r.files.Lock()
	defer r.files.Unlock()
	if r.closed != nil {
		return r.closed
	}
	// Even an edit that changes nothing vouches for what the disk holds.
	if err := r.log.Undo(r.snapshot); err != nil {
		return err
	}
	err := edit()
	if err == nil {
		return nil
	}
	return cmp.Or(r.log.Undo(r.snapshot), err)
}

func (r *Registry) replace(all Set) error {
	if err := r.log.Record(nil, func() any { return all.Records() }); err != nil {
		return err
	}
	if len(all) == 0 {
		_ = vfs.RemoveFile(r.fs, consumersMarker) // beside the journal it does no harm
	} else {
		_ = r.files.WithReserve(r.mark) // the change is made, and Prune tries again
	}
	r.mu.Lock()
	r.Set = all
	r.Snapshots++
	r.mu.Unlock()
	r.files.FillReserve()
	return nil
}
