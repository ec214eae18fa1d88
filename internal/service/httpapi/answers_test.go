package httpapi

import (
	"net/http/httptest"
	"testing"

	"golang.org/x/sync/semaphore"
)

func TestAnAnswerThatWaitsForTheDiskHoldsUpNoOtherKind(t *testing.T) {
	all := answers{sending: semaphore.NewWeighted(answerMemory)}
	err := all.reply(httptest.NewRecorder(), membersAnswer, func() (any, error) {
		return nil, all.reply(httptest.NewRecorder(), statusAnswer, func() (any, error) { return "status", nil })
	})
	if err != nil {
		t.Fatal(err)
	}
}
