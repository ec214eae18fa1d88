package stream_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/store"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Both branches go on with the same body, so both versions of 11 get a record. A position at 40 has no anchor there.
func TestAResumedStreamSeeksAnExpiredForkOnlyIfItsReaderMissedIt(t *testing.T) {
	for name, missed := range map[string]bool{"taken in an earlier stream": false, "saved and pruned unread": true} {
		t.Run(name, func(t *testing.T) {
			fork := signed(13, otherBytes(11, 11))[10:]
			s, r := storeWith(t), readerOf(t, nil)
			st.Must(t, s.BeginAfter())
			st.Save(t, s, 0, signed(40)...)
			if !missed {
				st.Save(t, s, 0, fork...)
			}
			r.drain(stream.Follow(s, nil))
			f := stream.Follow(s, r.place())
			r.drain(f)
			if missed {
				st.Save(t, s, 0, fork...)
			}
			st.Must(t, s.Prune(st.Retention))

			if _, told := f.Next(); told != missed {
				t.Errorf("the reader is told: %v", told)
			}
			if sought := len(s.Leases.Wanted()) > 0; sought != missed {
				t.Errorf("a block is sought: %v", sought)
			}
		})
	}
}

func TestAStreamThatOpensAfterTheExpirySeeksNothingThatItsReaderHad(t *testing.T) {
	for name, c := range map[string]struct {
		line, fork []store.Item
		missed     bool
	}{
		"branches that meet":        {line: signed(40), fork: signed(13, otherBytes(11, 11))[10:]},
		"and were missed":           {line: signed(40), fork: signed(13, otherBytes(11, 11))[10:], missed: true},
		"one end under two headers": {line: signed(40), fork: slices.Concat(signed(12, otherBytes(12, 12))[11:], signed(12, otherBytes(11, 12))[10:])},
	} {
		t.Run(name, func(t *testing.T) {
			line, fork, missed := c.line, c.fork, c.missed
			s, r := storeWith(t), readerOf(t, nil)
			st.Must(t, s.BeginAfter())
			st.Save(t, s, 0, line...)
			r.drain(stream.Follow(s, nil))
			st.Save(t, s, 0, fork...)
			if !missed {
				r.drain(stream.Follow(s, r.place()))
			}
			s = storeWith(t) // whose records have the headers that came last to the first
			st.Must(t, s.BeginAfter())
			slices.Reverse(fork)
			st.Save(t, s, 0, slices.Concat(line, fork)...)
			st.Must(t, s.Prune(st.Retention))

			r.drain(stream.Follow(s, r.place()))
			if sought := len(s.Leases.Wanted()) > 0; sought != missed {
				t.Errorf("a block is sought: %v", sought)
			}
		})
	}
}

// This node never saw the rest of the branch, so its record is of a block that the position cannot name.
func TestAPositionRemembersTheRecordedBlocksThatItsReaderHad(t *testing.T) {
	line, fork := signed(41), signed(14, otherBytes(11, 14))[10:]
	s, other, r := storeWith(t), storeWith(t), readerOf(t, nil)
	st.Must(t, errors.Join(s.BeginAfter(), other.BeginAfter()))
	st.Save(t, s, 0, append(line, fork[0])...)
	st.Must(t, s.Prune(st.Retention))
	st.Save(t, other, 0, slices.Concat(line[:40], fork)...)
	r.drain(stream.Follow(other, nil))
	ends, _ := s.ExpiredEnds(fork[0].Header.Producer)
	other.LearnExpiredEnd(ends[0], false)
	st.Save(t, other, 0, line[40])
	r.drain(stream.Follow(other, r.place()))

	r.drain(stream.Follow(s, r.place()))
	if wanted := s.Leases.Wanted(); len(wanted) > 0 {
		t.Errorf("%v is sought", wanted)
	}
}
