// Package layouts compares ways to make one block durable. Run it on the disk in question with
//
//	TMPDIR=/that/disk go test ./journal/alternatives/layouts -bench . -benchtime 200x
package layouts

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var record = make([]byte, 229)

func must(b *testing.B, errs ...error) {
	if err := errors.Join(errs...); err != nil {
		b.Fatal(err)
	}
}

func create(b *testing.B, path string) *os.File {
	f, err := os.Create(path)
	must(b, err)
	return f
}

func writeSynced(f *os.File, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := f.Write(part); err != nil {
			return err
		}
	}
	return f.Sync()
}

// BenchmarkLayouts saves with each layout in turn, so that all meet the same load on the disk.
func BenchmarkLayouts(b *testing.B) {
	for _, size := range []int{1000, 1_500_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path, body := b.TempDir(), make([]byte, size)
			_, _ = rand.Read(body)
			dir, err := os.Open(path)
			must(b, err)
			segment, bodies, log := create(b, path+"/segment"), create(b, path+"/bodies"), create(b, path+"/log")
			layouts := map[string]func(n int){
				"segment": func(int) { must(b, writeSynced(segment, record, body)) },
				"log":     func(int) { must(b, writeSynced(bodies, body), writeSynced(log, record)) },
				"file": func(n int) {
					f := create(b, filepath.Join(path, fmt.Sprint(n)))
					must(b, writeSynced(f, record, body), f.Close(), dir.Sync())
				},
			}
			times := map[string][]time.Duration{}
			for n := 0; b.Loop(); n++ {
				for name, save := range layouts {
					start := time.Now()
					save(n)
					times[name] = append(times[name], time.Since(start))
				}
			}
			for name, took := range times {
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1000, name+"-p50-ms")
				b.ReportMetric(took[len(took)*95/100].Seconds()*1000, name+"-p95-ms")
			}
			must(b, dir.Close(), segment.Close(), bodies.Close(), log.Close())
		})
	}
}
