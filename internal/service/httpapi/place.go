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
	// maxPlace bounds a request that names a place: 335 bytes for each of the most producers that can be listed.
	maxPlace = 64 << 20
	// maxPositions leaves room for as many former producers.
	maxPositions = 2 * larkcast.MaxMembers
	// placeCopies is about how many times its text a place takes in memory while it is turned into a cursor.
	placeCopies = 4
	// maxInflation bounds what a compressed body may grow by. Keys and hashes keep positions under 6.
	maxInflation = 10
)

var positionLists = strictjson.Entries(maxPositions, func(p larkcast.Position) bool { return p.Producer != larkcast.Key{} }, "a producer")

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

// readPlace reads a request's body, which may be empty or compressed. Closing the body gives the place's memory back.
// It refuses unknown and repeated fields, since a misspelt one that was ignored would deliver blocks twice.
func readPlace(r *http.Request) (place Place, _ error) {
	if err := checkLength(r, "set of positions", maxPlace); err != nil {
		return place, err
	}
	text := &io.LimitedReader{R: r.Body, N: maxPlace + 1}
	switch encoding := r.Header.Get("Content-Encoding"); encoding {
	case "":
	case "gzip":
		inflated, err := gzip.NewReader(io.LimitReader(r.Body, maxPlace))
		if errors.Is(err, errNoRoom) {
			return place, errNoRoom
		} else if err != nil {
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
	err := strictjson.Read(text, &place, positionLists)
	switch {
	case errors.Is(err, errNoRoom):
		return place, errNoRoom
	case text.N == 0:
		return place, tooLarge("set of positions sent in this way", limit)
	case err != nil && !errors.Is(err, io.EOF):
		return place, refusedJSON(err, `; send {"positions": [{"producer", "seq", "hash", "lineage"}, ...]} or {"cursor"}`)
	case place.Cursor != "" && place.Positions != nil:
		return place, invalid("give a cursor or positions, not both")
	case !charge(r, placeCopies*(limit+1-text.N)):
		return place, errNoRoom
	}
	return place, nil
}
