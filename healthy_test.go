package larkcast_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestANodeWhoseJudgeIsDownFailsItsProbeAndTellsReadersButPublishes(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		voter, m := net.Members[0], net.Members[1]
		m.Config.Judges.Votes = func(context.Context, []larkcast.Vote) ([]larkcast.Verdict, error) { return nil, errors.New("away") }
		net.StartAll()
		api, stream := m.Serve(), m.Votes()
		nodetest.Until(t, "the probe fails for the judge", func() bool {
			_ = voter.Vote([]byte("vote")) // one that is refused is followed by another
			time.Sleep(100 * time.Millisecond)
			answer := httptest.NewRecorder()
			api.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
			return answer.Code == http.StatusServiceUnavailable && strings.Contains(answer.Body.String(), "judge of votes")
		})
		if _, missed, err := stream.Next(nodetest.Context(t)); missed == 0 {
			t.Errorf("the reader was told of no loss: %v", err)
		}
		m.MustPublish([]byte("block"))
	})
}

func TestATwinThatNoPeerAnswersIsNotHealthy(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := nodetest.New(t, 3).Members
		key, err := os.ReadFile(filepath.Join(members[0].Config.DataDir, "node.key"))
		nodetest.Must(t, err)
		twin := members[2]
		nodetest.Must(t, os.WriteFile(filepath.Join(twin.Config.DataDir, "node.key"), key, 0o600))
		for _, m := range members {
			m.Start()
		}
		nodetest.Until(t, "the twin has the note", func() bool {
			s, err := twin.Status()
			return err == nil && slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == "duplicate_key" })
		})
		twin.Deaf.Store(true)
		nodetest.Until(t, "it is unhealthy for that", func() bool {
			err := twin.Healthy()
			return errors.Is(err, larkcast.ErrNotReady) && strings.Contains(err.Error(), "its key")
		})
	})
}
