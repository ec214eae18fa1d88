package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/service/httpapi"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// save writes an event's body to --out, if that is set.
func (c *followCommand) save(ctx context.Context, e httpapi.Event) error {
	if c.Out == "" {
		return nil
	}
	id := e.Block.BlockID
	path := filepath.Join(c.Out, fmt.Sprintf("%s-%d", id.Producer, id.Seq))
	if e.Kind != larkcast.EventBlock {
		path = versionPath(path, id.Hash)
	} else if err := keepOtherVersion(path, id.Hash); err != nil {
		return err
	}
	fetch := func() error {
		return durable.ReplaceFrom(path, func(file io.Writer) error { return c.node.Fetch(ctx, id, file) })
	}
	err := fetch()
	if e.Kind == larkcast.EventRejected { // the node has only its header, so a new stream would not wait for the body
		backoff := env.Backoff{First: refetchPause / 8, Last: refetchPause}
		for pause := backoff.First; errors.Is(err, larkcast.ErrUnavailable); pause = backoff.Next(pause) {
			time.Sleep(pause)
			err = fetch()
		}
		if errors.Is(err, larkcast.ErrNotFound) {
			fmt.Fprintf(os.Stderr, "larkcast: not saved: %v\n", err)
			return nil
		}
	}
	for _, missing := range []error{larkcast.ErrUnavailable, larkcast.ErrNotReady, larkcast.ErrNotFound, larkcast.ErrExpired} {
		if errors.Is(err, missing) {
			return errBodyMissing
		}
	}
	return err
}

func versionPath(blockPath string, hash larkcast.Hash) string { return blockPath + "-" + hash.String() }

// keepOtherVersion copies aside a file that a block with other bytes is about to replace. An earlier run
// may have followed a node on which that version was the block.
func keepOtherVersion(path string, coming larkcast.Hash) error {
	body, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if hash := sha256.Sum256(body); hash != coming {
		return durable.Replace(versionPath(path, hash), body)
	}
	return nil
}
