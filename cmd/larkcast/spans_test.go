package main

import (
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// cut takes nine tenths of a body for public transactions of 400 bytes, and gives them no IDs.
func cut(body []byte) (spans []larkcast.Span, public []larkcast.Transaction) {
	for at := 0; at+400 <= len(body); at += 400 {
		if at%4000 != 0 {
			spans, public = append(spans, larkcast.Span{Offset: at, Length: 400}), append(public, larkcast.Transaction{Data: body[at:][:400]})
		}
	}
	return spans, public
}

func fileWith(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestTheCommandsSpansFindWhatASidecarHasPooled(t *testing.T) {
	net := nodetest.New(t, 4)
	m := net.Members[1]
	m.Config.PoolSize = 8 << 20
	producer := net.StartAll()[0]
	producer.Serve()
	m.Serve()
	sidecar := client.Unix(m.Config.DataDir)
	defer sidecar.Close()
	for range 4 {
		body := nodetest.Random(400_000)
		spans, public := cut(body)
		must(t, sidecar.AddToPool(t.Context(), public...))
		must(t, exec.Command("larkcast", "publish", "--data", producer.Config.DataDir, "--spans", fileWith(t, httpapi.FormatSpans(spans)), fileWith(t, body)).Run())
	}
	if status, err := m.Status(); err != nil || status.Events["known_bytes"] < 360_000 {
		t.Errorf("the node counted %v: %v", status.Events, err)
	}
}

// BenchmarkSpans is BenchmarkPublish for blocks of which the other nodes hold nine tenths. It also times the filling of one pool.
func BenchmarkSpans(b *testing.B) {
	eachSize(b, 4, func(b *testing.B, n *bench) {
		spans, public := cut(n.body)
		for i := range spans {
			spans[i].ID = sha256.Sum256(public[i].Data)
		}
		n.time(b, "fill-go", func() error { return n.AddToPool(public...) })
		n.time(b, "fill-http", func() error {
			for batch := range slices.Chunk(public, 1000) {
				if err := n.http.AddToPool(b.Context(), batch...); err != nil {
					return err
				}
			}
			return nil
		})
		filled := func(name string, publish func() error) {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					for _, m := range n.others {
						must(b, m.AddToPool(public...))
					}
					b.StartTimer()
					must(b, publish())
				}
			})
		}
		d, list, file := larkcast.Draft{Body: n.body, Known: spans}, fileWith(b, httpapi.FormatSpans(spans)), fileWith(b, n.body)
		filled("plain", func() error {
			_, err := n.Publish(b.Context(), larkcast.NextSeq, n.body)
			return err
		})
		filled("go", func() error {
			_, err := n.PublishDraft(b.Context(), d)
			return err
		})
		filled("http", func() error {
			_, err := n.http.PublishDraft(b.Context(), d, time.Minute)
			return err
		})
		filled("command", func() error { return n.command("publish", "--spans", list, file) })
	}, func(c *larkcast.Config) { c.PoolSize = 64 << 20 })
}
