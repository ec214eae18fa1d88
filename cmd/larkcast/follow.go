package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/client"
	"github.com/larkcast/larkcast/internal/durable"
	"github.com/larkcast/larkcast/internal/httpapi"
)

const (
	// savesAhead is how many bodies are saved side by side, so that a backlog shares its syncs.
	savesAhead = 8
	// ackEvery is how many lines of a backlog share one acknowledgement, which costs the node two syncs.
	ackEvery = 64
	// refetchPause is the wait before asking again for a block that the node is itself fetching.
	refetchPause = 250 * time.Millisecond
)

var errEnough = errors.New("--count blocks were read")

type followCommand struct {
	Folder
	After    larkcast.Cursor `placeholder:"CURSOR" help:"Resume after the cursor of an earlier line. By default, start where the node's history does."`
	Out      string          `type:"path" placeholder:"DIR" help:"Save each body as DIR/PRODUCER-SEQ before its line is printed."`
	Consumer string          `placeholder:"NAME" help:"Resume from a named consumer, created if need be, and acknowledge lines once they are printed."`
	Count    uint            `placeholder:"N" help:"Stop after this many blocks."`

	node *client.Client
}

// line is an event that may be printed once saved returns nil.
type line struct {
	larkcast.Event
	saved chan error
}

func (c *followCommand) Run() error {
	interrupted, release := untilSignal()
	defer release()
	c.node = client.Unix(c.Data)
	defer c.node.Close()
	if c.Out != "" {
		if err := durable.MakeDir(c.Out); err != nil {
			return fmt.Errorf("--out: %w", err)
		}
	}
	if c.Consumer != "" {
		consumer, err := c.node.CreateConsumer(interrupted, c.Consumer, c.After)
		if err != nil {
			return err
		}
		c.After = cmp.Or(c.After, consumer.Cursor)
	}

	ctx, stop := context.WithCancel(interrupted)
	lines, ended := make(chan line, savesAhead-1), make(chan error, 1)
	go func(after larkcast.Cursor) {
		ended <- c.read(ctx, after, lines)
		close(lines)
	}(c.After)
	err := c.print(ctx, lines)
	stop()
	for unprinted := range lines {
		<-unprinted.saved // so that no half-written file is left
	}
	err = cmp.Or(err, <-ended)

	switch gap, isGap := errors.AsType[*larkcast.GapError](err); {
	case errors.Is(err, errEnough) || interrupted.Err() != nil:
		return nil
	case isGap:
		return fmt.Errorf("%w: to go on without them, use --after %s", err, gap.Checkpoint)
	case c.After != "" && !errors.Is(err, larkcast.ErrInvalid):
		return fmt.Errorf("%w; resume with --after %s", err, c.After)
	}
	return err
}

// read queues the stream's events in order, and starts to save each block.
func (c *followCommand) read(ctx context.Context, after larkcast.Cursor, lines chan<- line) error {
	var blocks uint
	return c.node.Follow(ctx, after, func(e larkcast.Event) error {
		l := line{e, make(chan error, 1)}
		lines <- l
		if e.Kind != larkcast.EventBlock {
			l.saved <- nil
			return nil
		}
		go func() { l.saved <- c.save(ctx, e.Block.BlockID) }()
		if blocks++; blocks == c.Count {
			return errEnough
		}
		return nil
	})
}

// print writes lines in order until they end or one fails, and keeps c.After at the last.
func (c *followCommand) print(ctx context.Context, lines <-chan line) (err error) {
	unacked := 0
	ack := func() error {
		if c.Consumer == "" || unacked == 0 {
			return nil
		}
		unacked = 0
		// The lines are out, so an interrupt must not stop their acknowledgement.
		return c.node.Ack(context.WithoutCancel(ctx), c.Consumer, c.After)
	}
	defer func() { err = cmp.Or(err, ack()) }()
	for l := range lines {
		if err := <-l.saved; err != nil {
			return err
		}
		if err := printEvent(l.Event); err != nil {
			return err
		}
		c.After = l.Cursor
		if unacked++; unacked == ackEvery || len(lines) == 0 {
			if err := ack(); err != nil {
				return err
			}
		}
	}
	return nil
}

func printEvent(e larkcast.Event) error {
	if e.Kind == larkcast.EventStart {
		fmt.Fprintln(os.Stderr, "larkcast: starting after cursor", e.Cursor)
		return nil
	}
	data, err := json.Marshal(httpapi.Data(e))
	if err == nil {
		_, err = fmt.Printf(`{"event":%q,%s`+"\n", e.Kind, data[1:])
	}
	return err
}

// save writes a block's body to --out, if that is set.
func (c *followCommand) save(ctx context.Context, id larkcast.BlockID) error {
	for c.Out != "" {
		err := durable.ReplaceFrom(filepath.Join(c.Out, fmt.Sprintf("%s-%d", id.Producer, id.Seq)),
			func(file io.Writer) error { return c.node.Fetch(ctx, id, file) })
		if !errors.Is(err, larkcast.ErrUnavailable) && !errors.Is(err, larkcast.ErrNotReady) {
			return err
		}
		time.Sleep(refetchPause)
	}
	return nil
}
