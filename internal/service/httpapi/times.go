package httpapi

import (
	"bytes"
	"strconv"
	"time"
)

// timeWriter writes whole microseconds in UTC as time.RFC3339Nano does. It works out the date only when the second changes.
type timeWriter struct {
	second int64
	text   []byte
}

func (w *timeWriter) append(text []byte, t time.Time) []byte {
	if second := t.Unix(); second != w.second || w.text == nil {
		w.second, w.text = second, t.AppendFormat(w.text[:0], "2006-01-02T15:04:05")
	}
	text = append(text, w.text...)
	if micros := t.Nanosecond() / 1000; micros > 0 {
		point := len(text)
		text = bytes.TrimRight(strconv.AppendInt(text, int64(1_000_000+micros), 10), "0")
		text[point] = '.'
	}
	return append(text, 'Z')
}
