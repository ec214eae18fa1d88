package larkcast_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/lab/record"
)

func countOf(m *nodetest.Member, name env.Counter) uint64 {
	status, _ := m.Status()
	return record.Counters(status.Events, status.Drops)[name]
}

func awaitCount(t *testing.T, m *nodetest.Member, name env.Counter, least uint64) {
	t.Helper()
	nodetest.Until(t, string(name), func() bool { return countOf(m, name) >= least })
}

func wantBody(t *testing.T, m *nodetest.Member, id larkcast.BlockID, body []byte) {
	t.Helper()
	if b, err := m.Fetch(id); err != nil || !bytes.Equal(b.Body, body) {
		t.Fatalf("block %d has other bytes: %v", id.Seq, err)
	}
}

// choosySigner signs only headers.
type choosySigner struct{ ed25519.PrivateKey }

func (s choosySigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if !bytes.HasPrefix(message, []byte("larkcast block")) {
		return nil, errors.New("that is no header")
	}
	return s.PrivateKey.Sign(random, message, opts)
}

func TestHintsPassAGuardAndOutliveNoAbandonedDraft(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := homeLinks(nodetest.New(t, 3))
		producer, reader, keys := net.Members[0], net.Members[1], net.ListProducers(2)
		guard, err := larkcast.CreateGuard(filepath.Join(t.TempDir(), "guard"), keys[0])
		must(t, err)
		producer.Config.SignHints = true
		producer.Config.Signers = []crypto.Signer{guard, choosySigner{keys[1]}}
		net.StartAll()
		guarded, body := larkcast.Draft{Producer: larkcast.Key(keys[0][32:])}, nodetest.Random(500_000)

		w := begun(t, producer, guarded, body[:400_000])
		awaitCount(t, reader, "hints_received", 1)
		if _, err := reader.Fetch(larkcast.BlockID{Producer: guarded.Producer, Seq: 1}); err == nil {
			t.Error("a hint was taken for a block")
		}
		_, err = w.Write(body[400_000:])
		must(t, err)
		wantBody(t, reader, sealed(t, w), body)
		if countOf(reader, "known_bytes") != 400_000 {
			t.Errorf("%d bytes came from hints", countOf(reader, "known_bytes"))
		}

		w = begun(t, producer, guarded, nodetest.Random(len(body)-1))
		awaitCount(t, reader, "hints_received", 2)
		w.Abandon()
		id := sealed(t, begun(t, producer, guarded, body[1:]))
		if wantBody(t, reader, id, body[1:]); id.Seq != 2 {
			t.Errorf("the block after 1 is number %d", id.Seq)
		}

		w = begun(t, producer, larkcast.Draft{Producer: larkcast.Key(keys[1][32:])}, body)
		awaitCount(t, producer, "drop_hint_unsigned", 1)
		wantBody(t, reader, sealed(t, w), body)
	})
}

func TestAJudgeSeesUnsealedBlocksOnlyIfItAsks(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 4)
		producer, unaware, accepting, rejecting := net.Members[0], net.Members[1], net.Members[2], net.Members[3]
		unaware.Config.JudgeBlock = func(b larkcast.Block) larkcast.Verdict {
			if b.Size == 0 {
				t.Error("a judge was shown an unsealed block")
			}
			return larkcast.Accept
		}
		for m, label := range map[*nodetest.Member]string{accepting: "7", rejecting: "8"} {
			m.Config.Judges = larkcast.Judges{Unsealed: true, Blocks: func(_ context.Context, blocks []larkcast.Block) ([]larkcast.Verdict, error) {
				verdicts := make([]larkcast.Verdict, len(blocks))
				for i, b := range blocks {
					if b.Size == 0 && b.Label != label {
						verdicts[i] = larkcast.Reject
					}
				}
				return verdicts, nil
			}}
		}
		// A node of unknown reach is served by relays alone, and those here may all refuse.
		for _, m := range net.Members {
			m.Config.Advertise = m.Config.Listen
		}
		net.StartAll()
		var body []byte
		w := begun(t, producer, larkcast.Draft{Label: "7"})
		// A hint is not repaired, so the block grows until one has reached each node.
		nodetest.Until(t, "each node has judged a hint", func() bool {
			piece := nodetest.Random(300_000)
			_, err := w.Write(piece)
			must(t, err)
			body = append(body, piece...)
			time.Sleep(time.Second)
			return countOf(accepting, "hints_received") > 0 && countOf(unaware, "drop_hint_not_accepted") > 0 && countOf(rejecting, "drop_hint_not_accepted") > 0
		})
		id := sealed(t, w)
		for _, m := range []*nodetest.Member{unaware, rejecting} {
			if wantBody(t, m, id, body); countOf(m, "hints_received") > 0 {
				t.Error("a node did not refuse a hint that its judge had not accepted")
			}
		}
	})
}

func TestOnlyUnsealedHintsCostTheirKeyRate(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		net.Network.Limits.BlockBytesPerSecond = 1000 // so the burst is one largest block
		net.Write()
		nodes, body := net.StartAll(), nodetest.Random(larkcast.DefaultMaxBlockSize)
		const part = 1 << 20
		w := begun(t, nodes[0], larkcast.Draft{}, body[:part])
		awaitCount(t, nodes[1], "hints_received", 1)
		sealed(t, w)
		w = begun(t, nodes[0], larkcast.Draft{}, body[:part])
		awaitCount(t, nodes[1], "hints_received", 2)
		w.Abandon()
		_, err := nodes[0].Publish(t.Context(), larkcast.NextSeq, body[3*part/2:])
		wantError(t, err, larkcast.ErrBusy)
		nodes[0].MustPublish(body[2*part:])
	})
}

func TestASentryUsesItsPrivatePeersHints(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		sentry, producer := net.Members[0], net.Members[2]
		net.Network.Confirmations = 1
		net.Write()
		key, err := larkcast.Init(producer.Config.DataDir)
		must(t, err)
		sentry.Config.PrivatePeers = []larkcast.Key{key}
		producer.Config.Sentries, producer.Config.Bootstrap = []string{sentry.Config.Listen}, []string{}
		net.StartAll()
		w := begun(t, producer, larkcast.Draft{}, nodetest.Random(500_000))
		awaitCount(t, sentry, "hints_received", 1)
		sealed(t, w)
		if awaitCount(t, sentry, "saved_blocks", 1); countOf(sentry, "blocks_with_head_start") != 1 || countOf(sentry, "needs_raised") != 0 {
			t.Error("the sentry asked for bytes that it held")
		}
	})
}
