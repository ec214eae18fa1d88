package requests

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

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

// slowPeer sends a request, and takes its answer, at a rate.
type slowPeer struct {
	larkcast.PeerConn
	life         context.Context
	abort        context.CancelFunc
	unsent, rate int
	deadline     time.Time
}

func (*slowPeer) Peer() larkcast.Key { return larkcast.Key{} }
func (p *slowPeer) Abort(error)      { p.abort() }

func (p *slowPeer) SetWriteDeadline(t time.Time) error { return p.SetReadDeadline(t) }

func (p *slowPeer) SetReadDeadline(t time.Time) error {
	p.deadline = t
	return nil
}

func (p *slowPeer) Read(b []byte) (int, error) {
	if p.unsent == 0 {
		p.deadline = time.Now().Add(24 * time.Hour)
		return 0, io.EOF
	}
	n := min(len(b), p.unsent, 1000)
	p.unsent -= n
	return p.Write(b[:n])
}

func (p *slowPeer) Write(b []byte) (int, error) {
	select {
	case <-time.After(time.Duration(len(b)) * time.Second / time.Duration(p.rate)):
		return len(b), nil
	case <-time.After(time.Until(p.deadline)):
	case <-p.life.Done():
	}
	return 0, io.ErrClosedPipe
}

func TestOnlyAStallOrASlowProgramEndsARequest(t *testing.T) {
	for title, c := range map[string]struct {
		request, rate int
		each, ends    time.Duration // of the program's 16 parts, and the request if it fails
	}{
		"slow and steady":      {request: 256 << 10, rate: 2000, each: 3 * time.Second},
		"a trickling request":  {request: 256 << 10, rate: 60, ends: 10 * time.Second},
		"a trickling reader":   {rate: 60, ends: time.Minute},
		"a program that drips": {rate: 1 << 40, each: 7 * time.Second, ends: 63 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, began := &slowPeer{unsent: c.request, rate: c.rate}, time.Now()
			p.life, p.abort = context.WithCancel(t.Context())
			err := NewServer(nil).answer(p, func(ctx context.Context, _ larkcast.Key, _ []byte, w io.Writer) (err error) {
				for i := 0; i < 16 && err == nil; i++ {
					time.Sleep(c.each)
					_, err = w.Write(make([]byte, 1<<20))
					err = errors.Join(err, ctx.Err())
				}
				return err
			})
			if took := time.Since(began).Round(time.Second); (err != nil) != (c.ends > 0) || err != nil && took != c.ends {
				t.Errorf("%s: %v after %v", title, err, took)
			}
		})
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
	nodetest.Virtual(t, func(t *testing.T) {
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
	})
}

func TestAnArchiveAnswersAReplacedNumberWithTheVersionThatStands(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 1)[0]
		old := m.MustPublish([]byte("old"))
		_, err := m.PublishDraft(nodetest.Context(t), larkcast.Draft{Seq: 1, Replace: true, Body: []byte("new")})
		nodetest.Must(t, err)
		for want, id := range map[string]larkcast.BlockID{"old": old, "new": {Producer: old.Producer, Seq: 1}} {
			if got, err := askArchive(t, m, id); got != want || err != nil {
				t.Errorf("the answer is %q, %v, want %q", got, err, want)
			}
		}
	})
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
