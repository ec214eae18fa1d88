package run

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A machine makes each slot's transactions once, in a file that all its nodes map and that lasts while they are in the pools.
// The file holds their number, an entry for each in the order of their IDs, and the block's body.
const (
	poolFileSuffix = ".pool"
	entriesAt      = 4
	// An entry is an ID, where its bytes start and end in the file, and a bit for each of the machine's nodes that holds it.
	startAt, endAt, holdersAt = 32, 36, 40
)

func entrySize(members int) int { return holdersAt + (members+7)/8 }

func (l *Lab) poolFolder() string { return filepath.Join(l.scratch, "pools") }

// fillPools keeps the files of the current slots in their folder.
func (l *Lab) fillPools(ctx context.Context) error {
	if !l.plan.HasMempool() {
		return nil
	}
	var nodes []int
	for _, m := range l.members {
		nodes = append(nodes, m.index)
	}
	slots, ctx := errgroup.WithContext(ctx)
	for i, slot := range l.plan.Slots {
		if !l.until(ctx, slot.At-plan.PoolLead) {
			break
		}
		slots.Go(func() error {
			path, end := filepath.Join(l.poolFolder(), fmt.Sprint(i)), slot.At+plan.PoolStay
			if l.Now() < end { // a lab that comes late only clears up
				if err := os.WriteFile(path, poolFile(l.plan, slot, nodes), 0o600); err != nil {
					return err
				}
				if err := os.Rename(path, path+poolFileSuffix); err != nil {
					return err
				}
			}
			l.until(ctx, end)
			return os.RemoveAll(path + poolFileSuffix)
		})
	}
	return slots.Wait()
}

// poolFile returns the content of a slot's file on the machine of these nodes.
func poolFile(p *plan.Plan, slot plan.Slot, nodes []int) []byte {
	body := slot.Body()
	public := p.Public(slot, body)
	slices.SortFunc(public, func(a, b plan.Transaction) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	size := entrySize(len(nodes))
	file := make([]byte, entriesAt+len(public)*size)
	binary.BigEndian.PutUint32(file, uint32(len(public)))
	for i := range public {
		tx, entry := &public[i], file[entriesAt+i*size:]
		copy(entry, tx.ID[:])
		binary.BigEndian.PutUint32(entry[startAt:], uint32(len(file)+tx.Offset))
		binary.BigEndian.PutUint32(entry[endAt:], uint32(len(file)+tx.Offset+len(tx.Bytes)))
		for member, node := range nodes {
			if p.Holds(node, tx) {
				entry[holdersAt+member/8] |= 1 << (member % 8)
			}
		}
	}
	return append(file, body...)
}

// draft returns a slot's block as its producer offers it.
func (l *Lab) draft(slot plan.Slot) larkcast.Draft {
	d := larkcast.Draft{Body: slot.Body()}
	for _, s := range l.plan.Known(slot, d.Body) {
		d.Known = append(d.Known, larkcast.Span{Offset: s.Offset, Length: s.Length, ID: s.ID})
	}
	return d
}

// poolSetup says where the files are, and which of the machine's nodes a child is.
type poolSetup struct {
	Folder          string
	Member, Members int
}

// filePool is a child's larkcast.Pool.
type filePool struct {
	poolSetup
	mu    sync.RWMutex
	files []mappedFile
}

type mappedFile struct {
	name string
	data []byte
}

func (f mappedFile) entries() int { return int(binary.BigEndian.Uint32(f.data)) }

// entry returns a file's ith entry, and whether the node holds its transaction.
func (p *filePool) entry(f mappedFile, i int) (entry []byte, held bool) {
	entry = f.data[entriesAt+i*entrySize(p.Members):]
	return entry, entry[holdersAt+p.Member/8]&(1<<(p.Member%8)) != 0
}

// refresh maps the files that have come, and lets go of those that have gone.
func (p *filePool) refresh() {
	p.mu.Lock()
	defer p.mu.Unlock()
	listed, _ := os.ReadDir(p.Folder) // fails only when the lab has gone
	p.files = slices.DeleteFunc(p.files, func(f mappedFile) bool {
		return !slices.ContainsFunc(listed, func(e os.DirEntry) bool { return e.Name() == f.name }) && unix.Munmap(f.data) == nil
	})
	for _, e := range listed {
		name := e.Name()
		if filepath.Ext(name) != poolFileSuffix || slices.ContainsFunc(p.files, func(f mappedFile) bool { return f.name == name }) {
			continue
		}
		if data, err := mapFile(filepath.Join(p.Folder, name)); err == nil { // or it has just gone
			p.files = slices.Insert(p.files, 0, mappedFile{name, data}) // Get mostly wants the newest
		}
	}
}

func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
}

// IDs implements larkcast.Pool.
func (p *filePool) IDs() iter.Seq[ident.Hash] {
	return func(yield func(ident.Hash) bool) {
		p.refresh()
		p.mu.RLock()
		defer p.mu.RUnlock()
		for _, f := range p.files {
			for i := range f.entries() {
				if entry, held := p.entry(f, i); held && !yield(ident.Hash(entry)) {
					return
				}
			}
		}
	}
}

// Get implements larkcast.Pool.
func (p *filePool) Get(id ident.Hash) []byte {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, f := range p.files {
		i, found := sort.Find(f.entries(), func(i int) int {
			entry, _ := p.entry(f, i)
			return bytes.Compare(id[:], entry[:len(id)])
		})
		if !found {
			continue
		}
		if entry, held := p.entry(f, i); held { // copied, since the node may keep it longer than the file is mapped
			return bytes.Clone(f.data[binary.BigEndian.Uint32(entry[startAt:]):binary.BigEndian.Uint32(entry[endAt:])])
		}
	}
	return nil
}
