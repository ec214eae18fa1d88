package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func topicPath(topic string) string { return "/v1/topics/" + escape(topic) }

// escape also keeps a name such as ".." from being taken for a step in the path.
func escape(topic string) string { return strings.ReplaceAll(url.PathEscape(topic), ".", "%2E") }

// Subscribe has the node read a topic, after its restarts too.
func (c *Client) Subscribe(ctx context.Context, topic string) error {
	return c.call(ctx, http.MethodPut, topicPath(topic), nil, nil)
}

// Leave ends that, as [larkcast.Topic.Close] does.
func (c *Client) Leave(ctx context.Context, topic string) error {
	return c.call(ctx, http.MethodDelete, topicPath(topic), nil, nil)
}

// Post is [larkcast.Node.Post], once the node has found a subscriber.
func (c *Client) Post(ctx context.Context, topic string, messages ...[]byte) error {
	return c.send(ctx, topicPath(topic)+"/batch?subscriber=true", map[string][][]byte{"messages": messages}, nil)
}

// Messages passes on a topic's messages, and the counts of missed ones, until a function fails or ctx ends.
// It gives [ErrEnded] if the node stops or leaves the topic.
func (c *Client) Messages(ctx context.Context, topic string, each func(larkcast.Message) error, missed func(count uint64) error) error {
	answer, err := c.open(ctx, http.MethodGet, "/v1/events/topics/"+escape(topic), nil)
	if err != nil {
		return err
	}
	return drain(ctx, answer, func(name string, data []byte) error {
		var event struct {
			larkcast.Message
			httpapi.Missed
		}
		switch err := json.Unmarshal(data, &event); {
		case err != nil:
			return err
		case name == "message":
			return each(event.Message)
		case name == "missed":
			return missed(event.Count)
		}
		return nil
	})
}
