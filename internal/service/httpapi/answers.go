package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// answerMemory is what the large answers that are being sent may take together. Any one counts for half of it at most.
	answerMemory = 64 << 20
	// smallAnswer is the size up to which an answer is not counted, so that large ones never shut it out.
	smallAnswer = 64 << 10
)

type answerKind int

const (
	statusAnswer answerKind = iota
	membersAnswer
	consumersAnswer
	checkpointAnswer
	answerKinds
)

// answers bounds the memory of the answers that grow with the number of producers. Of each kind one is built at a time.
type answers struct {
	building [answerKinds]sync.Mutex
	sending  *semaphore.Weighted
}

// reply sends what build returns, or refuses the request if earlier answers are still being read.
func (a *answers) reply(w http.ResponseWriter, kind answerKind, build func() (any, error)) error {
	text, err := a.encode(kind, build)
	if err != nil {
		return err
	}
	if size := min(int64(len(text)), answerMemory/2); size > smallAnswer {
		if !a.sending.TryAcquire(size) {
			return &Problem{Code: "busy", Message: "other large answers are being read: try again shortly"}
		}
		defer a.sending.Release(size)
	}
	send(w, http.StatusOK, "application/json", len(text), bytes.NewReader(text))
	return nil
}

func (a *answers) encode(kind answerKind, build func() (any, error)) ([]byte, error) {
	a.building[kind].Lock()
	defer a.building[kind].Unlock()
	body, err := build()
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(body)
	return append(text, '\n'), err
}
