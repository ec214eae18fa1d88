package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
)

// reply sends a JSON answer. It returns nil, since a client that has gone can be told nothing more.
func reply(w http.ResponseWriter, status int, body any) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	send(w, status, "application/json", len(text)+1, bytes.NewReader(append(text, '\n')))
	return nil
}

// noContent answers a call that returned only err.
func noContent(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// send writes an answer of a known size. A client that stalls, or a body that fails, leaves it
// shorter than that, which the client sees.
func send(w http.ResponseWriter, status int, kind string, size int, body io.Reader) {
	w.Header().Set("Content-Type", kind)
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.WriteHeader(status)
	control, piece := http.NewResponseController(w), make([]byte, min(size, 64<<10))
	for size > 0 {
		n, err := body.Read(piece)
		if err != nil {
			return
		}
		_ = control.SetWriteDeadline(time.Now().Add(StallLimit))
		if _, err := w.Write(piece[:n]); err != nil {
			return
		}
		size -= n
	}
}

// hasBody is for requests that take none. Some clients and proxies send even an empty one in chunks, so it may read a byte.
func hasBody(r *http.Request) bool {
	if r.ContentLength >= 0 {
		return r.ContentLength > 0
	}
	_, err := io.CopyN(io.Discard, r.Body, 1)
	return !errors.Is(err, io.EOF)
}

// readBody returns a request's whole body, which holds at most limit bytes.
func readBody(r *http.Request, what string, limit int64) ([]byte, error) {
	if err := checkLength(r, what, limit); err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, max(0, r.ContentLength)+bytes.MinRead))
	if err := copyBody(body, r, what, limit); err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

// copyBody passes on a request's body as it comes. It fails unless that is whole, and holds at most limit bytes.
func copyBody(to io.Writer, r *http.Request, what string, limit int64) error {
	n, err := io.Copy(to, io.LimitReader(r.Body, limit+1))
	if err == nil && n > limit {
		return tooLarge(what, limit)
	}
	return bodyError(err, what)
}

// bodyError returns what a client is told if the reading of its body has ended with err.
func bodyError(err error, what string) error {
	switch {
	case errors.Is(err, errNoRoom) || errors.Is(err, larkcast.ErrClosed) || errors.Is(err, larkcast.ErrTooLarge):
		return err
	case errors.Is(err, os.ErrDeadlineExceeded): // which a pause of the node causes too
		return &Problem{Code: "busy", Message: fmt.Sprintf("none of the %s was read for %v: send it again", what, StallLimit)}
	case err != nil:
		return invalid("the %s was cut short: %v", what, err)
	}
	return nil
}

// unencoded refuses a request whose body would have to be decoded.
func (e endpoint) unencoded() endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := checkUnencoded(r.Header); err != nil && r.ContentLength != 0 {
			return invalid("%v", err)
		}
		kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
		if spans, _ := strconv.ParseBool(r.URL.Query().Get("spans")); kind == "multipart/form-data" && !spans && r.ContentLength != 0 {
			return invalid("only a block with spans=true is sent as a form: send the bytes alone, as curl --data-binary does")
		}
		return e(w, r)
	}
}

// checkUnencoded judges the header of a request, or of a part of a form.
func checkUnencoded(header map[string][]string) error {
	for _, name := range []string{"Content-Encoding", "Content-Transfer-Encoding"} {
		for _, encoding := range header[name] {
			if !slices.Contains([]string{"", "identity", "binary", "7bit", "8bit"}, strings.ToLower(encoding)) {
				return fmt.Errorf("the bytes are taken as they are sent: send them without the %s %q", name, encoding)
			}
		}
	}
	return nil
}

// checkLength judges the size that a request declares.
func checkLength(r *http.Request, what string, limit int64) error {
	if r.ContentLength > limit {
		return tooLarge(what, limit)
	}
	return nil
}

func tooLarge(what string, limit int64) error {
	return &Problem{Code: "too_large", Message: fmt.Sprintf("a %s holds at most %d bytes", what, limit)}
}

// maxJSON bounds a request that has no limit of its own, and so a batch of votes or messages.
const maxJSON = 4 << 20

// itemOverhead is the bytes that each vote or message of a batch takes in memory, beyond its data.
const itemOverhead = 64

// readBatch parses a body that holds a list of base64 texts.
func readBatch(r *http.Request, what string, into any) error {
	body, err := readBody(r, what, maxJSON)
	if err != nil {
		return err
	}
	if !charge(r, int64(2*len(body)+itemOverhead*bytes.Count(body, []byte{','}))) {
		return errNoRoom
	}
	return parseJSON(body, into)
}

// parseJSON refuses a field that is unknown or given twice, since the sender meant something by it.
func parseJSON(body []byte, into any, rules ...strictjson.Rule) error {
	if err := strictjson.Unmarshal(body, into, rules...); err != nil {
		return refusedJSON(err, "")
	}
	return nil
}

// refusedJSON tells a list that is too long from text that is malformed, to which it adds some advice.
func refusedJSON(err error, advice string) error {
	if long := (*strictjson.TooLongError)(nil); errors.As(err, &long) {
		return &Problem{Code: "too_large", Message: long.Error()}
	}
	return invalid("malformed JSON: %v%s", err, advice)
}
