package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// damage flips a bit of a body where a node has stored it.
func damage(t *testing.T, m *nodetest.Member, body []byte) {
	segments, err := filepath.Glob(filepath.Join(m.Config.DataDir, datadir.StoreDir, "*.seg"))
	must(t, err)
	for _, path := range segments {
		stored, err := os.ReadFile(path)
		must(t, err)
		if at := bytes.Index(stored, body); at >= 0 {
			stored[at] ^= 1
			must(t, os.WriteFile(path, stored, 0o600))
			return
		}
	}
	t.Fatal("the body is in no segment")
}

func TestFollowSavesOtherProducersBlocksWhileOneIsMissing(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"cursors": nil, "positions": {"--positions", os.DevNull}, "consumer": {"--consumer", "app"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := nodetest.New(t, 1)
			m, private := net.Members[0], ed25519.NewKeyFromSeed(nodetest.Random(32))
			other := larkcast.Key(private.Public().(ed25519.PublicKey))
			m.Config.Signers = []crypto.Signer{private}
			net.Network.Producers = append(net.Network.Producers, other)
			net.Write()
			net.StartAll()
			m.Serve()
			want, lost := []larkcast.BlockID{m.MustPublish([]byte("first"))}, nodetest.Random(100)
			m.MustPublish(lost)
			m.MustPublish([]byte("after the lost one"))
			for range 3 {
				id, err := m.PublishDraft(nodetest.Context(t), larkcast.Draft{Producer: other, Body: nodetest.Random(100)})
				must(t, err)
				want = append(want, id)
			}
			damage(t, m, lost)

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			out, err := exec.CommandContext(ctx, "larkcast", append([]string{"follow", "--data", m.Config.DataDir, "--out", t.TempDir(), "--count", "4"}, flags...)...).Output()
			var got []larkcast.BlockID
			for lines := bufio.NewScanner(bytes.NewReader(out)); lines.Scan(); {
				var id larkcast.BlockID
				must(t, json.Unmarshal(lines.Bytes(), &id))
				if id.Seq > 0 {
					got = append(got, id)
				}
			}
			bySeq := func(a, b larkcast.BlockID) int {
				return cmp.Or(a.Producer.Compare(b.Producer), cmp.Compare(a.Seq, b.Seq))
			}
			slices.SortFunc(got, bySeq)
			slices.SortFunc(want, bySeq)
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("%v:\n%s", err, out)
			}
		})
	}
}

func TestFollowSaysWhenItsConsumerIsNew(t *testing.T) {
	t.Parallel()
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	for _, isNew := range []bool{true, false} {
		m.MustPublish(nodetest.Random(10))
		out, err := exec.CommandContext(nodetest.Context(t), "larkcast", "follow", "--data", m.Config.DataDir, "--consumer", "app", "--count", "1").CombinedOutput()
		if err != nil || bytes.Contains(out, []byte("is new")) != isNew {
			t.Errorf("%v: %s", err, out)
		}
	}
}

func TestFollowRemovesTheFilesThatAKilledRunLeftHalfWritten(t *testing.T) {
	t.Parallel()
	m, out := nodetest.Running(t, 1)[0], t.TempDir()
	m.Serve()
	m.MustPublish(nodetest.Random(10))
	half := filepath.Join(out, ".writing-123")
	survivesARun := func() bool {
		must(t, exec.CommandContext(nodetest.Context(t), "larkcast", "follow", "--data", m.Config.DataDir, "--out", out, "--count", "1").Run())
		_, err := os.Stat(half)
		return err == nil
	}

	other := exec.CommandContext(nodetest.Context(t), "larkcast", "follow", "--data", m.Config.DataDir, "--out", out)
	lines, err := other.StdoutPipe()
	must(t, err)
	must(t, other.Start())
	bufio.NewScanner(lines).Scan()
	must(t, os.WriteFile(half, nil, 0o600))
	if !survivesARun() {
		t.Error("it removed a file that a running command may be writing")
	}
	must(t, other.Process.Kill())
	_ = other.Wait() // it was killed
	if survivesARun() {
		t.Error("the file is still there")
	}
}

func TestFollowEndsAtASignalThoughNobodyReadsItsLines(t *testing.T) {
	t.Parallel()
	m, out := nodetest.Running(t, 1)[0], t.TempDir()
	m.Serve()
	id := m.MustPublish(nodetest.Random(10))
	unread, full, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	defer full.Close()
	raw, err := full.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		for err == nil {
			_, err = syscall.Write(int(fd), make([]byte, 512))
		}
	}))
	follow := exec.CommandContext(nodetest.Context(t), "larkcast", "follow", "--data", m.Config.DataDir, "--out", out)
	follow.Stdout = full
	must(t, follow.Start())
	nodetest.Until(t, "the body is saved", func() bool {
		_, err := os.Stat(filepath.Join(out, id.Producer.String()+"-1"))
		return err == nil
	})
	must(t, follow.Process.Signal(syscall.SIGTERM))
	must(t, follow.Wait())
}
