package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// A validator returns with a sealed history that has expired elsewhere. If it lacks the last blocks, nothing names the others.
func TestASearchEndsThoughASentryDoesNotTakeItsValidatorsSealedBlocks(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{false, true} {
		a := newAgreeing(t)
		producer, joiner := a.nodes[0], a.plain
		if a.run(5 * time.Second); !whole {
			a.hidden.kill()
		}
		producer.publishMany(3, 100)
		a.run(5 * time.Second)
		if producer.kill(); whole {
			a.hidden.kill()
		}
		a.give(a.nodes[1:11], a.removal())
		a.run(sealedAfter + time.Minute)
		a.hidden.restart(nil)
		joiner.restart(memfs.New())
		if a.ready(joiner); whole {
			joiner.wantStream(time.Minute, 6)
			continue
		}
		f := stream.Follow(joiner.Store, nil)
		a.until(time.Minute, "the stream has a gap", func() bool { return slices.ContainsFunc(events(f), isGap) })
	}
}
