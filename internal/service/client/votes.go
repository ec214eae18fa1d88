package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkcast/larkcast"
)

// VoteQuery says what a stream of votes carries.
type VoteQuery struct {
	// Window, Groups and MaxAge are as in [larkcast.VoteOptions].
	Window bool
	Groups []byte
	MaxAge time.Duration
	// Signed adds each vote's signature and signed bytes.
	Signed bool
}

func (q VoteQuery) path() string {
	query := url.Values{}
	if q.Window {
		query.Set("window", "true")
	}
	if len(q.Groups) > 0 {
		var groups []string
		for _, group := range q.Groups {
			groups = append(groups, strconv.Itoa(int(group)))
		}
		query.Set("groups", strings.Join(groups, ","))
	}
	if q.Signed {
		query.Set("signed", "true")
	}
	if q.MaxAge != 0 {
		query.Set("max_age", q.MaxAge.String())
	}
	return (&url.URL{Path: "/v1/events/votes", RawQuery: query.Encode()}).String()
}

// Votes calls each with every vote until ctx or the node ends the stream. It calls opened once no
// further vote can pass unseen, and missed with each report of votes that the stream goes without. Those two may be nil.
// A vote's bytes are valid only during the call.
func (c *Client) Votes(ctx context.Context, query VoteQuery, opened func(), each func(larkcast.Vote), missed func(larkcast.MissedVotes)) error {
	return c.VoteBatches(ctx, query, opened, func(votes []larkcast.Vote) {
		for i := range votes {
			each(votes[i])
		}
	}, missed)
}

// VoteBatches is Votes with one call for the votes that have come together. None waits for another to come.
func (c *Client) VoteBatches(ctx context.Context, query VoteQuery, opened func(), each func([]larkcast.Vote), missed func(larkcast.MissedVotes)) error {
	answer, err := c.open(ctx, http.MethodGet, query.path(), nil)
	if err != nil {
		return err
	}
	if opened != nil {
		opened()
	}
	var (
		parser voteParser
		batch  []larkcast.Vote
	)
	flush := func() {
		if len(batch) > 0 {
			each(batch)
			batch = batch[:0]
		}
	}
	defer flush()
	answer.Body = announcedReads{answer.Body, flush}
	return drain(ctx, answer, func(name string, data []byte) error {
		switch {
		case name == "vote":
			more := slices.Grow(batch, 1)[:len(batch)+1] // which keeps the memory of an earlier vote's data
			if err := parser.parse(data, &more[len(batch)]); err != nil {
				return err
			}
			batch = more
		case name == "missed" && missed != nil:
			var report larkcast.MissedVotes
			if err := json.Unmarshal(data, &report); err != nil {
				return err
			}
			flush()
			missed(report)
		}
		return nil
	})
}

// announcedReads makes a call before each read, which may block.
type announcedReads struct {
	io.ReadCloser
	before func()
}

func (r announcedReads) Read(b []byte) (int, error) {
	r.before()
	return r.ReadCloser.Read(b)
}
