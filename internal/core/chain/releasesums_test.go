package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// The history has a fork, a missing parent and a hole. The sum is what 977975b4 sends for it. With any other,
// the two releases would send each other their heads at every poll.
func TestADigestHasTheSumOfTheOldestRelease(t *testing.T) {
	t.Parallel()
	const want = 1888517383
	w := relayWorld(t)
	n := w.nodes[1]
	for i, seq := range []uint64{1, 1, 2, 4} {
		body := []byte{byte(i)}
		n.push(w.sign(0, seq, ident.Hash{byte(seq - 1)}, body), body)
	}
	w.run(5 * time.Second)
	if got := n.Sums(12345)[w.nodes[0].key[0]>>4]; got != want {
		t.Errorf("the sum is %d", got)
	}
}
