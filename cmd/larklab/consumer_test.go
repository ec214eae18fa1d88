package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const consumeCommand = "consume"

// entry is one line of an application's log. It holds the application's state and its cursor, so
// that a crash keeps both or neither.
type entry struct {
	Kind   larkcast.EventKind
	Block  larkcast.BlockID // its Hash is that of the bytes that the application got
	Cursor larkcast.Cursor
}

// readLog returns the whole lines of a log, and their length.
func readLog(path string) (entries []entry, size int, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	size = bytes.LastIndexByte(text, '\n') + 1
	for line := range bytes.Lines(text[:size]) {
		var e entry
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, 0, err
		}
		entries = append(entries, e)
	}
	return entries, size, nil
}

// consume is an application that logs every block of a node until it is killed, or its standard input
// ends. It does nothing to weed out repeats: it only resumes from the cursor in its last line.
func consume(folder, path string) {
	must := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	go func() { _, _ = io.Copy(io.Discard, os.Stdin); os.Exit(0) }()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(err)
	entries, size, err := readLog(path)
	must(errors.Join(err, file.Truncate(int64(size))))
	var cursor larkcast.Cursor
	if len(entries) > 0 {
		cursor = entries[len(entries)-1].Cursor
	}
	ctx, node, lines := context.Background(), client.Unix(folder), json.NewEncoder(file)
	commit := func(e httpapi.Event) error {
		line := entry{e.Kind, e.Block.BlockID, e.Cursor}
		if e.Kind == larkcast.EventBlock {
			digest := sha256.New()
			if err := node.Fetch(ctx, line.Block, digest); err != nil {
				return err
			}
			line.Block.Hash = larkcast.Hash(digest.Sum(nil))
		}
		must(errors.Join(lines.Encode(line), file.Sync()))
		cursor = e.Cursor
		return nil
	}
	for range time.Tick(20 * time.Millisecond) {
		if gap, ok := errors.AsType[*larkcast.GapError](node.Follow(ctx, cursor, commit)); ok {
			must(gap)
		}
	}
}
