package durable

import (
	"bytes"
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
	return sealed(text)
}

// Unseal reads a line that Seal made, and fails if any of it has changed.
func Unseal(line []byte, into any) error {
	_, text, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	if !bytes.Equal(line, sealed(text)) {
		return errors.New("its checksum does not match")
	}
	return jsonv2.Unmarshal(text, into, readOptions)
}

// readOptions keep the meanings of encoding/json, without the separate pass in which that checks the syntax.
var readOptions = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

func sealed(text []byte) []byte { return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(text), text) }
