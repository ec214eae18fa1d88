package httpapi

import (
	"net/http"
	"strconv"

	"github.com/larkcast/larkcast"
)

func (a api) fetch(w http.ResponseWriter, r *http.Request) error {
	id, err := parseBlockID(r)
	if err != nil {
		return err
	}
	b, body, err := a.node.Open(id)
	if err != nil {
		return err
	}
	w.Header().Set("ETag", `"`+b.Hash.String()+`"`)
	send(w, http.StatusOK, "application/octet-stream", b.Size, body)
	return nil
}

func parseBlockID(r *http.Request) (id larkcast.BlockID, err error) {
	if err := id.Producer.UnmarshalText([]byte(r.PathValue("producer"))); err != nil {
		return id, invalid("producer: %v", err)
	}
	if id.Seq, err = parseSeq(r.PathValue("seq")); err != nil {
		return id, err
	}
	if r.Form.Has("hash") {
		if err := id.Hash.UnmarshalText([]byte(r.Form.Get("hash"))); err != nil {
			return id, invalid("hash: %v", err)
		} else if id.Hash == (larkcast.Hash{}) {
			return id, invalid("hash: no block hashes to zero")
		}
	}
	return id, nil
}

func parseSeq(text string) (uint64, error) {
	seq, err := strconv.ParseUint(text, 10, 64)
	if err != nil || seq == 0 {
		return 0, invalid("seq is a whole number from 1 up, not %q", text)
	}
	return seq, nil
}
