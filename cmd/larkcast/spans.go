package main

import (
	"os"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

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
