package main

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// positionsObject is one object of a positions file: a position, a set of them, or a line that follow
// printed. Other fields are the application's own.
type positionsObject struct {
	Event larkcast.EventKind `json:"event"`
	larkcast.Position
	Positions []larkcast.Position `json:"positions"`
	// Check is the checksum of the fields above. An object that follow did not print needs none.
	Check string `json:"check"`
}

func (o *positionsObject) checksum() string {
	fields := []byte(o.Event)
	for _, p := range append([]larkcast.Position{o.Position}, o.Positions...) {
		fields = position.Position(p.BlockID).Append(fields)
		fields = append(fields, p.Lineage...)
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fields))
}

// withChecksum adds the field check to a line of follow, so that damage to it cannot skip or repeat blocks.
func withChecksum(line []byte) ([]byte, error) {
	var object positionsObject
	if err := json.Unmarshal(line, &object); err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, `%s,"check":%q}`, line[:len(line)-1], object.checksum()), nil
}

// marks returns what the object says was taken.
func (o *positionsObject) marks() (marks []position.Mark, _ error) {
	if o.Check != "" && o.Check != o.checksum() {
		return nil, errors.New(`its "check" does not match, so it was damaged or edited`)
	}
	switch o.Event {
	case larkcast.EventConflict:
		return nil, nil
	case "", larkcast.EventStart, larkcast.EventBlock, larkcast.EventSibling, larkcast.EventRejected:
	default:
		return nil, fmt.Errorf("the event %q is no position", o.Event)
	}
	taken := o.Positions
	if taken == nil || o.Position != (larkcast.Position{}) {
		taken = append(taken, o.Position)
	}
	for _, p := range taken {
		if !position.Position(p.BlockID).Valid() {
			return nil, errors.New("a position needs a producer, and a seq from 1 up")
		}
		if o.Event != "" && p.Lineage == "" { // an earlier release printed it
			p.Lineage = larkcast.UnknownLineage
		}
		mark, err := position.Parse(position.Position(p.BlockID), p.Lineage)
		if err != nil {
			return nil, err
		}
		marks = append(marks, mark)
	}
	return marks, nil
}

// readPositions returns the cursor after the positions in a file, or in standard input for "-".
// With no object in it the cursor is empty.
func readPositions(path string) (larkcast.Cursor, error) {
	if path == "-" {
		return parsePositions(os.Stdin, "standard input")
	}
	file, err := os.Open(path)
	if err != nil {
		return "", fmt.Errorf("%w; for a first run, give an empty file", err)
	}
	defer file.Close()
	return parsePositions(file, path)
}

func parsePositions(source io.Reader, name string) (larkcast.Cursor, error) {
	const byteOrderMark = "\ufeff"
	text := bufio.NewReader(source)
	if start, _ := text.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		_, _ = text.Discard(len(byteOrderMark)) // it is in the buffer
	}
	marks, decoder := position.Marks{}, jsontext.NewDecoder(text)
	for count := 1; ; count++ {
		var object positionsObject
		var taken []position.Mark
		err := json.UnmarshalDecode(decoder, &object, json.MatchCaseInsensitiveNames(true))
		if err == nil {
			taken, err = object.marks()
		}
		switch {
		case errors.Is(err, io.EOF) && count == 1:
			return "", nil
		case errors.Is(err, io.EOF):
			return larkcast.Cursor(stream.Cursor(marks.Sorted()).String()), nil
		case err != nil:
			return "", fmt.Errorf("%s, object %d: %w: mend it, or remove it to go by the others, which may repeat its blocks", name, count, err)
		}
		marks.Advance(taken...)
	}
}
