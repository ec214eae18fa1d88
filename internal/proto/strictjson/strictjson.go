// Package strictjson decodes JSON in which every field must count. encoding/json skips a misspelt
// field and keeps the last of two with one name; here both are errors.
package strictjson

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Unmarshal is Read for text in memory.
func Unmarshal(text []byte, into any, rules ...Rule) error {
	return Read(bytes.NewBuffer(text), into, rules...)
}

// Read decodes the one value that r holds. Names match in either case. With no value it returns io.EOF.
func Read(r io.Reader, into any, rules ...Rule) error {
	decoder := NewDecoder(r)
	err := json.UnmarshalDecode(decoder, into, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true),
		json.WithUnmarshalers(json.JoinUnmarshalers(rules...)))
	if err != nil {
		return err
	}
	_, err = decoder.ReadToken()
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil:
		return errors.New("more follows the object")
	}
	return err
}

// NewDecoder returns a decoder that passes over the byte order mark with which some editors begin a file.
func NewDecoder(r io.Reader) *jsontext.Decoder {
	const mark = "\ufeff"
	if memory, inMemory := r.(*bytes.Buffer); inMemory { // which the decoder reads without a copy
		return jsontext.NewDecoder(bytes.NewBuffer(bytes.TrimPrefix(memory.Bytes(), []byte(mark))))
	}
	return jsontext.NewDecoder(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
}

// Rule is a further condition on what is decoded.
type Rule = *json.Unmarshalers

// TooLongError is a list with more entries than its rule allows.
type TooLongError struct{ Most int }

func (e *TooLongError) Error() string { return fmt.Sprintf("a list holds at most %d entries", e.Most) }

// Entries bounds each list of T, and refuses it at its first entry that is not valid. A null or a {}
// takes a few bytes of text and a whole T of memory, so a list cannot be judged after it has been read.
func Entries[T any](most int, valid func(T) bool, needs string) Rule {
	return json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, list *[]T) error {
		if decoder.PeekKind() != '[' {
			return errors.ErrUnsupported // which leaves it to the library
		}
		if _, err := decoder.ReadToken(); err != nil {
			return err
		}
		*list = []T{}
		for decoder.PeekKind() != ']' {
			if len(*list) == most {
				return &TooLongError{most}
			}
			var entry T
			if err := json.UnmarshalDecode(decoder, &entry); err != nil {
				return err
			}
			if !valid(entry) {
				return fmt.Errorf("entry %d needs %s", len(*list)+1, needs)
			}
			*list = append(*list, entry)
		}
		_, err := decoder.ReadToken()
		return err
	})
}
