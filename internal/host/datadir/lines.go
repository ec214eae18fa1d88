package datadir

import (
	"bytes"
	"iter"
	"regexp"
	"strings"
)

var (
	byteOrderMark = []byte("\ufeff")
	comment       = regexp.MustCompile(`#[^\r\n\x00]*`) // zeros are damage, which may have taken entries
)

// lines yields the words of each line of a list that an operator may have edited.
// It takes a byte order mark and any line end, and leaves out comments and empty lines.
func lines(content []byte) iter.Seq[[]string] {
	text := comment.ReplaceAllString(string(bytes.TrimPrefix(content, byteOrderMark)), "")
	return func(yield func([]string) bool) {
		for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\r' || r == '\n' }) {
			if words := strings.Fields(line); len(words) > 0 && !yield(words) {
				return
			}
		}
	}
}

// words returns the words of all those lines.
func words(content []byte) (all []string) {
	for line := range lines(content) {
		all = append(all, line...)
	}
	return all
}
