package answers

import (
	"os"
	"strconv"
	"testing"
)

func TestFirstTries_OnlyThoseWithoutABlockOutlastTheBook(t *testing.T) {
	s := newShelf(t)
	s.NoteFirstTry("cut off")
	s.NoteFirstTry("made")
	s.publish("one", "made", 1)
	must(t, os.Remove(s.file.path))
	if s.reopen(); !s.firstTries.has(sumOf("cut off")) || s.firstTries.has(sumOf("made")) {
		t.Errorf("the node knows %v", s.firstTries.places)
	}
}

func TestFirstTries_TheOldestGivesWayAfterARestart(t *testing.T) {
	s := newShelf(t)
	for i := range maxFirstTries + 1 {
		s.NoteFirstTry(strconv.Itoa(i))
	}
	s.reopen()
	s.NoteFirstTry("next")
	s.reopen()
	for id, want := range map[string]bool{"0": false, "1": false, "2": true, strconv.Itoa(maxFirstTries): true, "next": true} {
		if s.firstTries.has(sumOf(id)) != want {
			t.Errorf("knowing %q is %v", id, !want)
		}
	}
}
