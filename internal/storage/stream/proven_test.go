package stream_test

import (
	"testing"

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
