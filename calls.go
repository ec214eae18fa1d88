package larkcast

import (
	"context"
	"crypto"
	"io"
	"time"

	"github.com/larkcast/larkcast/internal/host/health"
)

// timedJudge returns a judge whose calls are counted, or nil for nil.
func timedJudge[T any](calls *health.Calls, as health.Callee, judge func(context.Context, []T) ([]Verdict, error)) func(context.Context, []T) ([]Verdict, error) {
	if judge == nil {
		return nil
	}
	return func(ctx context.Context, items []T) ([]Verdict, error) {
		defer calls.Ended(as, time.Now())
		return judge(ctx, items)
	}
}

// timedSigner is a signer whose calls are counted.
type timedSigner struct {
	crypto.Signer
	calls *health.Calls
}

func (s timedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	defer s.calls.Ended(health.Signer, time.Now())
	return s.Signer.Sign(random, message, options)
}
