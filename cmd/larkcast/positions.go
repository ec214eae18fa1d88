package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/go-json-experiment/json"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
	"github.com/larkcast/larkcast/internal/storage/position"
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

// positions returns the blocks that the object says were taken.
func (o *positionsObject) positions() ([]larkcast.Position, error) {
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
	for i, p := range taken {
		if !position.Position(p.BlockID).Valid() {
			return nil, errors.New("a position needs a producer, and a seq from 1 up")
		}
		if o.Event != "" && p.Lineage == "" { // an earlier release printed it
			taken[i].Lineage = larkcast.UnknownLineage
		}
	}
	return taken, nil
}

// latest is the last position of each producer.
type latest map[larkcast.Key]larkcast.Position

// readPositions reads a file, or standard input for "-". With no object in it the result is nil.
func readPositions(path string) (latest, error) {
	if path == "-" {
		return parsePositions(os.Stdin, "standard input")
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w; for a first run, give an empty file", err)
	}
	defer file.Close()
	return parsePositions(file, path)
}

func parsePositions(source io.Reader, name string) (latest, error) {
	reached, marks, decoder := latest{}, position.Marks{}, strictjson.NewDecoder(source)
	for count := 1; ; count++ {
		var object positionsObject
		var taken []larkcast.Position
		err := json.UnmarshalDecode(decoder, &object, json.MatchCaseInsensitiveNames(true))
		if err == nil {
			taken, err = object.positions()
		}
		for i := 0; i < len(taken) && err == nil; i++ {
			err = reached.advance(marks, taken[i])
		}
		switch {
		case errors.Is(err, io.EOF) && count == 1:
			return nil, nil
		case errors.Is(err, io.EOF):
			return reached, nil
		case err != nil:
			return nil, fmt.Errorf("%s, object %d: %w: mend it, or remove it to go by the others, which may repeat its blocks", name, count, err)
		}
	}
}

// advance leaves a position as it was written unless earlier ones add to it, so that the node which gave it can read it.
func (l latest) advance(marks position.Marks, p larkcast.Position) error {
	mark, err := position.Parse(position.Position(p.BlockID), p.Lineage)
	if err != nil {
		return err
	}
	marks.Advance(mark)
	if all := marks[p.Producer]; all != mark {
		p = larkcast.Position{BlockID: larkcast.BlockID(all.Position), Lineage: all.Lineage()}
	}
	l[p.Producer] = p
	return nil
}
