package requests

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core/providers"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
)

// ArchiveService is the name under which nodes offer the blocks that they hold.
const ArchiveService = providers.Archive

// archiveRate is how many bytes a second are read for all callers. A block is read whole to check it, even if its caller leaves.
const archiveRate = 50 << 20

// Archive answers a block's ID in JSON with its body, or with nothing if the node lacks it. No block is empty.
func Archive(node *larkcast.Node) Handler {
	disk := make(chan struct{}, 1)
	return func(ctx context.Context, _ larkcast.Key, request []byte, answer io.Writer) error {
		var id larkcast.BlockID
		if err := strictjson.Unmarshal(request, &id); err != nil {
			return err
		}
		select {
		case disk <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		block, body, err := node.OpenHeld(id)
		time.AfterFunc(time.Duration(block.Size)*time.Second/archiveRate, func() { <-disk })
		switch {
		case errors.Is(err, larkcast.ErrNotFound), errors.Is(err, larkcast.ErrExpired), errors.Is(err, larkcast.ErrNotListed):
			return nil
		case errors.Is(err, larkcast.ErrNotReady), errors.Is(err, larkcast.ErrUnavailable):
			return larkcast.ErrPeerBusy
		case err == nil:
			_, err = io.Copy(answer, body)
		}
		return err
	}
}
