package main

import (
	"os"
	"sync"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// expectSpans returns the call that gives a file's spans once the block has ended, whose builder may write them.
// A pipe is read meanwhile, since its writer may wait for that.
func expectSpans(path string) func() ([]larkcast.Span, error) {
	read := sync.OnceValues(func() ([]larkcast.Span, error) { return readSpans(path) })
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		go func() { _, _ = read() }()
	}
	return read
}

// readSpans returns the spans in a file, if one is named.
func readSpans(path string) ([]larkcast.Span, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return httpapi.ReadSpans(file)
}
