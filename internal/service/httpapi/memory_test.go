package httpapi_test

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func request(line, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body)
}

func statusOn(t *testing.T, c net.Conn) int {
	answer, err := http.ReadResponse(bufio.NewReader(c), nil) //nolint:bodyclose // a stream, which ends with its connection
	must(t, err)
	return answer.StatusCode
}

// placeOf returns the positions of so many producers that no node lists.
func placeOf(t *testing.T, producers int) string {
	place := httpapi.Place{Positions: make([]larkcast.Position, producers)}
	for i := range place.Positions {
		p := &place.Positions[i]
		binary.BigEndian.PutUint64(p.Producer[:], uint64(i+1))
		p.Seq, p.Hash, p.Lineage = 1_000_000, larkcast.Hash{1}, "8000000000000000"
	}
	text, err := json.Marshal(place)
	must(t, err)
	return string(text)
}

func allocatedMiB() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc >> 20
}

func TestAListOfEmptyEntriesIsRefusedBeforeItTakesMemory(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		for _, text := range []string{
			request("POST /v1/events/blocks", `{"positions":[`+strings.Repeat("{},", 1<<20)+`{}]}`),
			request("PUT /v1/members", `{"voters":[],"producers":[`+strings.Repeat("null,", 1<<20)+`null]}`),
		} {
			before := allocatedMiB()
			answerOn(t, begin(text), http.StatusBadRequest)
			if took := allocatedMiB() - before; took > 30 {
				t.Errorf("%.22s took %d MiB", text, took)
			}
		}
	})
}

func TestStreamsShareABoundOnPositionsOfUnknownProducers(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		text := request("POST /v1/events/blocks", placeOf(t, 20_000))
		first := begin(text)
		if statusOn(t, first) != http.StatusOK || statusOn(t, begin(text)) != http.StatusOK {
			t.Fatal("two such streams fit")
		}
		if status := statusOn(t, begin(text)); status != http.StatusTooManyRequests {
			t.Fatalf("the third got %d", status)
		}
		if status := statusOn(t, begin(request("POST /v1/events/blocks", placeOf(t, 50)))); status != http.StatusOK {
			t.Fatalf("an ordinary stream got %d", status)
		}
		first.Close()
		for patience := time.Now().Add(30 * time.Second); statusOn(t, begin(text)) != http.StatusOK; {
			if time.Now().After(patience) {
				t.Fatal("a stream that ended has kept its share")
			}
		}
	})
}

func TestAPlaceHoldsAPositionForEachMember(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		// The consumer is looked for once the place has been read.
		answerOn(t, begin(request("POST /v1/events/blocks?consumer=nobody", placeOf(t, larkcast.MaxMembers))), http.StatusNotFound)
	})
}

func TestABatchIsChargedForItsVotesAndNotOnlyForItsBytes(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		for range 2 { // These take two thirds of the memory.
			_, _ = begin(post(larkcast.MaxBlockSize)).Write(make([]byte, 8<<20))
		}
		tiny := `{"votes":[` + strings.Repeat(`"AA==",`, 500_000) + `""]}`
		answerOn(t, begin(request("POST /v1/votes/batch", tiny)), http.StatusTooManyRequests)
	})
}

func TestAnUploadThatGivesWayIsToldToTryAgain(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		answers := make(chan int, 5)
		for range cap(answers) {
			c := begin(post(larkcast.MaxBlockSize))
			_, _ = c.Write(make([]byte, 8<<20))
			go func() {
				if answer, err := http.ReadResponse(bufio.NewReader(c), nil); err == nil {
					answers <- answer.StatusCode
					answer.Body.Close()
				}
			}()
		}
		time.Sleep(2100 * time.Millisecond)
		begin(post(larkcast.MaxBlockSize))
		if status := <-answers; status != http.StatusTooManyRequests {
			t.Fatal(status)
		}
	})
}

// stalledWriter is a client that reads no answer until it is let go.
type stalledWriter struct {
	*httptest.ResponseRecorder
	status  chan int
	release <-chan struct{}
}

func (w stalledWriter) WriteHeader(status int) { w.status <- status }

func (w stalledWriter) Write(b []byte) (int, error) {
	<-w.release
	return len(b), nil
}

func TestLargeAnswersThatAreNotReadShareABound(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		network := nodetest.New(t, 1)
		network.ListProducers(20_000)
		m := network.Members[0].Start()
		api, release := m.Serve(), make(chan struct{})
		var clients sync.WaitGroup
		defer clients.Wait()
		defer close(release)
		get := func(path string) int {
			w := stalledWriter{httptest.NewRecorder(), make(chan int), release}
			clients.Go(func() { api.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)) })
			return <-w.status
		}
		for sent := 0; get("/v1/members") == http.StatusOK; sent++ {
			if sent > 60 {
				t.Fatal("over 80 MB of answers are waiting to be read")
			}
		}
		if status := get("/v1/status"); status != http.StatusOK {
			t.Errorf("a small answer got %d", status)
		}
	})
}

func TestRepeatedCreationsOfALargeConsumerShareTheBoundOnAnswers(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		api, release := nodetest.New(t, 1).Members[0].Start().Serve(), make(chan struct{})
		var clients sync.WaitGroup
		defer clients.Wait()
		defer close(release)
		put := func(name string, producers int) int {
			w := stalledWriter{httptest.NewRecorder(), make(chan int), release}
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/consumers/"+name, strings.NewReader(placeOf(t, producers)))
			clients.Go(func() { api.ServeHTTP(w, r) })
			return <-w.status
		}
		status := put("large", 20_000)
		for sent := 0; status == http.StatusOK && sent < 40; sent++ {
			status = put("large", 0)
		}
		if status != http.StatusTooManyRequests {
			t.Fatalf("with over 70 MB of answers waiting to be read, a repeat got %d", status)
		}
		if status := put("new", 20_000); status != http.StatusOK {
			t.Errorf("a consumer was created, and the answer was %d", status)
		}
		for range 2 {
			if status := put("small", 10); status != http.StatusOK {
				t.Errorf("a small consumer got %d", status)
			}
		}
	})
}

func TestStreamsOfALargeConsumerTakeLittleMemoryBeforeTheyAreRefused(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		if status := statusOn(t, begin(request("PUT /v1/consumers/large", placeOf(t, 30_000)))); status != http.StatusOK {
			t.Fatal(status)
		}
		before := liveMiB()
		most := before
		var streams []net.Conn
		for range 80 {
			streams = append(streams, begin(request("GET /v1/events/blocks?consumer=large", "")))
		}
		for _, c := range streams {
			statusOn(t, c)
			most = max(most, liveMiB())
		}
		t.Logf("the streams took %d MiB", most-before)
		if most-before > 180 {
			t.Error("one stream needs about 20 MiB, and the others were refused")
		}
	})
}

// The collector counts what is allocated during its cycle as live, so on a busy machine garbage is memory too.
func TestARefusedStreamOfALargeConsumerAllocatesLittle(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		if status := statusOn(t, begin(request("PUT /v1/consumers/large", placeOf(t, 30_000)))); status != http.StatusOK {
			t.Fatal(status)
		}
		follow := func() int { return statusOn(t, begin(request("GET /v1/events/blocks?consumer=large", ""))) }
		if status := follow(); status != http.StatusOK {
			t.Fatal(status)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 79 {
			if status := follow(); status != http.StatusTooManyRequests {
				t.Fatal(status)
			}
		}
		runtime.ReadMemStats(&after)
		if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 50 {
			t.Errorf("79 refusals allocated %d MiB", took)
		}
	})
}

// unreadStreamKiB returns the memory of a stream of votes whose reader has fallen behind.
func unreadStreamKiB(t *testing.T) int {
	_, begin := limited(t)
	votes := `{"votes":[` + strings.Repeat(`"`+strings.Repeat("AAAA", 333)+`",`, 99) + `"AAAA"]}`
	answerOn(t, begin(request("POST /v1/votes/batch", votes)), http.StatusAccepted)
	const streams = 200
	before := liveMiB()
	buffers := 0
	for range streams {
		c := begin(request("GET /v1/events/votes?window=true", ""))
		_, err := io.ReadFull(c, make([]byte, 1000))
		must(t, err)
		synctest.Wait()
		buffers += nodetest.BufferBytes(c)
	}
	return ((liveMiB()-before)<<10 - buffers>>10) / streams
}

func TestUnreadStreamsOnBothListenersFitTheStatedMemory(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		const leftMiB = 100 // by publishers, uploads, answers and consumers at their limits
		if took := 2 * httpapi.MaxConnections * unreadStreamKiB(t) >> 10; took > leftMiB {
			t.Errorf("two listeners full of streams would take %d MiB", took)
		}
	})
}

func TestStreamsOfVotesThatAreNotReadTakeLittleMemory(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		each := unreadStreamKiB(t)
		t.Logf("each stream takes %d KiB", each)
		if each > 120 {
			t.Error("a listener full of them would take a quarter of the stated memory")
		}
	})
}

func TestSmallBodiesOfUnknownLengthTakeLittleRoom(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		const head = "POST /v1/consumers/nobody/ack HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
		for i := range 8 {
			if status := statusOn(t, begin(head)); status != http.StatusContinue {
				t.Fatalf("request %d got %d", i, status)
			}
		}
	})
}

func TestTooLongAListGets413(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		_, begin := limited(t)
		key := `"` + larkcast.Key{1}.String() + `"`
		members := `{"voters":[],"producers":[` + strings.Repeat(key+",", larkcast.MaxMembers) + key + `]}`
		answerOn(t, begin(request("PUT /v1/members", members)), http.StatusRequestEntityTooLarge)
		position := `{"producer":` + key + `}`
		place := `{"positions":[` + strings.Repeat(position+",", 2*larkcast.MaxMembers) + position + `]}`
		answerOn(t, begin(request("POST /v1/events/blocks", place)), http.StatusRequestEntityTooLarge)
	})
}
