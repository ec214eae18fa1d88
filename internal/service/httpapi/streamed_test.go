package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

const streamedHead = "POST /v1/blocks?stream=true HTTP/1.1\r\nHost: node\r\n"

func TestABrokenBodyAbandonsAStreamedPublish(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m, begin := limited(t)
		const chunked = "Transfer-Encoding: chunked\r\n\r\n4\r\npart\r\n"
		for range 10 { // more in all than may be open
			for _, broken := range []string{chunked, chunked + "4\r\npa", "Content-Length: 5\r\n\r\npart"} {
				c := begin(streamedHead + broken)
				must(t, nodetest.CloseWrite(c))
				answerOn(t, c, http.StatusBadRequest)
			}
		}
		c := begin(streamedHead + chunked)
		_, err := io.WriteString(c, "2\r\nly\r\n0\r\n\r\n")
		must(t, err)
		must(t, nodetest.CloseWrite(c))
		answerOn(t, c, http.StatusOK)
		if b, err := m.Fetch(larkcast.BlockID{Producer: m.Key(), Seq: 1}); err != nil || string(b.Body) != "partly" {
			t.Errorf("block 1 is %q: %v", b.Body, err)
		}
	})
}

func TestAStreamedPublishIsRefusedAsAPlainOneIs(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		m, begin := limited(t)
		c := newCaller(t, m)
		c.refused("POST /v1/blocks?stream=true&seq=2", "body", http.StatusConflict, "wrong_seq")
		answerOn(t, begin(request("POST /v1/blocks?stream=maybe", "body")), http.StatusBadRequest)
		answerOn(t, begin(streamedHead+"Content-Length: 0\r\n\r\n"), http.StatusBadRequest)
		answerOn(t, begin(request("POST /v1/blocks?stream=true&spans=true", "body")), http.StatusBadRequest)
		large := begin(fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n", streamedHead, larkcast.MaxBlockSize+1))
		_, _ = large.Write(append(make([]byte, larkcast.MaxBlockSize+1), "\r\n0\r\n\r\n"...))
		answerOn(t, large, http.StatusRequestEntityTooLarge)
	})
}
