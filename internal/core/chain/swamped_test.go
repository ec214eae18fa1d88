package chain_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// laggard returns a node that lags, and four blocks of a third key that nobody has yet. If behind, it lacks a block of each other key.
func laggard(t *testing.T, behind bool, size int) (n *node, headers []*block.Header, body []byte) {
	w := newWorld(t, 5, 3)
	n, body = w.nodes[4], w.body(size)
	var prev ident.Hash
	for seq := range uint64(4) {
		headers = append(headers, w.sign(2, seq+1, prev, body))
		prev = headers[seq].Hash
	}
	if behind {
		n.Validate = func(h *block.Header) judge.Verdict {
			if h.Producer == headers[0].Producer {
				return judge.Accept
			}
			return judge.NotYet
		}
		w.nodes[0].publish(100)
		w.nodes[1].publish(100)
	}
	n.late = 100 * time.Millisecond
	w.until(15*time.Second, "it lags", func() bool { return n.env.Lag() > 0 && n.Ready() != behind })
	return n, headers, body
}

func TestASwampedNodeThatIsBehindShedsSmallPushesAboveAGapAndFetchesThemLater(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size, lost, shed int
		swamped, behind  bool
	}{
		"above a gap":     {size: 2000, lost: 1, swamped: true, behind: true, shed: 2},
		"with no gap":     {size: 2000, swamped: true, behind: true},
		"large blocks":    {size: 100_000, lost: 1, swamped: true, behind: true},
		"while ready":     {size: 2000, lost: 1, swamped: true},
		"if it only lags": {size: 2000, lost: 1, behind: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, headers, body := laggard(t, c.behind, c.size)
			w := n.world
			swamp := func() {
				if c.swamped {
					n.env.NoteSwamped()
				}
			}
			for _, h := range headers[c.lost:] {
				swamp()
				n.push(h, body)
				w.run(time.Second)
			}
			if shed := int(n.count("drop_block_behind_gap")); shed != c.shed || !n.holds(headers[c.lost:len(headers)-shed]...) {
				t.Fatalf("it has shed %d, and holds %v", shed, n.Store.Ranges(headers[0].Producer))
			}
			for _, h := range headers {
				w.nodes[3].push(h, body)
			}
			w.until(10*time.Second, "it has every block", func() bool { swamp(); return n.holds(headers...) })
		})
	}
}

func TestASwampedNodeTakesPushesAgainOnceTheGapIsAwaited(t *testing.T) {
	t.Parallel()
	n, headers, body := laggard(t, true, 2000)
	n.push(headers[1], body)
	n.world.run(time.Second)
	n.turn(func() {
		n.env.NoteSwamped()
		for _, step := range []struct {
			seq  int
			want spread.Verdict
		}{{3, spread.Refused}, {1, spread.Wanted}, {3, spread.Wanted}, {4, spread.Wanted}} {
			if got := n.bulk.Admit(headers[step.seq-1]); got != step.want {
				t.Errorf("the verdict on block %d is %v, not %v", step.seq, got, step.want)
			}
		}
	})
}
