package store

import (
	"cmp"
	"sync/atomic"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

const (
	// leastStaged is the default size from which a body is written before it is whole and checked. Each takes a
	// segment of its own, so less would multiply the files, to save a few milliseconds.
	leastStaged = blocklog.SegmentBytes / 8
	// MaxStaged bounds what unfinished blocks take of the disk. They take none of the last eighth of the room.
	MaxStaged = 4 * maxFootprint
)

// Stage writes a body ahead of its save, while it arrives or is being hashed. Nothing of it counts or shows before that save,
// which takes the Stage in its Item. It only saves time, so it reports no error: the save writes whatever it has not.
//
// Plan and Unwritten are for one goroutine, and never wait. The jobs that it returns run in order.
type Stage struct {
	store   *Store
	cut     blocklog.Cut
	body    []byte
	planned []bool // by piece
	left    int
	ended   atomic.Bool

	// These are guarded by the store's writing.
	begun bool
	file  *blocklog.Stage // or nil
}

// Stages reports whether a body of some size is worth a Stage.
func (s *Store) Stages(size int) bool { return size >= cmp.Or(s.opts.LeastStaged, leastStaged) }

// NewStage returns a Stage for the memory in which a body is put together. Of the header only the version, the label
// and the size matter. The caller must Close it.
func (s *Store) NewStage(like *block.Header, body []byte) *Stage {
	cut := blocklog.CutOf(like)
	return &Stage{store: s, cut: cut, body: body, planned: make([]bool, cut.Count()), left: len(body)}
}

// Ended reports whether the stage is known to have no file any more: it was saved with, or has failed.
func (st *Stage) Ended() bool { return st.ended.Load() }

// Unwritten returns the bytes that the item's save has yet to write, once the jobs of its Stage have run.
func (item *Item) Unwritten() int {
	if item.Stage == nil || item.Stage.Ended() {
		return len(item.Body)
	}
	return min(item.Stage.left, len(item.Body))
}

// Plan returns a job that writes up to about most further bytes, or nil. final reports whether some bytes of the
// body are there, and will not change.
func (st *Stage) Plan(most int, final func(from, to int) bool) (job func(), bytes int) {
	var runs []blocklog.Pieces
	for i := 0; i < len(st.planned) && bytes < most && !st.Ended(); i++ {
		from, to := st.cut.Bytes(blocklog.Pieces{First: i, End: i + 1})
		if st.planned[i] || !final(from, to) {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].End != i {
			runs = append(runs, blocklog.Pieces{First: i})
		}
		runs[len(runs)-1].End, st.planned[i], bytes = i+1, true, bytes+to-from
	}
	if st.left -= bytes; bytes == 0 {
		return nil, 0
	}
	return func() { st.write(runs) }, bytes
}

func (st *Stage) write(runs []blocklog.Pieces) {
	s := st.store
	_ = s.write(func() error { // a closed store has dropped it
		if !st.begun {
			st.begun = true
			s.measure()
			if all := s.log.Staged() + int64(len(st.body)); all <= MaxStaged && s.roomBeside(all) && s.small.Upgrade() == nil {
				st.file = s.log.Stage(st.cut, st.body)
			}
		}
		for _, run := range runs {
			st.file.Write(run)
		}
		st.ended.Store(!st.file.Open())
		return nil
	})
}

// Close deletes what was written, unless the block was saved with it. It waits for the disk.
func (st *Stage) Close() {
	_ = st.store.write(func() error { // a closed store has dropped it
		st.begun = true
		st.file.Drop()
		return nil
	})
}

// roomBeside reports whether the store would not be short with so many more bytes.
func (s *Store) roomBeside(bytes int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.space.free()-bytes >= s.space.capacity()/minSegments
}

// makeRoomOfStages sees to it that no save is refused for what they take. The caller holds writing.
func (s *Store) makeRoomOfStages(saving []Item) {
	bytes := s.log.Staged()
	if bytes == 0 {
		return
	}
	var more int64
	for i := range saving {
		more += saving[i].footprint()
	}
	if !s.roomBeside(bytes + more) {
		s.log.DropStages()
		s.measure()
	}
}
