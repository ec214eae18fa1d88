package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// versionedSigner is a guard that notes the versions of the headers that it signs. While it is outdated it refuses version 3,
// as the guard of an earlier release does.
type versionedSigner struct {
	lossy
	outdated atomic.Bool
	signed   atomic.Value // a string with a digit for each header
}

func (s *versionedSigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	version, isHeader := bytes.CutPrefix(message, []byte("larkcast block "))
	if isHeader && version[0] == '3' && s.outdated.Load() {
		return nil, errors.New("a header of another version")
	}
	signature, err := s.lossy.Sign(random, message, opts)
	if isHeader && err == nil {
		s.signed.Store(s.signed.Load().(string) + string(version[:1]))
	}
	return signature, err
}

// switching is a network whose last member signs for the shared key through a guard.
type switching struct {
	*nodetest.Net
	t        *testing.T
	producer *nodetest.Member
	signer   *versionedSigner
}

func newSwitching(t *testing.T, version block.Version) *switching {
	guard, _ := newGuard(t, sharedPrivate)
	s := &switching{Net: nodetest.New(t, 3), t: t, signer: &versionedSigner{lossy: lossy{guard, new(atomic.Bool)}}}
	s.signer.signed.Store("")
	s.producer = s.Members[2]
	s.producer.Config.Signers = []crypto.Signer{s.signer}
	s.Network.Producers, s.Network.HeaderVersion = append(s.Network.Producers, sharedKey), version
	s.Write()
	s.StartAll()
	return s
}

func (s *switching) reload(version block.Version, members ...*nodetest.Member) {
	s.Network.HeaderVersion = version
	s.Write()
	for _, m := range members {
		must(s.t, m.Reload())
	}
}

func (s *switching) publish(seq uint64) {
	mustPublish(s.t, s.producer, shared(seq, fmt.Sprint("block ", seq)))
}

func (s *switching) wantSigned(want string) {
	s.t.Helper()
	if got := s.signer.signed.Load(); got != want {
		s.t.Errorf("the headers have the versions %s, want %s", got, want)
	}
}

// wantBlocks reads the blocks up to a number, each on another node than the last.
func (s *switching) wantBlocks(last uint64) {
	var cursor larkcast.Cursor
	for seq := uint64(1); seq <= last; seq++ {
		cursor = expect(s.t, follow(s.t, s.Members[seq%3], cursor), seq, fmt.Append(nil, "block ", seq))
	}
}

func TestTheHeaderVersionChangesInARunningNetwork(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		s := newSwitching(t, block.V2)
		s.publish(1)
		s.reload(block.V3, s.producer) // the others take it all the same
		s.publish(2)
		s.reload(block.V3, s.Members...)
		s.publish(3)
		s.publish(1) // a retry is not signed again
		s.Members[0].LoseBlocks()
		s.reload(block.V2, s.producer)
		s.publish(4)
		s.publish(3)
		s.reload(block.V3, s.producer)
		s.producer.LoseBlocks()
		s.publish(5)
		s.wantSigned("23323")
		s.wantBlocks(5)
	})
}

func TestAGuardOfAnEarlierReleaseIsAskedInVersion2(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		s := newSwitching(t, block.V3)
		s.signer.outdated.Store(true)
		s.publish(1)
		s.publish(2)
		s.signer.outdated.Store(false)
		s.publish(3)
		s.wantSigned("223")
		s.wantBlocks(3)
	})
}

func TestARetryKeepsTheVersionThatItsGuardHasSigned(t *testing.T) {
	t.Parallel()
	for want, versions := range map[string][2]block.Version{"223": {block.V2, block.V3}, "332": {block.V3, block.V2}} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				s := newSwitching(t, versions[0])
				s.publish(1)
				s.signer.lose.Store(true)
				_, err := s.producer.PublishDraft(nodetest.Context(t), shared(2, "block 2"))
				wantError(t, err, larkcast.ErrSigner)
				s.reload(versions[1])
				must(t, s.producer.Close())
				must(t, s.producer.Start().WaitReady(nodetest.Context(t)))
				s.publish(2)
				s.publish(3)
				s.wantSigned(want)
				s.wantBlocks(3)
			})
		})
	}
}

func blockFiles(t *testing.T, m *nodetest.Member) []string {
	files, err := filepath.Glob(filepath.Join(m.Config.DataDir, datadir.StoreDir, "*"))
	must(t, err)
	return slices.DeleteFunc(files, func(name string) bool { return filepath.Ext(name) != ".seg" && filepath.Ext(name) != ".idx" })
}

func TestARestoreKeepsTheVersionOfTheLostHeader(t *testing.T) {
	t.Parallel()
	for lost := range 4 { // the versions of block 2 and block 3
		versions := []block.Version{block.V2, block.V3}
		t.Run(fmt.Sprint(2+lost/2, 2+lost%2), func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				s := newSwitching(t, versions[lost/2])
				s.publish(1)
				var kept []string
				for _, m := range s.Members {
					must(t, m.Close())
					kept = append(kept, blockFiles(t, m)...)
				}
				s.StartAll()
				s.publish(2)
				s.reload(versions[lost%2], s.Members...)
				s.publish(3)
				s.reload(versions[1-lost/2])
				for _, m := range s.Members {
					must(t, m.Close())
					for _, file := range blockFiles(t, m) {
						if !slices.Contains(kept, file) {
							must(t, os.Remove(file))
						}
					}
				}
				s.StartAll()
				s.publish(2)
				s.publish(3)
				s.publish(4)
				s.wantSigned(fmt.Sprintf("%[1]d%[1]d%[2]d%[1]d%[3]d", 2+lost/2, 2+lost%2, 3-lost/2))
				s.wantBlocks(4)
			})
		})
	}
}

func TestMaxBlockBytesLimitsOnlyWhatANodeSigns(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 2)
		producer, other := net.StartAll()[0], net.Members[1]
		body := nodetest.Random(larkcast.MaxBlockSize + 1)
		refused := func(seq uint64, size, limit int) {
			t.Helper()
			_, err := producer.Publish(nodetest.Context(t), seq, body[:size])
			if wantError(t, err, larkcast.ErrTooLarge); !strings.Contains(err.Error(), fmt.Sprintf("%d bytes, which is the network file's max_block_bytes", limit)) {
				t.Errorf("the refusal is %v", err)
			}
		}
		limit := func(bytes int) {
			net.Network.MaxBlockBytes = bytes
			net.Write()
			must(t, producer.Reload())
		}
		refused(1, larkcast.DefaultMaxBlockSize+1, larkcast.DefaultMaxBlockSize)
		w, err := producer.Begin(nodetest.Context(t), larkcast.Draft{Body: body[:larkcast.DefaultMaxBlockSize]})
		must(t, err)
		_, err = w.Write([]byte{1})
		wantError(t, err, larkcast.ErrTooLarge)

		limit(larkcast.MaxBlockSize)
		refused(1, len(body), larkcast.MaxBlockSize)
		w, err = producer.Begin(nodetest.Context(t), larkcast.Draft{Seq: 1})
		must(t, err)
		for part := range slices.Chunk(body[:larkcast.MaxBlockSize], 1<<20) {
			_, err = w.Write(part)
			must(t, err)
			time.Sleep(150 * time.Millisecond)
		}
		sealed, err := w.Seal(nodetest.Context(t))
		must(t, err)
		must(t, sealed.Wait(nodetest.Context(t)))
		expect(t, follow(t, other, ""), 1, body[:larkcast.MaxBlockSize])

		limit(1000)
		_, err = producer.Publish(nodetest.Context(t), 1, body[:larkcast.MaxBlockSize])
		must(t, err)
		refused(2, 1001, 1000)
		producer.MustPublish(body[:1000])
	})
}

func TestRetry_FindsTheVersionOfALostFirstHeader(t *testing.T) {
	t.Parallel()
	for want, versions := range map[string][2]block.Version{"232": {block.V2, block.V3}, "323": {block.V3, block.V2}} {
		nodetest.Virtual(t, func(t *testing.T) {
			s := newSwitching(t, versions[0])
			s.publish(1)
			s.reload(versions[1], s.producer)
			s.signer.lose.Store(true)
			_, err := s.producer.PublishDraft(nodetest.Context(t), shared(2, "block 2"))
			wantError(t, err, larkcast.ErrSigner)
			s.reload(versions[0], s.producer)
			s.publish(2)
			s.publish(3)
			s.wantSigned(want)
		})
	}
}

// exactSigner signs one header for each number, byte for byte, and no parity. It loses its answers while lose is set.
type exactSigner struct {
	ed25519.PrivateKey
	lose   atomic.Bool
	signed sync.Map
}

func (s *exactSigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if h, err := block.ParseSigned(message); err == nil {
		if first, _ := s.signed.LoadOrStore(h.Seq, string(message)); first != string(message) || s.lose.Load() {
			return nil, errors.New("refused")
		}
	} else if bytes.HasPrefix(message, []byte("larkcast parity")) {
		return nil, errors.New("an unknown message")
	}
	return s.PrivateKey.Sign(random, message, opts)
}

func TestRetry_AsksWithEitherParityRoot(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		signer := &exactSigner{PrivateKey: sharedPrivate}
		net := nodetest.New(t, 3)
		producer := net.Members[2]
		producer.Config.Signers, producer.Config.SignHints = []crypto.Signer{signer}, true
		net.Network.Producers, net.Network.HeaderVersion = append(net.Network.Producers, sharedKey), block.V3
		net.Write()
		net.StartAll()
		for i, firstHasSpans := range []bool{true, false} { // the header of a block with spans has the root
			d := larkcast.Draft{Producer: sharedKey, Seq: uint64(i + 1), Body: nodetest.Random(1 << 20)}
			try := func(spans bool) error {
				if d.Known = nil; spans {
					d.Known = []larkcast.Span{{Length: 1000}}
				}
				_, err := producer.PublishDraft(nodetest.Context(t), d)
				return err
			}
			signer.lose.Store(true)
			wantError(t, try(firstHasSpans), larkcast.ErrSigner)
			signer.lose.Store(false)
			must(t, try(!firstHasSpans))
			must(t, producer.Close()) // it forgets that parity was refused
			must(t, producer.Start().WaitReady(nodetest.Context(t)))
		}
	})
}
