package position

import (
	"iter"
	"sort"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// Margin is how many numbers an outline keeps on either side of one that matters. A verdict depends on a block's
	// neighbours and on theirs, so the blocks at both ends of a fold have the verdict of those inside it.
	Margin = 3
	// page is how many numbers of a fold are read at a time.
	page = 256
)

// Block is a block that a node holds.
type Block struct {
	*block.Header
	Lineage block.LongLineage // the header's, worked out once
	Saved   time.Duration     // on the store's clock
	Serial  uint64            // rises in the order of saving, within one run
	// Archived says that it was fetched from before the node's history, or that its number has expired here.
	Archived bool
	// Unasked says that it is Archived, but came inside the window and for no reader.
	Unasked bool
	// Last says that it is Archived, has the highest number that its key is known to have used, and has not expired.
	Last bool
	// Reused says that its number has expired here, and it has not. The reader may have taken the version that is gone.
	Reused bool
	// Expired says that it was past the retention already when it was saved.
	Expired bool
	// Rejected says that the application has rejected this header.
	Rejected bool
	// Damaged says that its body has to be fetched again.
	Damaged bool
	// Folded says that an outline leaves out the numbers between the block before and this one.
	Folded bool
}

// History is the blocks of one producer that a node holds.
type History interface {
	// Between returns those from first to last, by number, and then in the order of saving.
	Between(first, last uint64) []Block
	// Outline is Between with folds, so that its cost does not grow with the history. In a fold each number has one block,
	// which replaces none, is the child of the one before, and is as Archived and Expired as that. No fold is within
	// Margin of any other kind of number, of first or last, or of those given as near.
	Outline(first, last uint64, near []uint64) []Block
	// SavedSince returns the numbers that were saved after a serial, and the present serial.
	SavedSince(serial uint64) (numbers []uint64, present uint64)
	// ShowsFork reports whether the node knows of a fork that may begin at a number or below it.
	ShowsFork(seq uint64) bool
	// Salt returns the one for a mark that has none, or zero while the network may have nodes that cannot read such marks.
	Salt() Salt
	// Outdated reports whether a block has expired for the readers that began after a number.
	Outdated(b Block, began uint64) bool
}

// pages returns the blocks from first to last, a few at a time. The first is not zero.
func pages(history History, first, last uint64) iter.Seq[[]Block] {
	return func(yield func([]Block) bool) {
		for first <= last {
			end := first + min(last-first, page-1)
			if !yield(history.Between(first, end)) {
				return
			}
			first = end + 1
		}
	}
}

// Lowest returns the lowest block that passes a test, above one block of an outline and up to the next, which does.
// The descendants of a block that passes must pass too.
func Lowest(history History, below, passing Block, test func(Block) bool) Block {
	if passing.Folded {
		sort.Search(int(passing.Seq-below.Seq-1), func(i int) bool {
			held := history.Between(below.Seq+1+uint64(i), below.Seq+1+uint64(i))
			if len(held) == 0 || !test(held[0]) {
				return false
			}
			passing = held[0]
			return true
		})
	}
	return passing
}
