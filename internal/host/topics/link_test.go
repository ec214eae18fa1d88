package topics

import (
	"testing"
	"time"
)

// A writer that has had its turn can wait for the mutex while its link ends and messages expire.
func TestAWriterThatIsLateLeavesItsEndedLinkAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.subscribers(1)[0]
		n.stranger(100).send(frame{kind: kindSubscribe})
		time.Sleep(time.Second)
		topic := n.subscription(name)
		topic.mu.Lock()
		l := topic.neighbours.links[0]
		l.lanes[0].offers.push(tagsOf([]byte("offered"))...)
		topic.unlink(l)
		topic.mu.Unlock()
		n.stranger(101).give(0, []byte("expires"))
		time.Sleep(2 * stageTime)

		_, err := topic.writeAll(l)
		topic.mu.Lock()
		defer topic.mu.Unlock()
		if err == nil || len(topic.pulls.open) > 0 {
			w.Errorf("the writer got %v, and opened %d pulls", err, len(topic.pulls.open))
		}
	})
}
