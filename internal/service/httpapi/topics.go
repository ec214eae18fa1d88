package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/larkcast/larkcast"
)

// searchWait is the least time for which a post waits for a subscriber.
const searchWait = 5 * time.Second

func changeTopic(change func(ctx context.Context, topic string) error) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := change(r.Context(), r.PathValue("topic")); err != nil {
			return stopping(r, err)
		}
		return noContent(w, nil)
	}
}

func (a api) post(w http.ResponseWriter, r *http.Request) error {
	data, err := readBody(r, "message", larkcast.MaxMessageSize)
	if err != nil {
		return err
	}
	return a.postAll(w, r, data)
}

func (a api) postBatch(w http.ResponseWriter, r *http.Request) error {
	var batch struct {
		Messages [][]byte `json:"messages"`
	}
	if err := readBatch(r, "batch of messages", &batch); err != nil {
		return err
	} else if len(batch.Messages) == 0 {
		return invalid(`the batch holds no messages: send {"messages": ["BASE64", ...]}`)
	}
	return a.postAll(w, r, batch.Messages...)
}

func (a api) postAll(w http.ResponseWriter, r *http.Request, messages ...[]byte) error {
	wait, err := waitOf(r.Form, DefaultWait)
	if err != nil {
		return err
	}
	needsSubscriber, err := switchOf(r, "subscriber")
	if err != nil {
		return err
	}
	release, err := a.holdForPeers(r)
	if err != nil {
		return err
	}
	defer release()
	post := func(within time.Duration) error {
		ctx, cancel := context.WithTimeout(r.Context(), within)
		defer cancel()
		if needsSubscriber {
			if err := a.node.Post(ctx, r.PathValue("topic")); err != nil {
				return err
			}
		}
		return a.node.Post(ctx, r.PathValue("topic"), messages...)
	}
	// However short the wait, a topic's first post has time for its search.
	if err = post(wait); errors.Is(err, larkcast.ErrNoSubscriber) && wait < searchWait {
		ctx, cancel := context.WithTimeout(r.Context(), searchWait-wait)
		defer cancel()
		if err = a.node.Post(ctx, r.PathValue("topic")); err == nil {
			err = post(0)
		}
	}
	if err != nil {
		return stopping(r, err)
	}
	return reply(w, http.StatusAccepted, map[string]int{"accepted": len(messages)})
}

func (a api) messages(w http.ResponseWriter, r *http.Request) error {
	stream, err := a.node.Messages(r.PathValue("topic"))
	if err != nil {
		return err
	}
	defer stream.Close()
	return serveEvents(w, r, func(ctx context.Context, out *events) error {
		messages, missed, err := stream.Next(ctx)
		if missed > 0 {
			out.add("missed", "", Missed{missed})
		}
		for _, m := range messages {
			out.add("message", "", m)
		}
		return err
	})
}
