package larkcast_test

import (
	"crypto"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestAGuardedKeyGoesOnFromACheckpointBelowItsLastSignature(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net, ctx := nodetest.New(t, 1), nodetest.Context(t)
		m, key := net.Members[0], net.ListProducers(1)[0]
		guard, err := larkcast.CreateGuard(filepath.Join(t.TempDir(), "guard"), key)
		must(t, err)
		m.Config.Signers = []crypto.Signer{guard}
		net.StartAll()
		publish := func(seq uint64, replace bool) error {
			_, err := m.PublishDraft(ctx, larkcast.Draft{Producer: larkcast.Key(key[32:]), Seq: seq, Body: nodetest.Random(10), Replace: replace})
			return err
		}
		must(t, publish(1, false))
		m.Config.Checkpoint, err = m.Checkpoint()
		must(t, errors.Join(err, publish(2, false), publish(3, false), m.Close(), os.RemoveAll(filepath.Join(m.Config.DataDir, datadir.StoreDir))))

		must(t, m.Start().WaitReady(ctx))
		wantError(t, publish(2, false), larkcast.ErrSigned)
		must(t, errors.Join(publish(2, true), publish(3, true), publish(4, false)))
	})
}
