package larkcast_test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

var (
	sharedPrivate = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	sharedKey     = ident.KeyOf(sharedPrivate)
)

func newGuard(t *testing.T, private crypto.Signer) (*larkcast.Guard, string) {
	path := filepath.Join(t.TempDir(), "signed")
	guard, err := larkcast.CreateGuard(path, private)
	must(t, err)
	return guard, path
}

func signHeader(s crypto.Signer, network string, h block.Header) error {
	signature, err := s.Sign(nil, h.Signed(network), crypto.Hash(0))
	if (err == nil) != ed25519.Verify(sharedKey[:], h.Signed(network), signature) {
		return fmt.Errorf("the signature %x came with the error %v", signature, err) //nolint:errorlint // it must match no kind
	}
	return err
}

func isSigned(err error) bool {
	_, refused := errors.AsType[*larkcast.SignedError](err)
	return refused
}

func TestAGuardSignsANumberOnce(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		_, path := newGuard(t, sharedPrivate)
		for i, step := range []struct {
			network string
			header  block.Header
			refused bool
		}{
			{"a", block.Header{Seq: 2}, false},
			{"a", block.Header{Seq: 3, Label: strings.Repeat("x", block.MaxLabel)}, false},
			{"a", block.Header{Seq: 2}, false},
			{"a", block.Header{Seq: 3}, true},
			{"a", block.Header{Seq: 2, Hash: ident.Hash{1}}, true},
			{"a", block.Header{Seq: 1}, true},
			{"b", block.Header{Seq: 1}, false},
			{"a", block.Header{Seq: 1, Replaces: true}, false},
			{"a", block.Header{Seq: 3}, true}, // a replacement does not lower the highest number
			{"a", block.Header{Seq: 4, Replaces: true}, false},
			{"a", block.Header{Seq: 4}, true},
		} {
			guard, err := larkcast.OpenGuard(path, sharedPrivate) // as after a crash
			must(t, err)
			err = signHeader(guard, step.network, step.header)
			if isSigned(err) != step.refused || err != nil && !step.refused {
				t.Fatalf("step %d: %v", i, err)
			}
		}
	})
}

func TestAGuardPassesVotesAndNoHeaderThatItCannotRead(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, path := newGuard(t, sharedPrivate)
		whole := (&block.Header{Seq: 1, Label: "label"}).Signed("a")
		for _, message := range [][]byte{(&block.Header{Seq: 1, Version: block.V1}).Signed("a"), whole[:20], whole[:len(whole)-1], append(whole, 0)} {
			if _, err := guard.Sign(nil, message, crypto.Hash(0)); err == nil {
				t.Errorf("it signed %q", message)
			}
		}
		must(t, os.Remove(path)) // a vote costs no look at the disk
		_, err := guard.Sign(nil, (&wire.Vote{Data: whole}).AppendSigned(nil, wire.VoteDomain("a")), crypto.Hash(0))
		must(t, err)
	})
}

func TestAGuardNeverStartsAfresh(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, path := newGuard(t, sharedPrivate)
		must(t, signHeader(guard, "a", block.Header{Seq: 5}))
		_, err := larkcast.CreateGuard(path, sharedPrivate)
		wantError(t, err, fs.ErrExist)
		_, err = larkcast.OpenGuard(path, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		wantError(t, err, larkcast.ErrInvalid)

		whole, err := os.ReadFile(path)
		must(t, err)
		for i := range whole {
			flipped := bytes.Clone(whole)
			flipped[i] ^= 1 << (i % 8)
			for _, damaged := range [][]byte{flipped, whole[:i]} {
				must(t, os.WriteFile(path, damaged, 0o600))
				_, opening := larkcast.OpenGuard(path, sharedPrivate)
				signing := signHeader(guard, "a", block.Header{Seq: 6})
				left, _ := os.ReadFile(path)
				if opening == nil || signing == nil || !bytes.Equal(left, damaged) {
					t.Fatalf("with %q it said %v and %v, and left %q", damaged, opening, signing, left)
				}
			}
		}
		must(t, os.Remove(path))
		wantError(t, signHeader(guard, "a", block.Header{Seq: 6}), fs.ErrNotExist)
		_, err = larkcast.OpenGuard(path, sharedPrivate)
		wantError(t, err, fs.ErrNotExist)
	})
}

func TestASignerThatFailsOrHangsUsesNoNumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		remote := gatedSigner{sharedPrivate, make(chan error)}
		slow, path := newGuard(t, remote)
		late := make(chan error)
		go func() { late <- signHeader(slow, "a", block.Header{Seq: 1, Label: "failed"}) }()
		remote.gate <- fs.ErrClosed
		wantError(t, <-late, fs.ErrClosed)

		go func() { late <- signHeader(slow, "a", block.Header{Seq: 1, Label: "late"}) }()
		other, err := larkcast.OpenGuard(path, sharedPrivate)
		must(t, err)
		must(t, signHeader(other, "a", block.Header{Seq: 1}))
		close(remote.gate)
		if err := <-late; !isSigned(err) {
			t.Fatal(err)
		}
	})
}

// The test runs itself as the processes, each of which tries every number from two goroutines.
func TestProcessesThatShareAGuardSignEachNumberOnce(t *testing.T) {
	t.Parallel()
	const variable, numbers = "LARKCAST_TEST_GUARD", 40
	if path := os.Getenv(variable); path != "" {
		guard, err := larkcast.OpenGuard(path, sharedPrivate)
		must(t, err)
		var both sync.WaitGroup
		for range 2 {
			both.Go(func() {
				for seq := uint64(1); seq <= numbers; seq++ {
					err := signHeader(guard, "a", block.Header{Seq: seq, Hash: ident.Hash(nodetest.Random(32))})
					if err == nil {
						fmt.Printf("signed %d.\n", seq)
					} else if !isSigned(err) {
						t.Error(err)
					}
				}
			})
		}
		both.Wait()
		return
	}
	_, path := newGuard(t, sharedPrivate)
	must(t, os.Symlink(path, path+".link"))
	outputs := make([][]byte, 4)
	var all sync.WaitGroup
	for i := range outputs {
		all.Go(func() {
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), variable+"="+path+strings.Repeat(".link", i%2))
			var err error
			outputs[i], err = child.CombinedOutput()
			if err != nil {
				t.Errorf("%v: %s", err, outputs[i])
			}
		})
	}
	all.Wait()
	for seq := 1; seq <= numbers; seq++ {
		if times := bytes.Count(bytes.Join(outputs, nil), fmt.Appendf(nil, "signed %d.", seq)); times != 1 {
			t.Errorf("block %d was signed %d times", seq, times)
		}
	}
}

// sharing returns a running network in which the members after the first two sign with the shared key.
func sharing(t *testing.T, signers ...crypto.Signer) []*nodetest.Member {
	net := nodetest.New(t, 2+len(signers))
	for i, s := range signers {
		net.Members[2+i].Config.Signers = []crypto.Signer{s}
	}
	net.Network.Producers, net.Network.Confirmations = append(net.Network.Producers, sharedKey), 2
	net.Write()
	return net.StartAll()
}

func shared(seq uint64, body string) larkcast.Draft {
	return larkcast.Draft{Producer: sharedKey, Seq: seq, Body: []byte(body)}
}

func mustPublish(t *testing.T, m *nodetest.Member, d larkcast.Draft) larkcast.BlockID {
	t.Helper()
	id, err := m.PublishDraft(nodetest.Context(t), d)
	must(t, err)
	return id
}

// replaceAsTold publishes a draft that the guard refuses, and then makes the call that the refusal names.
func replaceAsTold(t *testing.T, m *nodetest.Member, d larkcast.Draft, seq uint64) {
	t.Helper()
	_, err := m.PublishDraft(nodetest.Context(t), d)
	signed, ok := errors.AsType[*larkcast.SignedError](err)
	if !ok || !errors.Is(err, larkcast.ErrSigned) || errors.Is(err, larkcast.ErrSigner) || signed.Seq != seq ||
		!strings.Contains(err.Error(), fmt.Sprintf("Seq: %d and Replace: true", seq)) {
		t.Fatalf("the refusal is %v", err)
	}
	must(t, m.Close()) // the call must not depend on what the node remembers
	must(t, m.Start().WaitReady(nodetest.Context(t)))
	d.Seq, d.Replace = signed.Seq, true
	mustPublish(t, m, d)
}

// lossy loses the signatures that it is told to, as a crash, a timeout or a failed save would.
type lossy struct {
	*larkcast.Guard
	lose *atomic.Bool
}

func (s lossy) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	signature, err := s.Guard.Sign(random, message, opts)
	if s.lose.Swap(false) {
		return nil, io.ErrUnexpectedEOF
	}
	return signature, err
}

func TestASignatureThatWasNeverUsedDoesNotStopTheChain(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, _ := newGuard(t, sharedPrivate)
		signer := lossy{guard, new(atomic.Bool)}
		members := sharing(t, signer)
		producer := members[2]
		lose := func(body string) {
			signer.lose.Store(true)
			_, err := producer.PublishDraft(nodetest.Context(t), shared(larkcast.NextSeq, body))
			wantError(t, err, larkcast.ErrSigner)
		}
		lose("one")
		mustPublish(t, producer, shared(larkcast.NextSeq, "one"))
		lose("never saved")
		replaceAsTold(t, producer, shared(larkcast.NextSeq, "two"), 2)
		mustPublish(t, producer, shared(larkcast.NextSeq, "three"))
		stream := follow(t, members[0], "")
		for i, body := range []string{"one", "two", "three"} {
			expect(t, stream, uint64(i+1), []byte(body))
		}
	})
}

// failingDisk refuses to write while it is told to.
type failingDisk struct {
	store.FS
	failing *atomic.Bool
}

type failingFile struct {
	store.File
	failing *atomic.Bool
}

func (d failingDisk) Append(name string) (store.File, error) {
	f, err := d.FS.Append(name)
	return failingFile{f, d.failing}, err
}

func (f failingFile) Write(p []byte) (int, error) {
	if f.failing.Load() {
		return 0, syscall.EIO
	}
	return f.File.Write(p)
}

func TestASaveThatFailsDoesNotStopAGuardedChain(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, _ := newGuard(t, sharedPrivate)
		producer, failing := sharing(t, guard)[2], new(atomic.Bool)
		mustPublish(t, producer, shared(larkcast.NextSeq, "one"))
		restart := func() {
			failing.Store(false)
			must(t, producer.Close())
			must(t, producer.Start().WaitReady(nodetest.Context(t)))
		}
		producer.WrapFS = func(disk store.FS) store.FS { return failingDisk{disk, failing} }
		restart()
		failing.Store(true)
		_, err := producer.PublishDraft(nodetest.Context(t), shared(larkcast.NextSeq, "never saved"))
		wantError(t, err, syscall.EIO)
		restart()
		replaceAsTold(t, producer, shared(larkcast.NextSeq, "two"), 2)
		mustPublish(t, producer, shared(3, "three"))
	})
}

func TestAGuardedKeyRestoresALostBlock(t *testing.T) {
	t.Parallel()
	for _, label := range []string{"", "another label"} {
		t.Run(label, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				guard, _ := newGuard(t, sharedPrivate)
				members := sharing(t, guard)
				producer, lost := members[2], shared(1, string(nodetest.Random(10_000)))
				mustPublish(t, producer, lost)
				mustPublish(t, producer, shared(2, "two"))
				for _, m := range members {
					must(t, m.Close())
				}
				// Every copy of block 1 goes, with its header.
				for _, m := range members {
					files, err := filepath.Glob(filepath.Join(m.Config.DataDir, datadir.StoreDir, "*.seg"))
					must(t, err)
					for _, file := range files {
						must(t, os.Remove(file))
					}
					m.Start()
				}
				for _, m := range members {
					must(t, m.WaitReady(nodetest.Context(t)))
				}
				lost.Label = label
				if label == "" {
					mustPublish(t, producer, lost)
				} else {
					replaceAsTold(t, producer, lost, 1)
				}
				mustPublish(t, producer, shared(2, "two"))
				mustPublish(t, producer, shared(3, "three"))
			})
		})
	}
}

func TestGuardsTakeTurnsWhileTheirLockFileIsRemoved(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, path := newGuard(t, sharedPrivate)
		for seq := uint64(1); seq <= 30; seq++ {
			var (
				signers sync.WaitGroup
				signed  atomic.Int32
			)
			for i := range byte(8) {
				signers.Go(func() {
					os.Remove(path + ".lock")
					if signHeader(guard, "a", block.Header{Seq: seq, Hash: ident.Hash{i}}) == nil {
						signed.Add(1)
					}
				})
			}
			if signers.Wait(); signed.Load() != 1 {
				t.Fatalf("number %d was signed %d times", seq, signed.Load())
			}
		}
	})
}

// forger gives signatures that do not hold.
type forger struct{ crypto.Signer }

func (forger) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return make([]byte, ed25519.SignatureSize), nil
}

func TestAFalseSignatureUsesNoNumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, path := newGuard(t, forger{sharedPrivate})
		if signHeader(guard, "test", block.Header{Seq: 1, Size: 1}) == nil {
			t.Error("the guard returned a false signature")
		}
		guard, err := larkcast.OpenGuard(path, sharedPrivate)
		must(t, err)
		must(t, signHeader(guard, "test", block.Header{Seq: 1, Size: 2}))
	})
}

// rolledBack returns a guard that has signed the blocks 1 and 2, and whose record is from before the second.
func rolledBack(t *testing.T) (*larkcast.Guard, string) {
	guard, path := newGuard(t, sharedPrivate)
	must(t, signHeader(guard, "a", block.Header{Seq: 1}))
	backup, err := os.ReadFile(path)
	must(t, err)
	must(t, signHeader(guard, "a", block.Header{Seq: 2}))
	must(t, os.WriteFile(path, backup, 0o600))
	return guard, path
}

func wantBlock2Refused(t *testing.T, guard *larkcast.Guard) {
	t.Helper()
	if err := signHeader(guard, "a", block.Header{Seq: 2, Hash: ident.Hash{1}}); !isSigned(err) {
		t.Fatalf("another block 2 is not refused: %v", err)
	}
}

func TestAnOpenGuardMendsARecordThatIsRolledBack(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, path := rolledBack(t)
		wantBlock2Refused(t, guard)
		must(t, signHeader(guard, "a", block.Header{Seq: 2}))
		guard, err := larkcast.OpenGuard(path, sharedPrivate)
		must(t, err)
		wantBlock2Refused(t, guard)
	})
}

func TestAGuardThatOpensARolledBackRecordSignsNoNumberAgain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "another block 2 is not refused")
	nodetest.Virtual(t, func(t *testing.T) {
		_, path := rolledBack(t)
		guard, err := larkcast.OpenGuard(path, sharedPrivate)
		must(t, err)
		wantBlock2Refused(t, guard)
	})
}

func TestAGuardRemembersWhatItHasReadOfAnothersSignatures(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		primary, path := newGuard(t, sharedPrivate)
		standby, err := larkcast.OpenGuard(path, sharedPrivate)
		must(t, err)
		backup, err := os.ReadFile(path)
		must(t, err)
		must(t, signHeader(primary, "a", block.Header{Seq: 2}))
		wantBlock2Refused(t, standby)
		must(t, os.WriteFile(path, backup, 0o600))
		wantBlock2Refused(t, standby)
	})
}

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

// signsInTime is signHeader with a limit far beyond any wait that a guard may have.
func signsInTime(t *testing.T, guard *larkcast.Guard, h block.Header) error {
	signed := make(chan error, 1)
	go func() { signed <- signHeader(guard, "standby", h) }()
	select {
	case err := <-signed:
		return err
	case <-time.After(time.Minute):
		t.Fatal("the guard hangs")
		return nil
	}
}

func TestAFrozenProcessHoldsUpNoOtherGuard(t *testing.T) {
	const variable = "TEST_FROZEN_GUARD"
	if path := os.Getenv(variable); path != "" {
		guard, err := larkcast.OpenGuard(path, sharedPrivate)
		for seq := uint64(1); err == nil; seq++ {
			must(t, signHeader(guard, "primary", block.Header{Seq: seq}))
			_, err = os.Stdout.WriteString(".")
		}
		t.Fatal(err)
	}
	t.Parallel()
	guard, path := newGuard(t, sharedPrivate)
	primary := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	primary.Env = append(os.Environ(), variable+"="+path)
	progress, err := primary.StdoutPipe()
	must(t, err)
	must(t, primary.Start())
	t.Cleanup(func() { _ = primary.Wait() })
	for seq := range uint64(20) {
		_, err := progress.Read(make([]byte, 4096))
		must(t, err)
		time.Sleep(time.Duration(seq) * 100 * time.Microsecond)
		must(t, primary.Process.Signal(syscall.SIGSTOP))
		must(t, signsInTime(t, guard, block.Header{Seq: seq + 1}))
		must(t, primary.Process.Signal(syscall.SIGCONT))
		for range 2 {
			_, err = progress.Read(make([]byte, 4096))
			must(t, err)
		}
		if !isSigned(signsInTime(t, guard, block.Header{Seq: seq + 1, Size: 1})) {
			t.Fatal("the thawed process has undone what the other recorded")
		}
	}
}

func TestAGuardNamesALockThatAnEarlierReleaseKeeps(t *testing.T) {
	t.Parallel()
	guard, path := newGuard(t, sharedPrivate)
	held := flock.New(path + ".lock")
	must(t, held.Lock())
	if err := signsInTime(t, guard, block.Header{Seq: 1}); err == nil || !strings.Contains(err.Error(), "signed.lock") {
		t.Errorf("the error is %v", err)
	}
	must(t, held.Close())
	must(t, signsInTime(t, guard, block.Header{Seq: 1, Size: 1}))
}

func TestGuard_FullDiskUsesNoNumber(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		guard, _ := newGuard(t, sharedPrivate)
		m := sharing(t, guard)[2]
		must(t, m.Close())
		m.Config.DiskLimit = 8 << 20
		m.Start()
		must(t, m.WaitReady(nodetest.Context(t)))
		large := shared(1, "")
		large.Body = make([]byte, 9<<20)
		_, err := m.PublishDraft(nodetest.Context(t), large)
		wantError(t, err, larkcast.ErrDiskFull)
		mustPublish(t, m, shared(1, "small"))
	})
}

// It counts allocations, so it runs alone.
func TestGuard_CostIgnoresOtherRecords(t *testing.T) {
	knownbug.Expect(t, "beside other files")
	guard, path := newGuard(t, sharedPrivate)
	var h block.Header
	cost := func() float64 {
		return testing.AllocsPerRun(2, func() {
			h.Seq++
			must(t, signHeader(guard, "a", h))
		})
	}
	alone := cost()
	for i := range 1000 {
		must(t, os.WriteFile(fmt.Sprint(path, i), nil, 0o600))
	}
	if crowded := cost(); crowded > 2*alone {
		t.Errorf("a signature takes %v allocations, and %v beside other files", alone, crowded)
	}
}
