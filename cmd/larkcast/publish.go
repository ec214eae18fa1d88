package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

type publishCommand struct {
	Folder
	File string        `arg:"" help:"The block, of 1 byte up to max_block_bytes of the network file, which is 16 MiB by default. - is standard input."`
	Seq  *uint64       `placeholder:"N" help:"The sequence number. With it, running the command again is safe. Without it, each run makes a new block."`
	Wait time.Duration `default:"30s" help:"How long to wait for the confirmation."`

	Spans    string        `placeholder:"FILE" help:"Where the block's public transactions lie, so that nodes which hold them are sent less. Each line is OFFSET LENGTH [ID]."`
	Label    string        `placeholder:"TEXT" help:"Up to 64 bytes that are signed with the block, such as its height."`
	Producer *larkcast.Key `placeholder:"KEY" help:"Which of the node's signing keys publishes. By default, the node's own."`
	Replace  bool          `help:"Sign --seq a second time, for a block that is lost or that other nodes reject."`
	Stream   bool          `help:"Send the bytes to the peers as they come from --exec, and publish them at its end. A pipe is refused. Peers see them even if the command is killed first."`
	Exec     bool          `help:"Take the argument for a bash command, whose output is the block. Nothing is published unless it exits 0, as must each part of a pipeline."`
	Retry    string        `placeholder:"ID" help:"Go on with a publish whose outcome is unknown, by the ID that its error gave."`
}

// Validate makes these errors of usage.
func (c *publishCommand) Validate() error {
	if c.Stream && c.Spans != "" {
		return errors.New("a streamed block has no spans: give --stream or --spans")
	}
	if c.Seq != nil && *c.Seq == 0 {
		return errors.New("--seq starts at 1")
	}
	if c.Producer != nil && *c.Producer == (larkcast.Key{}) { // which a Draft takes for the node's own
		return errors.New("--producer is all zeros, which is no key")
	}
	return nil
}

func (c *publishCommand) Run() error {
	d := larkcast.Draft{Label: c.Label, Replace: c.Replace, RequestID: c.Retry, Retry: c.Retry != ""}
	if c.Producer != nil {
		d.Producer = *c.Producer
	}
	if c.Seq != nil {
		d.Seq = *c.Seq
	}
	spans := expectSpans(c.Spans)
	source, err := c.open()
	if err != nil {
		return err
	}
	defer source.Close()
	id, err := c.publish(d, source, spans)
	if err != nil {
		return withAdvice(err, id.BlockID)
	}
	signal.Ignore(syscall.SIGPIPE) // or the command would end without a word
	if err := json.NewEncoder(os.Stdout).Encode(id); err != nil {
		return fmt.Errorf("%w; block %d is confirmed all the same, with hash %s: repeat the command only with --seq %[2]d", err, id.Seq, id.Hash)
	}
	return nil
}

// withAdvice adds to the error of a publish how the command goes on from it.
func withAdvice(err error, id larkcast.BlockID) error {
	if doubt, ok := errors.AsType[*larkcast.AmbiguousError](err); ok {
		if doubt.Earlier == 0 {
			return fmt.Errorf("an earlier try may have made a block that lies before this node's history, or on another node with this key: "+
				"look for it there, and if there is none repeat the command with --seq %d", doubt.Next)
		}
		return fmt.Errorf("block %d has the same bytes or request ID, and this may be a retry of it: "+
			"repeat the command with --seq %[1]d to wait for that block if the bytes are the same, or with --seq %d to make a new one", doubt.Earlier, doubt.Next)
	}
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		return fmt.Errorf("%w; to make sure that it is published once, repeat the command with --retry %s", err, unknown.RequestID)
	}
	if errors.Is(err, larkcast.ErrPending) {
		return fmt.Errorf("%w: it has hash %s; to wait again, repeat the command with --seq %d", err, id.Hash, id.Seq)
	}
	return err
}

func (c *publishCommand) publish(d larkcast.Draft, source blockSource, spans func() ([]larkcast.Span, error)) (id httpapi.Published, err error) {
	node := client.Unix(c.Data)
	defer node.Close()
	if c.Stream {
		return node.PublishStream(context.Background(), d, source, c.Wait)
	}
	if d.Body, err = readBlock(source); err != nil {
		return id, err
	}
	if d.Known, err = spans(); err != nil {
		return id, err
	}
	return node.PublishDraft(context.Background(), d, c.Wait)
}

func readBlock(source blockSource) ([]byte, error) {
	// A pipe that has more than firstRead gets room for any block at once. What it does not fill takes no memory.
	const firstRead = 1 << 20
	size := int64(firstRead)
	if info, err := source.Stat(); err == nil && info.Mode().IsRegular() {
		size = min(info.Size(), larkcast.MaxBlockSize) + 1
	}
	body := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	n, err := body.ReadFrom(io.LimitReader(source, size))
	if err == nil && n == size {
		body = bytes.NewBuffer(append(make([]byte, 0, larkcast.MaxBlockSize+1+bytes.MinRead), body.Bytes()...))
		_, err = body.ReadFrom(io.LimitReader(source, larkcast.MaxBlockSize+1-n))
	}
	if err != nil {
		return nil, err
	} else if body.Len() > larkcast.MaxBlockSize {
		return nil, fmt.Errorf("%s is too large: a block holds at most the network file's max_block_bytes, and never over %d bytes", source.Name(), larkcast.MaxBlockSize)
	}
	return body.Bytes(), nil
}
