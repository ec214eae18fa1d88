package larkcast_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestARequestThatFailedDoesNotTakeAStandbysBlock(t *testing.T) {
	t.Parallel()
	t.Run("its signer fails", func(t *testing.T) {
		t.Parallel()
		nodetest.Virtual(t, func(t *testing.T) { retryBesideAStandby(t, false) })
	})
	t.Run("its node crashes", func(t *testing.T) {
		t.Parallel()
		nodetest.Virtual(t, func(t *testing.T) { retryBesideAStandby(t, true) })
	})
}

func retryBesideAStandby(t *testing.T, crashes bool) {
	remote := gatedSigner{sharedPrivate, make(chan error)}
	members := sharing(t, remote, sharedPrivate)
	primary, standby := members[2], members[3]
	draft := larkcast.Draft{Producer: sharedKey, Body: []byte("pay"), RequestID: "mine"}
	failed := make(chan error)
	go func() {
		_, err := primary.PublishDraft(nodetest.Context(t), draft)
		failed <- err
	}()
	path := filepath.Join(primary.Config.DataDir, datadir.AnswersFile)
	var whileSigning []byte
	for patience := nodetest.Context(t); len(whileSigning) == 0 && patience.Err() == nil; time.Sleep(time.Millisecond) {
		whileSigning, _ = os.ReadFile(path) // it is made for this request
	}
	remote.gate <- fs.ErrClosed
	wantError(t, <-failed, larkcast.ErrSigner)
	close(remote.gate)
	if crashes {
		must(t, primary.Close())
		must(t, os.WriteFile(path, whileSigning, 0o600))
		must(t, primary.Start().WaitReady(nodetest.Context(t)))
	}

	mustPublish(t, standby, larkcast.Draft{Producer: sharedKey, Body: draft.Body, RequestID: "another's"})
	blocks, err := primary.Follow("")
	must(t, err)
	for e := (larkcast.Event{}); e.Kind != larkcast.EventBlock; must(t, err) {
		e, err = blocks.Next(nodetest.Context(t))
	}
	must(t, primary.Close())
	must(t, primary.Start().WaitReady(nodetest.Context(t)))
	draft.Retry = true
	_, err = primary.PublishDraft(nodetest.Context(t), draft)
	wantError(t, err, larkcast.ErrAmbiguous)
}
