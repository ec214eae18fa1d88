package catchup

import "time"

const (
	// A batch may take stretch times as long as the least write. More leaves less of the disk's time to syncs, and has a live
	// block wait longer. One write has up to three syncs, whatever its size, so it must be more than that.
	stretch = 4
	// A batch may always have leastBatch bytes, and ends with the block that takes it beyond mostBatch.
	leastBatch, mostBatch = 1 << 20, maxUnsaved / 3
)

// batchSize finds how many bytes may share a sync. A write takes a fixed time and a time for each byte. While the first
// is most of it, each full batch lets the next be several times as large. That ends where the bytes take stretch-1 times as
// long as the syncs, so a live block waits for a few writes' time at most, whatever the disk. See journal/batch-size.md.
type batchSize struct {
	bytes int
	least time.Duration // of the latest write that could not have been much smaller, or of any since
}

func (s *batchSize) most() int { return min(max(s.bytes, leastBatch), mostBatch) }

// wrote takes a write that has succeeded.
func (s *batchSize) wrote(blocks, bytes int, took time.Duration) {
	if blocks == 1 || bytes <= leastBatch || took < s.least || s.least == 0 {
		s.least = took
	}
	if took <= 0 {
		return
	}
	// A batch that was quick, and perhaps not full, shows only that so much fits.
	if fits := int(float64(bytes) * float64(stretch*s.least) / float64(took)); fits < bytes || fits > s.bytes {
		s.bytes = fits
	}
}
