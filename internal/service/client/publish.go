package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const (
	// patience is how long an answer may be overdue, and the least time that a node gets to come back.
	patience = 30 * time.Second
	// retryPause is the time between two tries.
	retryPause = 100 * time.Millisecond
)

// UnknownError means that a try's answer was lost and no later try was told the outcome, so the block may or may not exist. The
// same draft with this RequestID and Retry finds out.
type UnknownError struct {
	RequestID string
	cause     error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("the block may or may not have been published: %v", e.cause)
}

func (e *UnknownError) Unwrap() error { return e.cause }

// Publish publishes a block at seq, which may be larkcast.NextSeq, and waits up to wait for its
// confirmation. If the block was saved, it returns its ID with an error too.
//
// A node that is busy is asked again when it has said to, while that is within wait.
// If the answer is lost or the node restarts, it tries again for the rest of wait, and for 30 s at least.
// All tries together make one block at most.
func (c *Client) Publish(ctx context.Context, body []byte, seq uint64, wait time.Duration) (larkcast.BlockID, error) {
	published, err := c.PublishDraft(ctx, larkcast.Draft{Seq: seq, Body: body}, wait)
	return published.BlockID, err
}

// PublishDraft is Publish with a choice of key, a label, or as a replacement. It names the block's siblings too.
func (c *Client) PublishDraft(ctx context.Context, d larkcast.Draft, wait time.Duration) (httpapi.Published, error) {
	if d.RequestID == "" {
		d.RequestID = rand.Text()
	}
	deadline := time.Now().Add(wait)
	id, err := c.tryPublish(ctx, d, wait)
	return c.insist(ctx, d, deadline, id, err)
}

// insist is retry, but first asks a busy node again until the deadline.
func (c *Client) insist(ctx context.Context, d larkcast.Draft, deadline time.Time, id httpapi.Published, err error) (httpapi.Published, error) {
	for pause := busyFor(err); pause > 0 && pause < time.Until(deadline); pause = busyFor(err) {
		select {
		case <-time.After(pause):
			id, err = c.tryPublish(ctx, d, max(0, time.Until(deadline)))
		case <-ctx.Done():
			deadline = time.Now()
		}
	}
	return c.retry(ctx, d, deadline, id, err)
}

// busyFor returns how long to wait after a publish that was refused for load, or zero. Callers that were refused together come back apart.
func busyFor(err error) time.Duration {
	if !errors.Is(err, larkcast.ErrBusy) {
		return 0
	}
	pause := retryPause
	if busy, ok := errors.AsType[*larkcast.BusyError](err); ok {
		pause = max(pause, busy.RetryAfter)
	}
	return pause + mathrand.N(pause/2)
}

// retry takes the outcome of a publish's first try, and makes as many more as it takes to settle it.
func (c *Client) retry(ctx context.Context, d larkcast.Draft, deadline time.Time, id httpapi.Published, err error) (httpapi.Published, error) {
	if errors.Is(err, ErrNoNode) || !interrupted(err, deadline) {
		if d.Retry && !errors.Is(err, ErrNoNode) && !coversEarlierTries(err) {
			return id, inDoubt(d, id, err)
		}
		return id, err
	}

	retrying, cancel := context.WithTimeout(ctx, max(patience, time.Until(deadline)))
	defer cancel()
	d.Retry = true
	var saved httpapi.Published
	for {
		if id.Seq != 0 {
			saved, d.Seq = id, id.Seq
		}
		select {
		case <-time.After(max(retryPause, busyFor(err))):
		case <-retrying.Done():
			return saved, fmt.Errorf("%w (%w)", inDoubt(d, saved, err), retrying.Err())
		}
		id, err = c.tryPublish(ctx, d, max(0, time.Until(deadline)))
		switch {
		case errors.Is(err, larkcast.ErrNotReady) || errors.Is(err, larkcast.ErrBusy) || interrupted(err, deadline):
		case coversEarlierTries(err):
			id.BlockID = cmp.Or(id.BlockID, saved.BlockID)
			return id, err
		default:
			return saved, inDoubt(d, saved, err)
		}
	}
}

// coversEarlierTries reports whether the answer to a retry holds for the whole request. A node refuses some
// retries, such as those of a key that has been removed, without looking for their blocks.
func coversEarlierTries(err error) bool {
	kinds := []error{
		larkcast.ErrPending, larkcast.ErrExpired, larkcast.ErrLost, larkcast.ErrAmbiguous, larkcast.ErrSequence, larkcast.ErrSigner,
		larkcast.ErrDiskFull, larkcast.ErrUnknownOutcome, larkcast.ErrInvalid, larkcast.ErrTooLarge,
	}
	return err == nil || slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// inDoubt returns the error for a request that no try has settled. saved is its block, if a try has named one.
// The last try's error is only quoted: its kind could say that nothing was published.
func inDoubt(d larkcast.Draft, saved httpapi.Published, last error) error {
	if saved.Seq != 0 {
		return fmt.Errorf("%w (%s)", larkcast.ErrPending, last.Error())
	}
	return &UnknownError{d.RequestID, errors.New(last.Error())}
}

// interrupted reports whether a try ended because its connection or its node did.
func interrupted(err error, deadline time.Time) bool {
	if _, answered := errors.AsType[*httpapi.Problem](err); !answered {
		return err != nil
	}
	// A node that stops tells those who wait that their blocks are pending.
	// One whose disk has stalled does not know yet.
	return errors.Is(err, larkcast.ErrClosed) || errors.Is(err, larkcast.ErrUnavailable) || errors.Is(err, larkcast.ErrPending) && time.Now().Before(deadline)
}

// tryPublish sends one request.
func (c *Client) tryPublish(ctx context.Context, d larkcast.Draft, wait time.Duration) (httpapi.Published, error) {
	ctx, cancel := context.WithDeadline(ctx, time.Now().Add(wait).Add(patience))
	defer cancel()
	return c.postBlock(ctx, queryOf(d, wait), bodyOf(d))
}

func queryOf(d larkcast.Draft, wait time.Duration) url.Values {
	query := url.Values{"wait": {wait.String()}, "request": {d.RequestID}}
	if d.Seq != larkcast.NextSeq {
		query.Set("seq", strconv.FormatUint(d.Seq, 10))
	}
	if d.Producer != (larkcast.Key{}) {
		query.Set("producer", d.Producer.String())
	}
	if d.Label != "" {
		query.Set("label", d.Label)
	}
	if len(d.Known) > 0 {
		query.Set("spans", "true")
	}
	if d.Replace {
		query.Set("replace", "true")
	}
	if d.Retry {
		query.Set("retry", "true")
	}
	return query
}

func (c *Client) postBlock(ctx context.Context, query url.Values, body io.Reader) (id httpapi.Published, err error) {
	answer, err := c.openFrom(ctx, http.MethodPost, "/v1/blocks?"+query.Encode(), body)
	if err == nil {
		err = decode(answer, &id)
	}
	if problem, ok := errors.AsType[*httpapi.Problem](err); ok && problem.BlockID != nil {
		id.BlockID = *problem.BlockID
	}
	return id, err
}
