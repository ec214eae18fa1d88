package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
)

type votesCommand struct {
	Folder
	Window bool           `help:"Also print the votes of the last 5 s, and those signed before the node started."`
	Groups []uint8        `placeholder:"N" help:"Print only the votes whose data begins with one of these bytes, such as 0,7."`
	MaxAge *time.Duration `placeholder:"TIME" help:"Report votes that were signed longer ago as missed, such as 5s. By default they are printed, and marked late after 5 s."`
	Signed bool           `help:"Add each vote's signature and signed bytes."`
}

// Validate makes this an error of usage.
func (c *votesCommand) Validate() error {
	if c.MaxAge != nil && *c.MaxAge <= 0 {
		return errors.New("--max-age is a time above zero, such as 500ms or 5s")
	}
	return nil
}

func (c *votesCommand) Run() error {
	interrupted, release := untilSignal()
	defer release()
	ctx, cancel := context.WithCancelCause(interrupted)
	defer cancel(nil)
	node := client.Unix(c.Data)
	defer node.Close()
	query := client.VoteQuery{Window: c.Window, Groups: c.Groups, Signed: c.Signed}
	if c.MaxAge != nil {
		query.MaxAge = *c.MaxAge
	}
	lines := json.NewEncoder(os.Stdout)
	printLine := func(line any) {
		if err := lines.Encode(line); err != nil {
			cancel(err)
		}
	}
	err := node.Votes(ctx, query, nil, func(vote larkcast.Vote) {
		printLine(struct {
			Event string `json:"event"`
			larkcast.Vote
		}{"vote", vote})
	}, func(missed larkcast.MissedVotes) {
		printLine(struct {
			Event string `json:"event"`
			larkcast.MissedVotes
		}{"missed", missed})
	})
	switch {
	case interrupted.Err() != nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return err
}
