package main

import (
	"context"
	"encoding/json"
	"io"
	"os"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

type topicCommands struct {
	Subscribe subscribeCommand `cmd:"" help:"Have the node read topics, after its restarts too."`
	Leave     leaveCommand     `cmd:"" help:"Have it stop."`
	Post      postCommand      `cmd:"" help:"Post standard input as one message. The node need not read the topic."`
	Read      readCommand      `cmd:"" help:"Print one JSON line for each message, and for each report of missed ones."`
}

// TopicNames is the arguments of a command that changes subscriptions.
type TopicNames struct {
	Folder
	Topics []string `arg:"" help:"Their names."`
}

func (c *TopicNames) each(change func(*client.Client, context.Context, string) error) error {
	node := client.Unix(c.Data)
	defer node.Close()
	for _, topic := range c.Topics {
		ctx, cancel := patiently(httpapi.DefaultWait + answerPatience)
		err := change(node, ctx, topic)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

type (
	subscribeCommand struct{ TopicNames }
	leaveCommand     struct{ TopicNames }
)

func (c *subscribeCommand) Run() error { return c.each((*client.Client).Subscribe) }
func (c *leaveCommand) Run() error     { return c.each((*client.Client).Leave) }

type postCommand struct {
	Folder
	Topic string `arg:"" help:"Its name."`
}

func (c *postCommand) Run() error {
	data, err := io.ReadAll(io.LimitReader(os.Stdin, larkcast.MaxMessageSize+1)) // which the node refuses
	if err != nil {
		return err
	}
	node := client.Unix(c.Data)
	defer node.Close()
	ctx, cancel := patiently(httpapi.DefaultWait + answerPatience)
	defer cancel()
	return node.Post(ctx, c.Topic, data)
}

type readCommand struct {
	Folder
	Topic string `arg:"" help:"One that the node subscribes to."`
}

func (c *readCommand) Run() error {
	ctx, release := untilSignal()
	defer release()
	node := client.Unix(c.Data)
	defer node.Close()
	lines := json.NewEncoder(os.Stdout)
	err := node.Messages(ctx, c.Topic, func(m larkcast.Message) error {
		return lines.Encode(struct {
			Event string `json:"event"`
			larkcast.Message
		}{"message", m})
	}, func(count uint64) error { return lines.Encode(map[string]any{"event": "missed", "count": count}) })
	if ctx.Err() != nil {
		return nil
	}
	return err
}
