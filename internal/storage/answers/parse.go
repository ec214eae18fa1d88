package answers

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"time"
)

// UnmarshalPlain reads a line as this release writes it, and reports false for any other. A start can read a million,
// and the JSON package takes four times as long.
func (l *line) UnmarshalPlain(text []byte) bool {
	f := fields{rest: text, before: '{', sound: true}
	f.hex("producer", l.Producer[:])
	f.hex("hash", l.Hash[:])
	l.Label, l.Seq, l.State = f.base64("label"), f.number("seq"), int(f.number("told"))
	l.Witnessed, l.RequestSum = f.flag("witnessed"), f.base64("request_sum")
	l.Unsaved, l.AboveHole = f.flag("unsaved"), f.flag("above_hole")
	l.Clock, l.Made = time.Duration(f.number("clock")), int64(f.number("made"))
	if !f.sound || string(f.rest) != "}" {
		*l = line{}
		return false
	}
	return true
}

// fields takes the members of a JSON object in a known order. No value may hold a comma. One that is left out is zero.
type fields struct {
	rest   []byte
	before byte // the next name
	sound  bool
}

// value returns the next member's value if it has a name, or else nil.
func (f *fields) value(name string) []byte {
	start := len(name) + len(`,"":`)
	if len(f.rest) <= start || f.rest[0] != f.before || f.rest[1] != '"' || string(f.rest[2:start-2]) != name || string(f.rest[start-2:start]) != `":` {
		return nil
	}
	value := f.rest[start : len(f.rest)-1]
	if end := bytes.IndexByte(value, ','); end >= 0 {
		value = value[:end]
	}
	f.rest, f.before = f.rest[start+len(value):], ','
	return value
}

func (f *fields) quoted(name string) []byte {
	value := f.value(name)
	if len(value) < 2 || value[0] != '"' || value[len(value)-1] != '"' {
		f.sound = f.sound && value == nil
		return nil
	}
	return value[1 : len(value)-1]
}

func (f *fields) hex(name string, into []byte) {
	if digits := f.quoted(name); len(digits) != 2*len(into) {
		f.sound = false
	} else if _, err := hex.Decode(into, digits); err != nil {
		f.sound = false
	}
}

func (f *fields) base64(name string) []byte {
	decoded, err := base64.StdEncoding.AppendDecode(nil, f.quoted(name))
	f.sound = f.sound && err == nil
	return decoded
}

func (f *fields) number(name string) uint64 {
	value := f.value(name)
	if value == nil {
		return 0
	}
	number, err := strconv.ParseUint(string(value), 10, 63)
	f.sound = f.sound && err == nil
	return number
}

func (f *fields) flag(name string) bool {
	value := f.value(name)
	f.sound = f.sound && (value == nil || string(value) == "true")
	return value != nil
}
