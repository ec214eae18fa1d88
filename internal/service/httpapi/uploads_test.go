package httpapi_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// The others overlap, so that there is never room for the large one at the moment when it asks.
func TestALargeUploadGetsItsTurnAmongOthersThatKeepComing(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() {
			for range 100 {
				c := begin(post(8 << 20))
				others.Go(func() {
					time.Sleep(time.Second + 50*time.Millisecond)
					c.Close()
				})
				time.Sleep(100 * time.Millisecond)
			}
		})
		time.Sleep(2 * time.Second)
		began := time.Now()
		large := begin(strings.Replace(post(larkcast.MaxBlockSize), "\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n", 1))
		time.Sleep(time.Millisecond)
		answerOn(t, begin(post(5)+"small"), http.StatusOK)
		if status := statusOn(t, large); status != http.StatusContinue || time.Since(began) > 2*time.Second {
			t.Errorf("it got %d after %v", status, time.Since(began))
		}
		large.Close()
	})
}

func TestUploadsThatPassAWaitingOneShutOutNoVote(t *testing.T) {
	for _, passing := range [][]int{{16 << 20}, {8 << 20, 8 << 20}, {4 << 20, 4 << 20, 4 << 20, 4 << 20}} {
		nodetest.Virtual(t, func(t *testing.T) {
			_, begin := limited(t)
			for _, size := range append([]int{larkcast.MaxBlockSize, 8 << 20, larkcast.MaxBlockSize}, passing...) { // the third waits
				begin(post(size))
				time.Sleep(time.Millisecond)
			}
			began := time.Now()
			answerOn(t, begin(request("POST /v1/votes", "vote")), http.StatusAccepted)
			if waited := time.Since(began); waited > 100*time.Millisecond {
				t.Errorf("behind %v the vote waited for %v", passing, waited)
			}
		})
	}
}
