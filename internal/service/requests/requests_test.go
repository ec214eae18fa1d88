package requests

import (
	"bytes"
	"encoding/json"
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

func askArchive(t *testing.T, m *nodetest.Member, id larkcast.BlockID) (string, error) {
	request, err := json.Marshal(id)
	nodetest.Must(t, err)
	var answer bytes.Buffer
	err = Archive(m.Node)(t.Context(), larkcast.Key{}, request, &answer)
	return answer.String(), err
}

func TestARequestStartsNoSearchForARejectedVersion(t *testing.T) {
	archive, producer := nodetest.NewRejection(t)
	archive.AwaitBlock("good")
	junk, err := producer.PublishDraft(nodetest.Context(t), larkcast.Draft{Seq: 2, Replace: true, Label: "bad", Body: []byte("junk")})
	nodetest.Must(t, err)
	var got string
	nodetest.Until(t, "the archive answers", func() bool {
		got, err = askArchive(t, archive, junk)
		return err == nil
	})
	if got != "" {
		t.Errorf("it has fetched %q", got)
	}
}

func TestAnArchiveAnswersAReplacedNumberWithTheVersionThatStands(t *testing.T) {
	m := nodetest.Running(t, 1)[0]
	old := m.MustPublish([]byte("old"))
	_, err := m.PublishDraft(nodetest.Context(t), larkcast.Draft{Seq: 1, Replace: true, Body: []byte("new")})
	nodetest.Must(t, err)
	for want, id := range map[string]larkcast.BlockID{"old": old, "new": {Producer: old.Producer, Seq: 1}} {
		if got, err := askArchive(t, m, id); got != want || err != nil {
			t.Errorf("the answer is %q, %v, want %q", got, err, want)
		}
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
