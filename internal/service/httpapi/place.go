package httpapi

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
)

const (
	// maxPlace bounds a request that names a place: about 170,000 positions.
	maxPlace = 32 << 20
	// maxInflation bounds what a compressed body may grow by. Keys and hashes keep positions under 6.
	maxInflation = 10
)

// Place says how far an application has got, as a cursor or as positions. A request gives at most one
// of the two. An empty list of positions is before every producer's first block.
type Place struct {
	Cursor    larkcast.Cursor     `json:"cursor,omitempty"`
	Positions []larkcast.Position `json:"positions,omitzero"`
}

// cursor returns the place in one form. It is empty if the place names nothing.
func (p Place) cursor() (larkcast.Cursor, error) {
	if p.Positions == nil {
		return p.Cursor, nil
	}
	return larkcast.CursorFrom(p.Positions...)
}

// readPlace reads a request's body, which may be empty or compressed, and gives its memory back.
// It refuses unknown and repeated fields, since a misspelt one that was ignored would deliver blocks twice.
func readPlace(r *http.Request) (place Place, _ error) {
	defer r.Body.Close()
	if err := checkLength(r, "set of positions", maxPlace); err != nil {
		return place, err
	}
	text := &io.LimitedReader{R: r.Body, N: maxPlace + 1}
	switch encoding := r.Header.Get("Content-Encoding"); encoding {
	case "":
	case "gzip":
		inflated, err := gzip.NewReader(io.LimitReader(r.Body, maxPlace))
		if err != nil {
			return place, invalid("malformed gzip: %v", err)
		}
		text.R = inflated
		if r.ContentLength > 0 {
			text.N = min(maxPlace, maxInflation*r.ContentLength) + 1
		}
	default:
		return place, invalid("the only Content-Encoding is gzip, not %q", encoding)
	}
	limit := text.N - 1
	err := strictjson.Read(text, &place)
	switch {
	case text.N == 0:
		return place, tooLarge("set of positions sent in this way", limit)
	case err != nil && !errors.Is(err, io.EOF):
		return place, invalid(`malformed JSON: %v; send {"positions": [{"producer", "seq", "hash", "lineage"}, ...]} or {"cursor"}`, err)
	case place.Cursor != "" && place.Positions != nil:
		return place, invalid("give a cursor or positions, not both")
	}
	return place, nil
}
