package record

import (
	"slices"
	"testing"
)

func TestARefIsRecordedOnceForEachSender(t *testing.T) {
	var got []Mention
	l := Listener{wait: &wait{mentioned: map[sentRef]bool{}}, Report: func(h Heard) { got = append(got, h.Mentions...) }}
	for _, arrived := range []Arrived{{At: 1, From: 3}, {At: 2, From: 4}, {At: 3, From: 3}} {
		l.noteMention(arrived, 7)
	}
	want := []Mention{{Arrived{At: 1, From: 3}, 7}, {Arrived{At: 2, From: 4}, 7}}
	if !slices.Equal(got, want) {
		t.Errorf("recorded %v, want %v", got, want)
	}
}
