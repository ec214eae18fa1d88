package publish

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// BenchmarkReaders has many HTTP streams replay the same small blocks at once.
func BenchmarkReaders(b *testing.B) {
	const readers, blocks = 200, 1000
	bodies := make([][]byte, blocks)
	for i := range bodies {
		bodies[i] = nodetest.Random(100)
	}
	l := startLone(b, "", bodies)
	l.fill()
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return httpapi.DialUnix(ctx, l.Config.DataDir)
	}
	client := http.Client{Transport: &http.Transport{DialContext: dial}}
	for b.Loop() {
		var all sync.WaitGroup
		for range readers {
			all.Go(func() {
				answer, err := client.Get("http://node/v1/events/blocks")
				if err != nil {
					b.Error(err)
					return
				}
				defer answer.Body.Close()
				left := blocks
				for lines := bufio.NewScanner(answer.Body); left > 0 && lines.Scan(); {
					if bytes.Equal(lines.Bytes(), []byte("event: block")) {
						left--
					}
				}
				if left > 0 {
					b.Errorf("a stream ended %d blocks early", left)
				}
			})
		}
		all.Wait()
	}
	b.ReportMetric(float64(b.N*readers*blocks)/b.Elapsed().Seconds(), "events/s")
}
