package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/client"
	"github.com/larkcast/larkcast/internal/durable"
	"github.com/larkcast/larkcast/internal/httpapi"
)

// refetchPause is the wait before asking again for a block that the node is itself fetching.
const refetchPause = 250 * time.Millisecond

var errEnough = errors.New("--count blocks were printed")

type followCommand struct {
	Folder
	After    larkcast.Cursor `placeholder:"CURSOR" help:"Resume after the cursor of an earlier line. By default, start where the node's history does."`
	Out      string          `type:"path" placeholder:"DIR" help:"Save each body as DIR/PRODUCER-SEQ before its line is printed."`
	Consumer string          `placeholder:"NAME" help:"Resume from a named consumer, created if need be, and acknowledge each line once it is printed."`
	Count    uint            `placeholder:"N" help:"Stop after this many blocks."`

	node    *client.Client
	body    bytes.Buffer
	printed uint
}

func (c *followCommand) Run(ctx context.Context) error {
	c.node = client.Unix(c.Data)
	defer c.node.Close()
	if c.Out != "" {
		if err := durable.MakeDir(c.Out); err != nil {
			return fmt.Errorf("--out: %w", err)
		}
	}
	if c.Consumer != "" {
		consumer, err := c.node.CreateConsumer(ctx, c.Consumer, c.After)
		if err != nil {
			return err
		}
		c.After = cmp.Or(c.After, consumer.Cursor)
	}
	err := c.node.Follow(ctx, c.After, func(e larkcast.Event) error { return c.handle(ctx, e) })
	switch gap, isGap := errors.AsType[*larkcast.GapError](err); {
	case isGap:
		return fmt.Errorf("%w: to go on without them, use --after %s", err, gap.Checkpoint)
	case errors.Is(err, errEnough) || ctx.Err() != nil:
		return nil
	case errors.Is(err, client.ErrEnded) && c.After != "":
		return fmt.Errorf("%w: resume with --after %s", client.ErrEnded, c.After)
	}
	return err
}

func (c *followCommand) handle(ctx context.Context, e larkcast.Event) error {
	if e.Kind == larkcast.EventStart {
		fmt.Fprintln(os.Stderr, "larkcast: starting after cursor", e.Cursor)
		c.After = e.Cursor
		return nil
	}
	if e.Kind == larkcast.EventBlock && c.Out != "" {
		if err := c.save(ctx, e.Block.BlockID); err != nil {
			return err
		}
	}
	data, err := json.Marshal(httpapi.Data(e))
	if err != nil {
		return err
	}
	if _, err := fmt.Printf(`{"event":%q,%s`+"\n", e.Kind, data[1:]); err != nil {
		return err
	}
	c.After = e.Cursor
	if c.Consumer != "" {
		// The line is out, so an interrupt must not stop its acknowledgement.
		if err := c.node.Ack(context.WithoutCancel(ctx), c.Consumer, e.Cursor); err != nil {
			return err
		}
	}
	if e.Kind == larkcast.EventBlock {
		if c.printed++; c.printed == c.Count {
			return errEnough
		}
	}
	return nil
}

func (c *followCommand) save(ctx context.Context, id larkcast.BlockID) error {
	for {
		c.body.Reset()
		err := c.node.Fetch(ctx, id, &c.body)
		if err == nil {
			return durable.Replace(filepath.Join(c.Out, fmt.Sprintf("%s-%d", id.Producer, id.Seq)), c.body.Bytes())
		} else if !errors.Is(err, larkcast.ErrUnavailable) && !errors.Is(err, larkcast.ErrNotReady) {
			return err
		}
		time.Sleep(refetchPause)
	}
}
