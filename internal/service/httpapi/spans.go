package httpapi

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strconv"
	"strings"

	"github.com/larkcast/larkcast"
)

const (
	// maxSpanLine bounds a line in a list of spans, with its end.
	maxSpanLine = 96
	// maxForm bounds the body of a publish with spans.
	maxForm = larkcast.MaxBlockSize + larkcast.MaxSpans*maxSpanLine
)

// FormatSpans returns the text that ReadSpans reads.
func FormatSpans(spans []larkcast.Span) []byte {
	text := make([]byte, 0, len(spans)*maxSpanLine)
	for _, s := range spans {
		if text = fmt.Appendf(text, "%d %d", s.Offset, s.Length); s.ID != (larkcast.Hash{}) {
			text = hex.AppendEncode(append(text, ' '), s.ID[:])
		}
		text = append(text, '\n')
	}
	return text
}

// ReadSpans reads a span from each line that is not blank: OFFSET LENGTH, and perhaps an ID in hex.
func ReadSpans(text io.Reader) (spans []larkcast.Span, err error) {
	lines := bufio.NewScanner(bufio.NewReader(text))
	lines.Buffer(nil, maxSpanLine)
	number := 1
	for ; lines.Scan() && lines.Err() == nil; number++ {
		if number > larkcast.MaxSpans {
			return nil, fmt.Errorf("a list of spans has at most %d lines", larkcast.MaxSpans)
		}
		if fields := strings.Fields(strings.TrimPrefix(lines.Text(), "\ufeff")); len(fields) > 0 {
			span, ok := parseSpan(fields)
			if !ok {
				return nil, fmt.Errorf("line %d of the spans is %q: write OFFSET LENGTH, and perhaps an ID of 64 hex digits", number, lines.Text())
			}
			spans = append(spans, span)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d of the spans has over %d bytes", number, maxSpanLine)
	}
	return spans, lines.Err()
}

func parseSpan(fields []string) (s larkcast.Span, ok bool) {
	if len(fields) != 2 && (len(fields) != 3 || s.ID.UnmarshalText([]byte(fields[2])) != nil) {
		return s, false
	}
	offset, badOffset := strconv.ParseUint(fields[0], 10, 31)
	length, badLength := strconv.ParseUint(fields[1], 10, 31)
	s.Offset, s.Length = int(offset), int(length)
	return s, badOffset == nil && badLength == nil
}

// readBlock gives a draft the block in a request's body, and its spans if the query says that there are any.
func (a api) readBlock(r *http.Request, d *larkcast.Draft) error {
	hasSpans, err := strconv.ParseBool(r.Form.Get("spans"))
	if err != nil && r.Form.Has("spans") {
		return invalid("spans is true or false")
	}
	if !hasSpans && r.ContentLength > 0 {
		if *d, err = a.node.ReadDraft(*d, r.Body, int(r.ContentLength)); err != nil {
			return bodyError(err, "block")
		}
		return copyBody(io.Discard, r, "block", larkcast.MaxBlockSize) // to meet its end
	}
	if !hasSpans { // the buffer for a body of unknown length may be twice its size, so the node copies it
		d.Body, err = readBody(r, "block", larkcast.MaxBlockSize)
		return err
	}
	kind, parameters, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if kind != "multipart/form-data" {
		return invalid("with spans=true, send multipart/form-data with the parts spans and block")
	}
	block := bytes.NewBuffer(make([]byte, 0, min(max(0, r.ContentLength), larkcast.MaxBlockSize)+bytes.MinRead))
	body := bufio.NewReaderSize(http.MaxBytesReader(nil, r.Body, maxForm), 64<<10)
	switch d.Known, err = readForm(multipart.NewReader(body, parameters["boundary"]), block); {
	case errors.Is(err, errNoRoom):
		return errNoRoom
	case block.Len() > larkcast.MaxBlockSize:
		return tooLarge("block", larkcast.MaxBlockSize)
	case err != nil:
		return invalid("malformed form: %v", err)
	case !charge(r, int64(block.Cap()+len(d.Known)*itemOverhead)):
		return errNoRoom
	}
	d.Body = block.Bytes()
	nameSpans(d)
	return nil
}

// checkPublishLength judges the size that a publish declares.
func (a api) checkPublishLength(r *http.Request, producer larkcast.Key) error {
	if r.Form.Has("spans") {
		return checkLength(r, "block with its spans", maxForm)
	}
	return a.node.CheckBlockSize(producer, int(r.ContentLength))
}

// readForm reads the parts spans and block, in either order.
func readForm(form *multipart.Reader, block *bytes.Buffer) (spans []larkcast.Span, err error) {
	wanted := map[string]bool{"spans": true, "block": true}
	for {
		part, err := form.NextRawPart()
		if err == nil {
			err = checkUnencoded(part.Header)
		}
		ended := err == io.EOF //nolint:errorlint // a wrapped one means that the form was cut short
		switch {
		case ended && len(wanted) == 0:
			return spans, nil
		case !ended && err != nil:
			return nil, err
		case ended || !wanted[part.FormName()]:
			return nil, errors.New("it must have one part named spans, one named block, and no other")
		case part.FormName() == "spans":
			spans, err = ReadSpans(part)
		default:
			_, err = block.ReadFrom(io.LimitReader(part, larkcast.MaxBlockSize+1))
		}
		if err != nil {
			return nil, err
		}
		delete(wanted, part.FormName())
	}
}

// nameSpans gives each span without an ID the SHA-256 of its bytes. It stops at one that the node will refuse, so no byte is hashed twice.
func nameSpans(d *larkcast.Draft) {
	end := 0
	for i, s := range d.Known {
		if s.Offset < end || s.Length > len(d.Body)-s.Offset {
			return
		}
		if end = s.Offset + s.Length; s.ID == (larkcast.Hash{}) {
			d.Known[i].ID = sha256.Sum256(d.Body[s.Offset:end])
		}
	}
}
