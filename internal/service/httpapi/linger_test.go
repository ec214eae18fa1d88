package httpapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAVoteThatTheServersEndCutsShortIsAnsweredStopping(t *testing.T) {
	api := nodetest.Running(t, 1)[0].Serve()
	ended, end := context.WithCancel(t.Context())
	end()
	answer := httptest.NewRecorder()
	api.ServeHTTP(answer, httptest.NewRequestWithContext(ended, http.MethodPost, "/v1/votes", strings.NewReader("aye")))
	if answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), `"stopping"`) {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
}
