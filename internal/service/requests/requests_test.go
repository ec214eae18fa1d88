package requests

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestOriginsThatHoldTheirPlacesLeaveSomeForOthers(t *testing.T) {
	s := NewServer(nil)
	for i := range larkcast.Origin(4000) {
		s.admit(i / 100)
	}
	if s.ofOrigin[0] != originRequests || !s.admit(99) {
		t.Errorf("one origin has %d requests, and 40 have shut out another", s.ofOrigin[0])
	}
	for origin := range larkcast.Origin(1000) {
		s.admit(origin)
	}
	if s.release(99); s.total != AtOnce-1 || !s.admit(2000) {
		t.Errorf("%d requests are under way", s.total)
	}
}

// FuzzArchive checks that a request gets the block that it names, nothing, or an error.
func FuzzArchive(f *testing.F) {
	m := nodetest.Running(f, 1)[0]
	id, archive := m.MustPublish([]byte("old")), Archive(m.Node)
	answers := map[string]string{
		fmt.Sprintf(`{"producer": "%s", "seq": 1}`, id.Producer):                        "old",
		fmt.Sprintf(`{"producer": "%s", "seq": 1, "hash": "%s"}`, id.Producer, id.Hash): "old",
		fmt.Sprintf(`{"producer": "%s", "seq": 2}`, id.Producer):                        "",
	}
	for request := range answers {
		f.Add([]byte(request))
	}
	f.Add([]byte(`{"seq": -1}`))
	f.Fuzz(func(t *testing.T, request []byte) {
		var answer bytes.Buffer
		err := archive(t.Context(), larkcast.Key{}, request, &answer)
		want, known := answers[string(request)]
		if got := answer.String(); known && (err != nil || got != want) || got != "" && got != "old" {
			t.Errorf("the answer is %q, %v", got, err)
		}
	})
}
