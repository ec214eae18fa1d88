package answers

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/larkcast/larkcast/internal/storage/durable"
)

func TestTheLinesOfEarlierReleasesKeepTheirIDs(t *testing.T) {
	s := newShelf(t)
	var text []byte
	for told := range uint64(5) {
		h := s.publish("pay", fmt.Sprint("forgotten", told), told+1)
		text = append(text, durable.Seal(json.RawMessage(fmt.Sprintf(
			`{"producer":"%s","hash":"%s","seq":%d,"told":%d,"witnessed":true,"request":"r%[3]d"}`, key, h.Hash, h.Seq, told)))...)
	}
	must(t, os.WriteFile(s.file.path, text, 0o600))
	s.reopen()
	for seq := uint64(1); seq <= 5; seq++ {
		if got, err := s.ask("pay", fmt.Sprint("r", seq)); err != nil || got != seq {
			t.Errorf("the request of block %d got block %d: %v", seq, got, err)
		}
		if confirmed := s.IsConfirmed(ContentOf(s.store.Latest(key)), seq); confirmed != (seq == 5) {
			t.Errorf("block %d is confirmed: %v", seq, confirmed)
		}
	}
}

func TestTheFirstFormatSaysWhichBlocksAreConfirmed(t *testing.T) {
	s := newShelf(t)
	confirmed := []bool{true, false, true, false}
	for i := range confirmed {
		s.publish(fmt.Sprint(i), "", uint64(i+1))
	}
	must(t, os.WriteFile(s.file.path, fmt.Appendf(nil, `{"answered":{"%s":3},"except":[{"producer":"%[1]s","seq":2}]}`, key), 0o600))
	s.reopen()
	s.publish("in the new format", "", 5)
	s.reopen()
	for i, h := range s.store.Between(key, 1, 4) {
		if s.IsConfirmed(ContentOf(h), h.Seq) != confirmed[i] {
			t.Errorf("block %d is confirmed: %v", h.Seq, !confirmed[i])
		}
		s.wantAmbiguous(Request{Content: ContentOf(h)}, h.Seq)
	}
}
