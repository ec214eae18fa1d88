package beat

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatBeginApartFallDueTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		<-Next(4 * time.Second)
		began, slow := time.Now(), Next(4*time.Second)
		time.Sleep(700 * time.Millisecond)
		first, second := <-Next(2*time.Second), <-Next(2*time.Second)
		if first.Sub(began) != 2*time.Second || second.Sub(began) != 4*time.Second || !second.Equal(<-slow) {
			t.Errorf("they fell due after %v and %v", first.Sub(began), second.Sub(began))
		}
	})
}
