package assembly_test

import (
	"bytes"
	"testing"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// mostOf returns 4,500 of each 5,000 bytes of what is taken for the body.
func (s *sample) mostOf(body []byte) *shred.Known {
	var spans []shred.Span
	for at := 0; at+4500 <= len(body); at += 5000 {
		spans = append(spans, shred.Span{Offset: at, Data: body[at:][:4500]})
	}
	return shred.Know(s.coded.Layout, spans)
}

// pull adds the shreds that an assembly lacks, from one stripe on, until it has enough, and rebuilds.
func (s *sample) pull(a *assembly.Assembly, from *peer.Peer, stripe int) {
	for ; a.Missing() > 0; stripe++ {
		a.AddProof(s.coded.Prove(s.header, stripe))
		lacks, _, _ := a.Lacks(stripe)
		first, end := a.Layout.Span(stripe)
		for i := first; i < end; i++ {
			if lacks.Has(i - first) {
				a.Add(from, i, s.coded.Shreds[i])
			}
		}
	}
	for ; len(s.jobs) > 0; s.jobs = s.jobs[1:] {
		s.jobs[0].Run()
		s.jobs[0].Done()
	}
}

func TestKnownBytesLeaveLittleToPushOrPull(t *testing.T) {
	s := newSample(300_000)
	for first, most := range map[int]int{0: s.coded.Layout.Data * 2 / 5, s.coded.Layout.DataStripes(): s.coded.Layout.Data / 6} {
		a := s.start()
		a.Know(s.mostOf(s.body))
		if s.pull(a, new(peer.Peer), first); a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) || a.Verified() > most {
			t.Errorf("from stripe %d on, %d shreds lead to state %d", first, a.Verified(), a.State())
		}
	}
}

func TestWrongKnownBytesBlameNeitherPeersNorParity(t *testing.T) {
	s, from := newSample(300_000), new(peer.Peer)
	a, wrong := s.start(), s.mostOf(make([]byte, len(s.body)))
	a.Know(wrong)
	if a.Serves(0) != 0 {
		t.Error("it serves bytes that nothing proves")
	}
	s.pull(a, from, a.Layout.DataStripes())
	if a.Know(wrong); a.Missing() != a.Layout.Data-a.Verified() {
		t.Fatalf("with %d shreds it misses %d", a.Verified(), a.Missing())
	}
	if s.pull(a, from, a.Layout.DataStripes()); a.State() != assembly.Complete || !bytes.Equal(a.Body(), s.body) {
		t.Fatal("parity alone did not rebuild it")
	}
	if counts := s.env.Counts(); from.OwnScore(s.env.Now()) != 1 || counts["drop_bad_encoding"] != 0 || counts["drop_wrong_known_bytes"] != 1 {
		t.Errorf("the score is %v, and the counts are %v", from.OwnScore(s.env.Now()), counts)
	}
}
