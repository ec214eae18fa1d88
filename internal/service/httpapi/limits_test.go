package httpapi_test

import (
	"bufio"
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// limited serves a ready node as the daemon does, and returns a way to begin raw requests.
func limited(t *testing.T) (*nodetest.Member, func(head string) net.Conn) {
	network := nodetest.New(t, 1)
	network.Network.MaxBlockBytes = larkcast.MaxBlockSize
	network.Write()
	m := network.StartAll()[0]
	return m, serve(t, m)
}

// serve returns a function that sends the beginning of a request to a node, on a connection of its own.
func serve(t *testing.T, m *nodetest.Member) func(head string) net.Conn {
	l := nodetest.Listen(t)
	server := &http.Server{Handler: httpapi.New(m.Node, httpapi.Options{Metrics: http.NotFoundHandler()})}
	go func() { _ = httpapi.Serve(server, l, httpapi.MaxConnections) }()
	t.Cleanup(func() { server.Close() })
	return func(head string) net.Conn {
		c, err := nodetest.Dial(t, l.Addr().String())
		must(t, err)
		t.Cleanup(func() { c.Close() })
		_, _ = io.WriteString(c, head) // the server may have turned it away
		return c
	}
}

func post(size int) string {
	return fmt.Sprintf("POST /v1/blocks HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", size)
}

func answerOn(t *testing.T, c net.Conn, status int) []byte {
	t.Helper()
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != status {
		t.Fatalf("got %s, want %d: %.200s, %v", answer.Status, status, body, err)
	}
	return body
}

// liveMiB returns what a collection finds in use. The heap's size would add the garbage that the server has made since.
func liveMiB() int {
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int(live[0].Value.Uint64() >> 20)
}

func TestStalledUploadsTakeBoundedMemoryAndShutNobodyOut(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		body, before := nodetest.Random(larkcast.MaxBlockSize), liveMiB()
		var last net.Conn
		for range 30 {
			last = begin(post(len(body)))
			_, _ = last.Write(body[:len(body)-1]) // one that has had its turn is cut off
		}
		if grown := liveMiB() - before; grown > 100 {
			t.Errorf("30 stalled uploads take %d MiB", grown)
		}
		answerOn(t, begin(post(5)+"small"), http.StatusOK)
		time.Sleep(2100 * time.Millisecond)
		answerOn(t, begin(post(len(body))+string(body)), http.StatusOK)
	})
}

func TestAFirstTryThatFindsNoRoomCanBeRetried(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 1)
		key := net.ListProducers(1)[0]
		net.Members[0].Config.Signers = []crypto.Signer{key}
		server := nodetest.Server(t, net.StartAll()[0].Serve())
		publish := func(query string, body io.Reader, size int64) int {
			request, err := http.NewRequest(http.MethodPost, server.URL+"/v1/blocks?"+query, body)
			must(t, err)
			request.ContentLength = size
			answer, err := server.Client().Do(request)
			if err != nil {
				return 0
			}
			defer answer.Body.Close()
			return answer.StatusCode
		}
		stalled, end := io.Pipe()
		for range 9 {
			go publish("", stalled, larkcast.MaxBlockSize/2)
		}
		time.Sleep(100 * time.Millisecond)
		query, body := "request=one&producer="+larkcast.Key(key[32:]).String(), nodetest.Random(8<<20)
		for range 6 {
			go publish("", stalled, larkcast.MaxBlockSize/2)
		}
		time.Sleep(100 * time.Millisecond)
		first := publish(query, bytes.NewReader(body), int64(len(body)))
		end.CloseWithError(io.ErrClosedPipe)
		time.Sleep(time.Minute)
		if retry := publish(query+"&retry=true", bytes.NewReader(body), int64(len(body))); first != http.StatusTooManyRequests || retry != http.StatusOK {
			t.Errorf("the first try got %d, and the retry %d", first, retry)
		}
	})
}

// The time also runs out if it is the node that was paused, and a client does not repeat what is called invalid.
func TestAnUploadThatTimesOutMayBeRepeated(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		for _, head := range []string{post(10), strings.Replace(post(10), "/v1/blocks", "/v1/blocks?stream=true", 1)} {
			answerOn(t, begin(head+"half"), http.StatusTooManyRequests)
		}
	})
}

func TestAnUploadWithNoRoomIsRefusedBeforeItsBody(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		statuses := make(chan int, 12)
		for range cap(statuses) {
			c := begin(post(larkcast.MaxBlockSize))
			go func() {
				if answer, err := http.ReadResponse(bufio.NewReader(c), nil); err == nil {
					statuses <- answer.StatusCode
					answer.Body.Close()
				}
			}()
		}
		if status := <-statuses; status != http.StatusTooManyRequests {
			t.Fatal(status)
		}
	})
}

func TestSlowReadersTakeLittleMemoryAndGetTheWholeBlock(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		m, begin := limited(t)
		body := nodetest.Random(larkcast.MaxBlockSize)
		id := m.MustPublish(body)
		synctest.Wait() // a publish returns while its parity is still being computed
		before := liveMiB()
		var readers []*http.Response
		for range 30 {
			answer, err := http.ReadResponse(bufio.NewReader(begin(fmt.Sprintf("GET /v1/blocks/%s/1 HTTP/1.1\r\nHost: node\r\n\r\n", id.Producer))), nil)
			must(t, err)
			defer answer.Body.Close()
			readers = append(readers, answer) //nolint:bodyclose // closed when the test ends
		}
		if grown := liveMiB() - before; grown > 16 {
			t.Errorf("30 slow readers take %d MiB", grown)
		}
		if got, err := io.ReadAll(readers[29].Body); err != nil || !bytes.Equal(got, body) {
			t.Errorf("read %d bytes: %v", len(got), err)
		}
	})
}

func TestLongHeadersAreServedButFewAtATime(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		long := "GET /readyz HTTP/1.1\r\nHost: node\r\nFiller: " + strings.Repeat("x", 33<<10)
		for range 40 {
			c := begin(long + "\r\nConnection: close\r\n\r\n")
			answerOn(t, c, http.StatusOK)
			_, _ = io.ReadAll(c)
		}
		ended := make(chan struct{}, 17)
		for range cap(ended) {
			c := begin(long)
			must(t, c.SetReadDeadline(time.Now().Add(5*time.Second)))
			go func() {
				if n, _ := c.Read(make([]byte, 1)); n > 0 {
					ended <- struct{}{}
				}
			}()
		}
		select {
		case <-ended:
		case <-nodetest.Context(t).Done():
			t.Fatal("none of 17 stalled long requests was turned away")
		}
		answerOn(t, begin("GET /readyz HTTP/1.1\r\nHost: node\r\n\r\n"), http.StatusOK)
	})
}

func TestAPublisherThatHalfClosesIsToldItsNumber(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		for seq := 1; seq <= 20; seq++ {
			c := begin(post(2) + fmt.Sprintf("%02d", seq))
			must(t, nodetest.CloseWrite(c))
			answer, err := io.ReadAll(c)
			if err != nil || !strings.Contains(string(answer), fmt.Sprintf(`"seq":%d,`, seq)) {
				t.Fatalf("%v: %s", err, answer)
			}
		}
	})
}

// The first try's last byte is held back, as a busy node or a slow path would.
func TestATryThatItsRetryOvertakesMakesNoSecondBlock(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		first := begin(post(2) + "a")
		answerOn(t, begin(post(2)+"ab"), http.StatusOK)
		_, err := io.WriteString(first, "b")
		must(t, errors.Join(err, nodetest.CloseWrite(first)))
		if answer, _ := io.ReadAll(first); strings.Contains(string(answer), `"seq":2,`) {
			t.Error("the first try has made a second block")
		}
	})
}
