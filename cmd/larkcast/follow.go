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
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

const (
	// savesAhead is how many bodies are saved side by side, so that a backlog shares its syncs.
	savesAhead = 8
	// ackEvery is how many lines of a backlog share one acknowledgement, which costs the node a sync.
	ackEvery = 64
	// refetchPause is the wait before asking again for a block that the node is itself fetching.
	refetchPause = 250 * time.Millisecond
)

var errEnough = errors.New("--count blocks were read")

type followCommand struct {
	Folder
	After     larkcast.Cursor `placeholder:"CURSOR" help:"Resume after the cursor of an earlier line. By default, start where the node's history does."`
	Positions *string         `placeholder:"FILE" help:"Resume after the positions in FILE, such as the lines of earlier runs, and print no cursors. For any number of producers. FILE may be empty, and - is standard input."`
	Out       string          `type:"path" placeholder:"DIR" help:"Save each body as DIR/PRODUCER-SEQ before its line is printed."`
	Consumer  string          `placeholder:"NAME" help:"Resume from a named consumer, created if need be, and acknowledge lines once they are printed."`
	Count     *uint           `placeholder:"N" help:"Stop after this many blocks."`

	node    *client.Client
	resumed bool // from positions, so the start is known
}

// line is an event that may be printed once saved returns nil.
type line struct {
	httpapi.Event
	saved chan error
}

func (c *followCommand) Run() error {
	if c.Count != nil && *c.Count == 0 {
		return errors.New("--count starts at 1: leave it out to follow without end")
	}
	if c.Positions != nil {
		after, err := readPositions(*c.Positions)
		if err != nil {
			return fmt.Errorf("--positions: %w", err)
		}
		c.After, c.resumed = cmp.Or(after, c.After), after != ""
	}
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
		if c.After == "" {
			c.After = consumer.Cursor
		} else if err := c.catchUpConsumer(interrupted); err != nil {
			return err
		}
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
	case isGap && usable(gap.Checkpoint):
		return fmt.Errorf("%w: to go on without them, use --after %s", err, gap.Checkpoint)
	case isGap:
		return fmt.Errorf("%w: to go on without them, add these lines to the file of --positions:%s", err, skipping(gap))
	case c.Positions == nil && usable(c.After) && !errors.Is(err, larkcast.ErrInvalid):
		return fmt.Errorf("%w; resume with --after %s", err, c.After)
	}
	return err
}

// catchUpConsumer acknowledges what earlier runs printed, of which the consumer may not have heard.
func (c *followCommand) catchUpConsumer(ctx context.Context) error {
	seen, err := c.After.Reached()
	if err != nil {
		return err
	}
	return c.node.Ack(ctx, c.Consumer, seen...)
}

// usable reports whether a cursor can be given to --after. Linux takes arguments of under 128 KiB.
func usable(c larkcast.Cursor) bool { return c != "" && c != larkcast.NoCursor && len(c) < 128<<10 }

// skipping returns the positions that accept a gap's losses, each on a new line.
func skipping(gap *larkcast.GapError) (lines []byte) {
	for _, m := range append([]larkcast.Missing{{Producer: gap.Producer, Last: gap.Last}}, gap.Others...) {
		lines = fmt.Appendf(lines, "\n"+`{"producer":"%s","seq":%d}`, m.Producer, m.Last)
	}
	return lines
}

// read queues the stream's events in order, and starts to save each block.
func (c *followCommand) read(ctx context.Context, after larkcast.Cursor, lines chan<- line) error {
	var blocks uint
	each := func(e httpapi.Event) error {
		l := line{e, make(chan error, 1)}
		lines <- l
		if e.Kind != larkcast.EventBlock {
			l.saved <- nil
			return nil
		}
		go func() { l.saved <- c.save(ctx, e.Block.BlockID) }()
		blocks++
		if c.Count != nil && blocks == *c.Count {
			return errEnough
		}
		return nil
	}
	if c.Positions != nil {
		return c.node.Resume(ctx, httpapi.Place{Cursor: after}, each)
	}
	return c.node.Follow(ctx, after, each)
}

// print writes lines in order until they end or one fails, and keeps c.After at the last.
func (c *followCommand) print(ctx context.Context, lines <-chan line) (err error) {
	var unacked []larkcast.Position
	ack := func() error {
		through := unacked
		if unacked = nil; c.Consumer == "" || through == nil {
			return nil
		}
		// The lines are out, so an interrupt must not stop their acknowledgement.
		return c.node.Ack(context.WithoutCancel(ctx), c.Consumer, through...)
	}
	defer func() { err = cmp.Or(err, ack()) }()
	for l := range lines {
		if err := <-l.saved; err != nil {
			return err
		}
		if err := c.printEvent(l.Event); err != nil {
			return err
		}
		c.After = l.Cursor
		if l.Kind == larkcast.EventBlock {
			unacked = append(unacked, l.Reached...)
		}
		if len(unacked) == ackEvery || len(lines) == 0 {
			if err := ack(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *followCommand) printEvent(e httpapi.Event) error {
	switch {
	case e.Kind != larkcast.EventStart:
	case c.resumed:
		return nil
	case c.Positions == nil && usable(e.Cursor):
		fmt.Fprintln(os.Stderr, "larkcast: starting after cursor", e.Cursor)
		return nil
	case c.Positions == nil:
		fmt.Fprintln(os.Stderr, "larkcast: starting where the node's history does; so many producers need --positions to resume")
		return nil
	}
	data, err := json.Marshal(httpapi.Data(e))
	if err != nil {
		return err
	}
	text := fmt.Appendf(nil, `{"event":%q,%s`, e.Kind, data[1:])
	if c.Positions != nil {
		text, err = withChecksum(text)
		if err != nil {
			return err
		}
	}
	_, err = fmt.Printf("%s\n", text)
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
