package durable

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// Seal returns one line: a checksum, a space and a value as JSON. It panics on a value that has no JSON form.
func Seal(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return fmt.Appendf(nil, "%s %s\n", sumOf(text), text)
}

// Unseal reads a line that Seal made, and fails if any of it has changed.
func Unseal(line []byte, into any) error {
	rest, ended := bytes.CutSuffix(line, []byte("\n"))
	sum, text, _ := bytes.Cut(rest, []byte(" "))
	if want := sumOf(text); !ended || !bytes.Equal(sum, want[:]) {
		return errors.New("its checksum does not match")
	}
	if plain, can := into.(plainUnmarshaler); can && plain.UnmarshalPlain(text) {
		return nil
	}
	return jsonv2.Unmarshal(text, into, readOptions)
}

// plainUnmarshaler reads the usual form of its JSON faster, and reports false for any other.
type plainUnmarshaler interface{ UnmarshalPlain(text []byte) bool }

// readOptions keep the meanings of encoding/json, without the separate pass in which that checks the syntax.
var readOptions = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

// sumOf returns a text's checksum in hex.
func sumOf(text []byte) (digits [8]byte) {
	var sum [4]byte
	binary.BigEndian.PutUint32(sum[:], crc32.ChecksumIEEE(text))
	hex.Encode(digits[:], sum[:])
	return digits
}
