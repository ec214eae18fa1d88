package larkcast_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// Healthy peers soon give up on a node that they do not hear. One that hears nobody keeps calling all its contacts.
func TestANodeThatHearsOnlyAPeerWhichCannotHearItIsCutOff(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.Running(t, 6)
		mute, deaf := members[4], members[5]
		time.Sleep(3 * time.Second) // all meet and remember each other
		mute.Muted.Store(true)
		deaf.Deaf.Store(true)
		for cut := time.Now(); mute.Ready() == nil; time.Sleep(100 * time.Millisecond) {
			if time.Since(cut) > 45*time.Second {
				t.Fatal("it is still ready, though no peer has answered it for 45 s")
			}
		}
		mute.Muted.Store(false)
		must(t, mute.WaitReady(nodetest.Context(t)))
	})
}
