package verdicts

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

// Inline calls a quick judge while its caller waits, one call at a time. If a call takes over Timeout, all
// items are Pending until it has returned. It is not safe for concurrent use.
type Inline[T comparable] struct {
	judge   func(T) judge.Verdict
	answers chan judge.Verdict
	late    *T // the item of the call that took too long, or nil
	// kept is the verdict of that call, until it is asked for.
	kept map[T]judge.Verdict
}

// NewInline returns the Inline of a judge.
func NewInline[T comparable](ask func(T) judge.Verdict) *Inline[T] {
	return &Inline[T]{judge: ask, answers: make(chan judge.Verdict, 1)}
}

// Ask returns the verdict on an item.
func (in *Inline[T]) Ask(item T) judge.Verdict {
	if in.Fault() != nil {
		return judge.Pending
	}
	if in.late != nil {
		in.kept, in.late = map[T]judge.Verdict{*in.late: <-in.answers}, nil
	}
	if verdict, known := in.kept[item]; known {
		in.kept = nil
		return verdict
	}
	go func() { in.answers <- in.judge(item) }()
	select {
	case verdict := <-in.answers:
		return verdict
	case <-time.After(Timeout):
		in.late = &item
		return judge.Pending
	}
}

// Fault returns an error while a call has yet to return.
func (in *Inline[T]) Fault() error {
	if in.late != nil && len(in.answers) == 0 {
		return errSilent
	}
	return nil
}
