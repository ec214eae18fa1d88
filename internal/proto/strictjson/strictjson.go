// Package strictjson decodes JSON in which every field must count. encoding/json skips a misspelt
// field and keeps the last of two with one name; here both are errors.
package strictjson

import (
	"bytes"
	"errors"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Unmarshal is Read for text in memory.
func Unmarshal(text []byte, into any) error { return Read(bytes.NewBuffer(text), into) }

// Read decodes the one value that r holds. Names match in either case. With no value it returns io.EOF.
func Read(r io.Reader, into any) error {
	decoder := jsontext.NewDecoder(r)
	err := json.UnmarshalDecode(decoder, into, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true))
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
