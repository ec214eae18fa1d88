package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"unique"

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
	bansAnswer
	consumersAnswer
	consumerAnswer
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
	return a.replyInParts(w, kind, func(text *answer) error {
		body, err := build()
		if err != nil {
			return err
		}
		return text.encode(body)
	})
}

// replyInParts is reply for an answer that is too large to build whole before it is counted.
func (a *answers) replyInParts(w http.ResponseWriter, kind answerKind, build func(*answer) error) error {
	text := &answer{room: a.sending}
	defer func() { a.sending.Release(text.charged) }()
	if err := a.inTurn(kind, func() error { return build(text) }); err != nil {
		return err
	}
	text.punctuate("\n")
	send(w, http.StatusOK, "application/json", text.size, io.MultiReader(text.parts...))
	return nil
}

// inTurn runs build while no other answer of its kind is being built.
func (a *answers) inTurn(kind answerKind, build func() error) error {
	a.building[kind].Lock()
	defer a.building[kind].Unlock()
	return build()
}

// answer is text that takes its share of the answers' memory as it grows.
type answer struct {
	room    *semaphore.Weighted
	parts   []io.Reader
	shared  []unique.Handle[string] // a part can be shared only while a handle of it is kept
	size    int
	charged int64
}

// encodeAnyway adds a value that cannot be refused, because it reports a change that has been made.
func (t *answer) encodeAnyway(value any) error {
	part, err := json.Marshal(value)
	t.add(part)
	return err
}

// punctuate adds the few bytes around and between values.
func (t *answer) punctuate(marks string) { t.add([]byte(marks)) }

// add appends text. All answers that have the same large part keep one copy of it.
func (t *answer) add(part []byte) {
	t.size += len(part)
	if len(part) <= smallAnswer {
		t.parts = append(t.parts, bytes.NewReader(part))
		return
	}
	shared := unique.Make(string(part))
	t.shared = append(t.shared, shared)
	t.parts = append(t.parts, strings.NewReader(shared.Value()))
}

// encode adds a value, and fails if there is no room for it.
func (t *answer) encode(value any) error {
	if err := t.encodeAnyway(value); err != nil {
		return err
	}
	return t.charge()
}

// charge takes memory for what has been added.
func (t *answer) charge() error {
	if t.size <= smallAnswer {
		return nil
	}
	due := min(int64(t.size), answerMemory/2)
	if !t.room.TryAcquire(due - t.charged) {
		return &Problem{Code: "busy", Message: "other large answers are being read: try again shortly"}
	}
	t.charged = due
	return nil
}
