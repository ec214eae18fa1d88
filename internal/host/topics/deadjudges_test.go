package topics

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestSoundSubscribersFindEachOtherAmongDeadJudges(t *testing.T) {
	knownbug.Expect(t, "counts 0 of topic_accepted")
	inWorld(t, func(w *world) {
		for range 200 { // so many that chance does not link the others
			w.add().subscribe(func(context.Context, []Message) ([]judge.Verdict, error) { return nil, errors.New("dead") })
		}
		sound := w.subscribers(8)
		time.Sleep(2 * rotateEvery) // a young topic changes its links sooner
		for range 20 {
			sound[0].post([]byte("again and again"))
			time.Sleep(time.Second)
		}
		for _, n := range sound {
			n.wantCount("topic_accepted", 1)
		}
	})
}
