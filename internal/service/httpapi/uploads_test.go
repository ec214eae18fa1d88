package httpapi_test

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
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

// inChunks returns a publish whose body has no declared length.
func inChunks(query string, size int) string {
	return fmt.Sprintf("POST /v1/blocks?%s HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", query, size, nodetest.Random(size))
}

func TestAnUploadInChunksWaitsForRoomAsOthersDo(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		first, second := begin(post(larkcast.MaxBlockSize)), begin(post(larkcast.MaxBlockSize))
		time.Sleep(time.Millisecond)
		time.AfterFunc(time.Second, func() { _ = errors.Join(first.Close(), second.Close()) })
		answerOn(t, begin(inChunks("", 20<<20)), http.StatusOK)
	})
}

// Each holds memory while it waits for more, so they could wait for each other.
func TestUploadsInChunksDoNotHoldEachOtherUp(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		text, began := inChunks("seq=1", 17<<20), time.Now()
		var clients sync.WaitGroup
		var taken atomic.Int32
		for range 5 {
			clients.Go(func() {
				c := begin(text[:8<<20])
				time.Sleep(100 * time.Millisecond)
				if _, _ = io.WriteString(c, text[8<<20:]); statusOn(t, c) == http.StatusOK {
					taken.Add(1)
				}
			})
		}
		if clients.Wait(); taken.Load() < 2 || time.Since(began) > time.Second {
			t.Errorf("%d were taken, after %v", taken.Load(), time.Since(began))
		}
	})
}

// Python's clients do so, and get a broken pipe if the node has closed the connection.
func TestAClientThatSendsAllBeforeItReadsGetsItsRefusal(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		finish := func(c net.Conn, rest string, status int) {
			t.Helper()
			_, err := io.WriteString(c, rest)
			must(t, err)
			answerOn(t, c, status)
		}
		const size = larkcast.MaxBlockSize
		body := strings.Repeat("x", size)
		finish(begin(post(size+1)), body+"x", http.StatusRequestEntityTooLarge)
		finish(begin(""), request("POST /v1/votes", body), http.StatusRequestEntityTooLarge)
		finish(begin(""), inChunks("", size+8<<20), http.StatusRequestEntityTooLarge)
		finish(begin(""), inChunks("stream=true", size+8<<20), http.StatusRequestEntityTooLarge)
		finish(begin(""), request("POST /v1/events/blocks", body), http.StatusBadRequest)

		// These two are slow, and give way to two more.
		chunks := inChunks("", size)
		plain, chunked := begin(post(size)+"x"), begin(chunks[:20<<20])
		time.Sleep(3 * time.Second)
		begin(post(size))
		begin(post(size))
		time.Sleep(time.Millisecond)
		finish(plain, body[1:], http.StatusTooManyRequests)
		finish(chunked, chunks[20<<20:], http.StatusTooManyRequests)
	})
}

func TestUploadsThatWaitForTheirKeysRateLeaveMemoryForAnotherKeysWideBlock(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		network := nodetest.New(t, 1)
		signer := network.ListProducers(1)[0]
		network.Members[0].Config.Signers = []crypto.Signer{signer}
		network.Network.MaxBlockBytes, network.Network.Limits.BlockBytesPerSecond = larkcast.MaxBlockSize, 2<<20
		network.Write()
		begin := serve(t, network.StartAll()[0])
		for range 4 { // one is published, one is refused, and two would wait
			begin(post(larkcast.MaxBlockSize) + string(nodetest.Random(larkcast.MaxBlockSize)))
			time.Sleep(time.Second)
		}
		began := time.Now()
		answerOn(t, begin(request(fmt.Sprintf("POST /v1/blocks?producer=%x", signer.Public()), string(nodetest.Random(larkcast.MaxBlockSize)))), http.StatusOK)
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestUpload_ToAWrongPathGetsItsRefusal(t *testing.T) {
	knownbug.Expect(t, "the client cannot send")
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		c := begin("")
		if _, err := io.WriteString(c, request("POST /v1/blokcs", strings.Repeat("x", 8<<20))); err != nil {
			t.Fatalf("the client cannot send its request: %v", err)
		}
		answerOn(t, c, http.StatusNotFound)
	})
}

func TestUpload_InChunksIsToldTheNetworksLimit(t *testing.T) {
	knownbug.Expect(t, "the answer is")
	nodetest.Virtual(t, func(t *testing.T) {
		network := nodetest.New(t, 1)
		network.Network.MaxBlockBytes = 1_000_000
		network.Write()
		c := serve(t, network.StartAll()[0])(inChunks("", larkcast.MaxBlockSize+1))
		if answer := string(answerOn(t, c, http.StatusRequestEntityTooLarge)); !strings.Contains(answer, "1000000") {
			t.Errorf("the answer is %s", answer)
		}
	})
}
