package answers

import (
	"fmt"
	"os"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestALargeFileIsRewrittenWithoutHoldingUpTheBook(t *testing.T) {
	s := newShelf(t)
	s.publish("first", "", 1)
	content := func(seq uint64) Content { return Content{Producer: key, Hash: ident.Hash{1}, Label: fmt.Sprint(seq)} }
	const last = 3 * spareLines
	fill := func(request string) {
		for seq := uint64(2); seq <= last; seq++ {
			s.record(entry{Content: content(seq), seq: seq, request: sumOf(request + fmt.Sprint(seq)), made: s.clock()})
		}
	}
	s.lock()
	fill("a")
	s.unlock()
	s.Close()
	s.reopen()
	before, err := os.Open(s.file.path) // so that no later file can have its inode
	must(t, err)
	defer before.Close()
	replaced := func() bool {
		old, err := before.Stat()
		must(t, err)
		now, err := os.Stat(s.file.path)
		must(t, err)
		return !os.SameFile(old, now)
	}
	s.lock()
	fill("b")
	fill("c")
	if replaced() {
		t.Error("it was rewritten under the lock")
	}
	s.unlock()
	s.Close()
	if !replaced() {
		t.Error("it was never rewritten")
	}
	s.reopen()
	for seq := uint64(2); seq <= last; seq++ {
		if e, _ := s.ledgerOf(key).find(content(seq), seq); e.request != sumOf(fmt.Sprint("c", seq)) {
			t.Fatalf("block %d has an ID with the sum %x", seq, e.request)
		}
	}
}
