package larkcast_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// testdata/released is the data folder of the first release's binary, killed while it ran, and what its
// follow command printed. It is never regenerated. Two producers took turns, and a consumer acknowledged
// two blocks. The key, the peers and the reserve of zeros are left out.
func TestTheFolderAndCursorsOfTheFirstReleaseWork(t *testing.T) {
	t.Parallel()
	net := nodetest.New(t, 2)
	old, joiner := net.Members[0], net.Members[1]
	var keys []larkcast.Key
	for i := range 2 {
		private := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(i+1)))
		if keys = append(keys, ident.KeyOf(private)); i == 0 {
			old.Config.DataDir = filepath.Join(t.TempDir(), "old")
			must(t, os.CopyFS(old.Config.DataDir, os.DirFS("testdata/released")))
			must(t, datadir.WriteKey(old.Config.DataDir, private))
		}
	}
	net.Network.Producers = slices.SortedFunc(slices.Values(keys), ident.Key.Compare)
	net.Write()
	net.StartAll()

	cursors := printedCursors(t, "testdata/released/followed.jsonl")
	expectReleasedBlocks(t, old, cursors)
	consumer, err := old.Consumer("app")
	if must(t, err); consumer.Cursor != cursors[2] {
		t.Errorf("the consumer is at %s", consumer.Cursor)
	}

	// The old headers reach a new node, and the chain goes on from them.
	for i := range releasedBlocks {
		b, err := joiner.Fetch(larkcast.BlockID{Producer: keys[i%2], Seq: uint64(i/2 + 1)})
		if must(t, err); !bytes.Equal(b.Body, releasedBody(i)) {
			t.Fatalf("the joiner has %.10q for %.2q", b.Body, releasedBody(i))
		}
	}
	old.MustPublish([]byte("new"))
	must(t, old.Ack("app", cursors[releasedBlocks]))
	must(t, old.Close())
	consumer, err = old.Start().Consumer("app")
	must(t, err)
	expect(t, follow(t, old, consumer.Cursor), 4, []byte("new"))
	expect(t, follow(t, joiner, cursors[releasedBlocks]), 4, []byte("new"))
}

// secondRelease returns a member whose folder is a copy of testdata/released2. The second release's binary
// wrote that in two runs and was killed, and it is never regenerated. Two producers took turns, the application
// removed a third, and one of two consumers acknowledged two blocks. Only the reserve of zeros is left out.
func secondRelease(t *testing.T) *nodetest.Member {
	m := nodetest.New(t, 1).Members[0]
	m.Config.DataDir = filepath.Join(t.TempDir(), "old")
	must(t, os.CopyFS(m.Config.DataDir, os.DirFS("testdata/released2")))
	for _, secret := range []string{datadir.KeyFile, datadir.TokenFile} {
		must(t, os.Chmod(filepath.Join(m.Config.DataDir, secret), 0o600))
	}
	// The ports that it remembers may be anybody's by now.
	m.Muted.Store(true)
	return m
}

func TestTheFolderAndCursorsOfTheSecondReleaseWork(t *testing.T) {
	t.Parallel()
	m := secondRelease(t)
	key := func(i byte) larkcast.Key {
		return ident.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), i)))
	}
	members := larkcast.Members{Producers: []larkcast.Key{key(1), key(2)}, Voters: []larkcast.Key{key(1)}, Former: []larkcast.Key{key(3)}}
	cursors := printedCursors(t, "testdata/released2/followed.jsonl")
	consumers := []larkcast.Consumer{{Name: "app", Cursor: cursors[2]}, {Name: "idle", Cursor: cursors[0]}}

	for range 2 { // The first start adds checksums, and the second reads them.
		var log strings.Builder
		m.Config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		m.Start()
		if m.Key() != key(1) || fmt.Sprint(m.Members()) != fmt.Sprint(members) || !slices.Equal(m.Consumers(), consumers) {
			t.Fatal(m.Key(), m.Members(), m.Consumers())
		}
		expectReleasedBlocks(t, m, cursors)
		must(t, m.Close())
		if strings.Contains(log.String(), "damaged") {
			t.Fatal(log.String())
		}
		peers, err := datadir.Peers(m.Config.DataDir)
		must(t, err)
		token, err := datadir.Token(m.Config.DataDir, m.Config.Logger)
		must(t, err)
		for _, address := range []string{"127.0.0.1:56699", "127.0.0.1:41814", "127.0.0.1:44363"} {
			if !strings.Contains(fmt.Sprint(peers), address) || token != "2CY25D5EAW25VN4STB2BEPASVC" {
				t.Fatal(peers, token)
			}
		}
	}
}

// releasedBlocks is how many blocks each released folder holds.
const releasedBlocks = 5

func releasedBody(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%c%d", 'a'+i%2, i/2+1), 1000) }

// printedCursors returns the cursor before every block, and then those in a file of follow's lines.
func printedCursors(t *testing.T, path string) []larkcast.Cursor {
	text, err := os.ReadFile(path)
	must(t, err)
	cursors := []larkcast.Cursor{"c1_____w"}
	for line := range bytes.Lines(text) {
		var printed struct{ Cursor larkcast.Cursor }
		must(t, json.Unmarshal(line, &printed))
		cursors = append(cursors, printed.Cursor)
	}
	return cursors
}

// expectReleasedBlocks resumes from each cursor, and expects all later blocks.
func expectReleasedBlocks(t *testing.T, m *nodetest.Member, cursors []larkcast.Cursor) {
	for from, cursor := range cursors[:releasedBlocks] {
		stream := follow(t, m, cursor)
		for i := from; i < releasedBlocks; i++ {
			expect(t, stream, uint64(i/2+1), releasedBody(i))
		}
	}
}
