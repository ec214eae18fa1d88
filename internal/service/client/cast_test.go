package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestABatchThatIsRefusedInPartWaitsForTheVotesThatWereTaken(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Limits.VotesPerSecond = 2
		net.Write()
		m := net.StartAll()[0]
		m.Serve()
		c := clientOf(t, m)
		result, err := c.Cast(nodetest.Context(t), larkcast.Ballot{Votes: slices.Repeat([][]byte{{1}}, 9), Voter: m.Key(), Wait: true})
		if !errors.Is(err, larkcast.ErrBusy) || result != (larkcast.CastResult{Accepted: 4, Acknowledged: 4}) {
			t.Fatal(result, err)
		}
	})
}

func TestAnUrgentCastIsSignedWithRankZero(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 2)[0]
		m.Serve()
		c, stream := clientOf(t, m), m.Votes()
		defer stream.Close()
		for _, urgent := range []bool{true, false} {
			if _, err := c.Cast(nodetest.Context(t), larkcast.Ballot{Votes: [][]byte{{1}}, Urgent: urgent}); err != nil {
				t.Fatal(err)
			}
			votes, _, err := stream.Next(nodetest.Context(t))
			if err != nil {
				t.Fatal(err)
			}
			if rank := votes[0].Signed[55:57]; (string(rank) == "\x00\x00") != urgent {
				t.Errorf("with urgent %v the rank is %v", urgent, rank)
			}
		}
	})
}

func TestARequestCanWaitUntilAPeerHasItsVote(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.Running(t, 2)[0]
		handler := m.Serve()
		for _, c := range []struct {
			query  string
			muted  bool
			status int
			answer string
		}{
			{"wait=5s", false, http.StatusAccepted, `{"accepted":1,"acknowledged":1}`},
			{"wait=soon", false, http.StatusBadRequest, `"code":"invalid"`},
			{"urgent=very", false, http.StatusBadRequest, `"code":"invalid"`},
			{"wait=0", true, http.StatusAccepted, `{"accepted":1}`},
			{"wait=200ms", true, http.StatusGatewayTimeout, `"code":"unacknowledged"`},
		} {
			m.Muted.Store(c.muted)
			w := httptest.NewRecorder()
			handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/votes?"+c.query, strings.NewReader("aye")))
			if w.Code != c.status || !strings.Contains(w.Body.String(), c.answer) {
				t.Errorf("%s: %d %s", c.query, w.Code, w.Body)
			}
		}
	})
}
