package httpapi

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"net/http"

	"github.com/larkcast/larkcast"
)

// VoteBatch is the body of a request that casts many votes.
type VoteBatch struct {
	Votes [][]byte `json:"votes"`
}

// Accepted is the answer to votes that were all taken.
type Accepted struct {
	Accepted int `json:"accepted"`
}

// Missed is the data of the event that tells a slow reader how many votes it lost.
type Missed struct {
	Count uint64 `json:"count"`
}

func (a api) vote(w http.ResponseWriter, r *http.Request) error {
	data, err := readBody(r, "vote", larkcast.MaxVoteSize)
	if err != nil {
		return err
	}
	return a.cast(w, data)
}

func (a api) voteBatch(w http.ResponseWriter, r *http.Request) error {
	var batch VoteBatch
	if err := readJSON(r, &batch); err != nil {
		return err
	} else if len(batch.Votes) == 0 {
		return invalid(`the batch holds no votes: send {"votes": ["BASE64", ...]}`)
	}
	return a.cast(w, batch.Votes...)
}

func (a api) cast(w http.ResponseWriter, votes ...[]byte) error {
	accepted, err := a.node.VoteBatch(votes)
	if err != nil {
		problem, _ := problemOf(err)
		problem.Accepted = &accepted
		return problem
	}
	return reply(w, http.StatusAccepted, Accepted{accepted})
}

func (a api) votes(w http.ResponseWriter, r *http.Request) error {
	stream := a.node.Votes()
	defer stream.Close()
	return serveEvents(w, r, func(ctx context.Context, out *events) error {
		votes, missed, err := stream.Next(ctx)
		if missed > 0 {
			out.add("missed", "", Missed{missed})
		}
		// Thousands a second, with nothing in them to escape: these events bypass encoding/json.
		for i := range votes {
			out.text = hex.AppendEncode(append(out.text, "event: vote\ndata: {\"voter\":\""...), votes[i].Voter[:])
			out.text = base64.StdEncoding.AppendEncode(append(out.text, `","data":"`...), votes[i].Data)
			out.text = append(out.text, "\"}\n\n"...)
		}
		return err
	})
}
