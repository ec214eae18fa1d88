package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/larkcast/larkcast"
)

// Problem is the body of every answer that is not a success.
type Problem struct {
	// Code is stable, for programs. Message is for people.
	Code    string `json:"code"`
	Message string `json:"error"`
	// BlockID is the block of a publish that is saved and not confirmed, or has an unknown outcome.
	*larkcast.BlockID
	// Next is the number that the key's next block must have, with wrong_seq and ambiguous.
	Next uint64 `json:"next,omitempty"`
	// Earlier is the number of the block that has the same bytes, with ambiguous.
	Earlier uint64 `json:"earlier,omitempty"`
	// Lost is the number of the block to replace, with lost_block.
	Lost uint64 `json:"lost,omitempty"`
	// Refused is the number that a guard will not sign, and Highest the highest that it has signed, with signed.
	Refused uint64 `json:"refused,omitempty"`
	Highest uint64 `json:"highest,omitempty"`
	// RetryAfterSeconds is when to try a publish again, with busy. The header Retry-After has it rounded up.
	RetryAfterSeconds float64 `json:"retry_after_s,omitempty"`
	// Accepted is how many leading votes of a batch were taken before the rest was refused.
	Accepted *int `json:"accepted,omitempty"`
	// Acknowledged is how many leading votes of those a peer holds, if the request waited for that.
	Acknowledged int `json:"acknowledged,omitempty"`
}

// ErrUnauthorized is the answer to a TCP request without the bearer token.
var ErrUnauthorized = errors.New("send the header Authorization: Bearer, with the token in the data folder's api.token")

var errMethod = errors.New("this path does not take that method")

// kinds maps each error of the node to HTTP, and back.
var kinds = []struct {
	err    error
	code   string
	status int
}{
	// Pending is no 2xx, so that a script which checks only the status never takes it for confirmed.
	{larkcast.ErrPending, "pending", http.StatusGatewayTimeout},
	{larkcast.ErrUnacknowledged, "unacknowledged", http.StatusGatewayTimeout},
	{larkcast.ErrNotReady, "not_ready", http.StatusServiceUnavailable},
	{larkcast.ErrUnavailable, "unavailable", http.StatusServiceUnavailable},
	{larkcast.ErrNoSubscriber, "no_subscriber", http.StatusServiceUnavailable},
	{larkcast.ErrSigner, "signer_failed", http.StatusServiceUnavailable},
	{larkcast.ErrClosed, "stopping", http.StatusServiceUnavailable},
	{larkcast.ErrBusy, "busy", http.StatusTooManyRequests},
	{larkcast.ErrDiskFull, "disk_full", http.StatusInsufficientStorage},
	{larkcast.ErrUnknownOutcome, "unknown_outcome", http.StatusInternalServerError},
	{larkcast.ErrInvalid, "invalid", http.StatusBadRequest},
	{larkcast.ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{larkcast.ErrNotListed, "not_listed", http.StatusForbidden},
	{larkcast.ErrSequence, "wrong_seq", http.StatusConflict},
	{larkcast.ErrAmbiguous, "ambiguous", http.StatusConflict},
	{larkcast.ErrLost, "lost_block", http.StatusConflict},
	{larkcast.ErrSigned, "signed", http.StatusConflict},
	{larkcast.ErrConflict, "conflict", http.StatusConflict},
	{larkcast.ErrNotFound, "not_found", http.StatusNotFound},
	{larkcast.ErrExpired, "expired", http.StatusGone},
	{larkcast.ErrUnreachable, "unreachable", http.StatusBadGateway},
	{larkcast.ErrNoService, "no_service", http.StatusNotFound},
	{larkcast.ErrPeerBusy, "peer_busy", http.StatusTooManyRequests},
	{larkcast.ErrAborted, "aborted", http.StatusBadGateway},
	{errPeerTimeout, "peer_timeout", http.StatusGatewayTimeout},
	{ErrUnauthorized, "unauthorized", http.StatusUnauthorized},
	{errMethod, "method_not_allowed", http.StatusMethodNotAllowed},
}

func (p *Problem) Error() string { return p.Message }

// Unwrap returns the node's errors that the problem stands for, if any.
func (p *Problem) Unwrap() (causes []error) {
	for _, kind := range kinds {
		if kind.code == p.Code {
			causes = append(causes, kind.err)
		}
	}
	if p.Code == "ambiguous" {
		causes = append(causes, &larkcast.AmbiguousError{Earlier: p.Earlier, Next: p.Next})
	}
	if p.RetryAfterSeconds > 0 {
		causes = append(causes, &larkcast.BusyError{RetryAfter: time.Duration(p.RetryAfterSeconds * float64(time.Second))})
	}
	if p.BlockID != nil && p.Code == "unknown_outcome" {
		causes = append(causes, &larkcast.UnknownOutcomeError{BlockID: *p.BlockID})
	}
	return causes
}

// problemOf returns the body and the status that tell of err.
func problemOf(err error) (*Problem, int) {
	p := &Problem{Code: "internal", Message: err.Error()}
	if known, ok := errors.AsType[*Problem](err); ok {
		*p = *known // which other requests may share
	}
	if wrong, ok := errors.AsType[*larkcast.SequenceError](err); ok {
		p.Next = wrong.Next
	}
	if busy, ok := errors.AsType[*larkcast.BusyError](err); ok {
		p.RetryAfterSeconds = float64(busy.RetryAfter.Milliseconds()) / 1000
	}
	if doubt, ok := errors.AsType[*larkcast.AmbiguousError](err); ok {
		p.Earlier, p.Next = doubt.Earlier, doubt.Next
	}
	if unknown, ok := errors.AsType[*larkcast.UnknownOutcomeError](err); ok {
		p.BlockID = &unknown.BlockID
	}
	if signed, ok := errors.AsType[*larkcast.SignedError](err); ok {
		p.Refused, p.Highest = signed.Seq, signed.Highest
	}
	if lost, ok := errors.AsType[*larkcast.LostError](err); ok {
		p.Lost = lost.Seq
	}
	for _, kind := range kinds {
		if errors.Is(err, kind.err) {
			p.Code = kind.code
			return p, kind.status
		}
	}
	return p, http.StatusInternalServerError
}

func invalid(format string, args ...any) error {
	return &Problem{Code: "invalid", Message: fmt.Sprintf(format, args...)}
}
