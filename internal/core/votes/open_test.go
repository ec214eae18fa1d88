package votes

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

func TestANodeThatRestartsInAStormOnFifteenMbitGetsItsWindow(t *testing.T) {
	knownbug.Expect(t, "from before the start never came")
	w := newWorld(t, 3, 0, func(w *world) { w.nodes[2].up, w.nodes[2].down = 10*mbit, 15*mbit })
	n := w.nodes[2]
	storm := func(tenths int) (cast []string) {
		for range tenths {
			cast = append(cast, w.nodes[0].round(500, 128)...)
			w.run(100 * time.Millisecond)
		}
		return cast
	}
	n.dead = true
	storm(30)
	due := storm(20)
	n.dead = false
	n.start()
	storm(50)
	w.run(Window)
	n.expectEarly(due[:len(due)-500])
}
