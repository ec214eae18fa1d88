package httpapi

import (
	"encoding/binary"
	"encoding/json"
	"sync/atomic"

	"github.com/larkcast/larkcast"
)

// blockTexts has the JSON of the blocks that streams have lately handed over, so that each is encoded once for all readers.
// Only the cursor is a reader's own. A block's hash and number pick its place, and a later one takes that.
type blockTexts [1024]atomic.Pointer[blockText]

type blockText struct {
	of blockFacts
	// upToCursor ends with the quote that opens the cursor, which needs no escapes.
	upToCursor []byte
}

// blockFacts is all that a BlockEvent is made of, but the cursor.
type blockFacts struct {
	position larkcast.Position
	arrival  larkcast.Arrival
	size     int
	label    string
	possible bool
}

const afterCursor = `"}`

// add appends an event of a block stream, as events.add would.
func (all *blockTexts) add(out *events, e Event) {
	if !e.HasBlock() {
		out.add(string(e.Kind), string(e.Cursor), Data(e))
		return
	}
	facts, cursor := blockFacts{e.Reached[0], e.Arrival, e.Block.Size, e.Block.Label, e.Possible}, string(e.Cursor)
	place := &all[(binary.LittleEndian.Uint64(e.Block.Hash[:])+e.Block.Seq)%uint64(len(all))]
	text := place.Load()
	if text == nil || text.of != facts {
		e.Cursor = ""
		data := encode(Data(e))
		text = &blockText{facts, data[:len(data)-len(afterCursor)]}
		place.Store(text)
	}
	out.addText(string(e.Kind), cursor, text.upToCursor, cursor, afterCursor)
}

func encode(data any) []byte {
	line, err := json.Marshal(data)
	if err != nil {
		panic(err) // the API's own types always encode
	}
	return line
}
