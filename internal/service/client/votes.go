package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/asm/base64"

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
	answer, err := c.open(ctx, http.MethodGet, query.path(), nil)
	if err != nil {
		return err
	}
	if opened != nil {
		opened()
	}
	var vote larkcast.Vote
	return drain(ctx, answer, func(name string, data []byte) error {
		switch {
		case name == "vote":
			if err := parseVote(data, &vote); err != nil {
				return err
			}
			each(vote)
		case name == "missed" && missed != nil:
			var report larkcast.MissedVotes
			if err := json.Unmarshal(data, &report); err != nil {
				return err
			}
			missed(report)
		}
		return nil
	})
}

// parseVote reads a vote event, into the memory that vote has.
func parseVote(event []byte, vote *larkcast.Vote) error {
	*vote = larkcast.Vote{Data: vote.Data[:0]}
	if parsePlainVote(event, vote) {
		return nil
	}
	*vote = larkcast.Vote{}
	if err := json.Unmarshal(event, vote); err != nil || len(vote.Data) > 0 {
		return err
	}
	return errors.New("a vote event has no data")
}

// parsePlainVote reads an event without a signature, if it is spelt as this release does. There are thousands
// a second, and encoding/json would take most of a reader's time.
func parsePlainVote(event []byte, vote *larkcast.Vote) bool {
	var values [4][]byte
	for i, before := range [...]string{`{"voter":"`, `,"data":"`, `,"id":"`, `,"time":"`} {
		rest, found := bytes.CutPrefix(event, []byte(before))
		if !found {
			return false
		}
		values[i], event, _ = bytes.Cut(rest, []byte(`"`))
	}
	voter, data, id, at := values[0], values[1], values[2], values[3]
	vote.Late = string(event) == `,"late":true}`
	if !vote.Late && string(event) != "}" || len(voter) != 2*len(vote.Voter) || len(id) != 2*len(vote.ID) {
		return false
	}
	_, badVoter := hex.Decode(vote.Voter[:], voter)
	_, badID := hex.Decode(vote.ID[:], id)
	vote.Data = slices.Grow(vote.Data, len(data))[:len(data)]
	size, badData := base64.StdEncoding.Decode(vote.Data, data)
	vote.Data = vote.Data[:size]
	return errors.Join(badVoter, badID, badData, vote.Time.UnmarshalText(at)) == nil
}
