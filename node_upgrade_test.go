package larkcast_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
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
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// testdata/released is the data folder of the first release's binary, killed while it ran, and what its
// follow command printed. It is never regenerated. Two producers took turns, and a consumer acknowledged
// two blocks. The key, the peers and the reserve of zeros are left out.
func TestTheFolderAndCursorsOfTheFirstReleaseWork(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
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
		if must(t, err); consumer.Cursor != rewritten(t, cursors[2]) {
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
		expectReleased(t, follow(t, old, consumer.Cursor), releasedBlocks, "new")
		expectReleased(t, follow(t, joiner, cursors[releasedBlocks]), releasedBlocks, "new")
	})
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
	nodetest.Virtual(t, func(t *testing.T) {
		m := secondRelease(t)
		key := func(i byte) larkcast.Key {
			return ident.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), i)))
		}
		members := larkcast.Members{Producers: []larkcast.Key{key(1), key(2)}, Voters: []larkcast.Key{key(1)}, Former: []larkcast.Key{key(3)}}
		cursors := printedCursors(t, "testdata/released2/followed.jsonl")
		consumers := []larkcast.Consumer{{Name: "app", Cursor: rewritten(t, cursors[2])}, {Name: "idle", Cursor: cursors[0]}}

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
	})
}

// releasedBlocks is how many blocks each released folder holds.
const releasedBlocks = 5

func releasedBody(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%c%d", 'a'+i%2, i/2+1), 1000) }

// printedCursors returns the cursor before every block, and then those in a file of follow's lines.
func printedCursors(t *testing.T, path string) []larkcast.Cursor {
	cursors := []larkcast.Cursor{"c1_____w"}
	for _, line := range printedLines(t, path) {
		cursors = append(cursors, line.Cursor)
	}
	return cursors
}

// expectReleasedBlocks resumes from each cursor, and expects all later blocks.
func expectReleasedBlocks(t *testing.T, m *nodetest.Member, cursors []larkcast.Cursor) {
	for from, cursor := range cursors[:releasedBlocks] {
		expectReleased(t, follow(t, m, cursor), from)
	}
}

// expectReleased reads a stream that begins after so many of the released blocks. Then come the rest, and some more.
func expectReleased(t *testing.T, blocks *larkcast.BlockStream, taken int, more ...string) {
	t.Helper()
	var got, want []string
	for i := taken; i < releasedBlocks; i++ {
		want = append(want, fmt.Sprintf("block false %s", releasedBody(i)))
	}
	for _, body := range more {
		want = append(want, "block false "+body)
	}
	for len(got) < len(want) {
		e, err := blocks.Next(nodetest.Context(t))
		if must(t, err); e.Kind != larkcast.EventConflict {
			got = append(got, fmt.Sprintf("%s %v %s", e.Kind, e.Possible, e.Block.Body))
		}
	}
	if more != nil { // a joiner may order the producers otherwise
		slices.Sort(got)
		slices.Sort(want)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("after %d blocks come %.18q, want %.18q", taken, got, want)
	}
}

// rewritten returns the text that this release gives an old cursor.
func rewritten(t *testing.T, old larkcast.Cursor) larkcast.Cursor {
	reached, err := old.Reached()
	must(t, err)
	cursor, err := larkcast.CursorFrom(reached...)
	must(t, err)
	return cursor
}

// Each folder in testdata/forked was written by the binary of one release, and is never regenerated. A key signed the
// bodies a1 to a5 on one node, and b3 to b7 after a2 on another. A relay met the first node and then the second, and was
// killed. "node" is the relay's folder, without its peers and the reserve of zeros. The JSON lines are what the follow
// command printed there: with cursors, with positions, and for consumers that stopped before, inside and across the fork.
var (
	releases        = []string{"c1295a6", "920cbc4", "87fee5a", "92772d5"}
	forkedBodies    = strings.Fields("a1 a2 a3 a4 a5 b3 b4 b5 b6 b7")
	forkedConsumers = []string{"before", "inside", "across"}
)

// printedLine is a line of the follow command, with the blocks that it had printed by then.
type printedLine struct {
	larkcast.Position
	Event  larkcast.EventKind
	Cursor larkcast.Cursor
	taken  []larkcast.Hash
}

func printedLines(t *testing.T, path string) (lines []printedLine) {
	text, err := os.ReadFile(path)
	must(t, err)
	var taken []larkcast.Hash
	for printed := range bytes.Lines(text) {
		var line printedLine
		if must(t, json.Unmarshal(printed, &line)); line.Event == larkcast.EventBlock {
			taken = append(taken, line.Hash)
		}
		line.taken = slices.Clip(taken)
		lines = append(lines, line)
	}
	return lines
}

// expectTheRestOfTheFork reads until a reader has had every body, and returns its cursor.
// It resumes after each event. A block that the reader had before may come once more, if it is marked.
func expectTheRestOfTheFork(t *testing.T, m *nodetest.Member, cursor larkcast.Cursor, taken []larkcast.Hash) larkcast.Cursor {
	t.Helper()
	lacks := func(body string) bool { return !slices.Contains(taken, sha256.Sum256([]byte(body))) }
	var again []larkcast.Hash
	for blocks := follow(t, m, cursor); slices.ContainsFunc(forkedBodies, lacks) || lacks("new"); {
		e, err := blocks.Next(nodetest.Context(t))
		if must(t, err); e.Kind == larkcast.EventConflict {
			continue
		}
		hash := sha256.Sum256(e.Block.Body)
		if slices.Contains(again, hash) || slices.Contains(taken, hash) && !e.Possible {
			t.Fatalf("%s comes again, and possible is %v", e.Block.Body, e.Possible)
		}
		taken, again, cursor = append(taken, hash), append(again, hash), e.Cursor
		if !lacks("new") && slices.ContainsFunc(forkedBodies, lacks) {
			t.Fatalf("the stream passes over %s", forkedBodies[slices.IndexFunc(forkedBodies, lacks)])
		}
		blocks = follow(t, m, cursor)
	}
	return cursor
}

// forkedRelay starts a copy of a release's relay, and has the key publish one more block to it.
func forkedRelay(t *testing.T, dir string) *nodetest.Member {
	net := nodetest.New(t, 2)
	relay, producer := net.Members[0], net.Members[1]
	for m, folder := range map[*nodetest.Member]string{relay: "node", producer: "producer"} {
		m.Config.DataDir, m.Config.NetworkFile = t.TempDir(), filepath.Join(dir, "net.toml")
		must(t, os.CopyFS(m.Config.DataDir, os.DirFS(filepath.Join(dir, folder))))
		must(t, os.Chmod(filepath.Join(m.Config.DataDir, datadir.KeyFile), 0o600))
	}
	relay.SendOnlyTo(producer.Config.Listen) // the ports that it remembers may be anybody's by now
	net.StartAll()
	producer.MustPublish([]byte("new"))
	return relay
}

func TestWhatEachReleaseStoredAcrossAForkResumesWhole(t *testing.T) {
	t.Parallel()
	for i, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				dir := filepath.Join("testdata/forked", release)
				m := forkedRelay(t, dir)
				lines := printedLines(t, filepath.Join(dir, "followed.jsonl"))
				if i > 0 { // the first release had only cursors
					lines = append(lines, printedLines(t, filepath.Join(dir, "positions.jsonl"))...)
				}
				for _, line := range lines {
					if line.Cursor != "" && line.Cursor != larkcast.NoCursor {
						expectTheRestOfTheFork(t, m, line.Cursor, line.taken)
					}
					if line.Event == larkcast.EventBlock {
						line.Lineage = cmp.Or(line.Lineage, larkcast.UnknownLineage)
						cursor, err := larkcast.CursorFrom(line.Position)
						must(t, err)
						expectTheRestOfTheFork(t, m, cursor, line.taken)
					}
				}
				for _, name := range forkedConsumers {
					lines := printedLines(t, filepath.Join(dir, name+".jsonl"))
					taken := lines[len(lines)-1].taken
					kept := keptFor(t, filepath.Join(dir, "node"), name)
					for _, body := range forkedBodies {
						if hash := sha256.Sum256([]byte(body)); !slices.Contains(slices.Concat(taken, kept), hash) {
							t.Errorf("the consumer %s releases %s unread", name, body)
						}
					}
					consumer, err := m.Consumer(name)
					must(t, err)
					must(t, m.Ack(name, expectTheRestOfTheFork(t, m, consumer.Cursor, taken)))
				}
				must(t, m.Close())
				for _, name := range forkedConsumers {
					if kept := keptFor(t, m.Config.DataDir, name); len(kept) > 0 {
						t.Errorf("the consumer %s has had everything, and keeps %d blocks", name, len(kept))
					}
				}
			})
		})
	}
}

// keptFor returns the blocks that a copy of a folder keeps past retention for one consumer alone.
func keptFor(t *testing.T, folder, consumer string) (kept []larkcast.Hash) {
	path := t.TempDir()
	must(t, os.CopyFS(path, os.DirFS(filepath.Join(folder, datadir.StoreDir))))
	disk, err := vfs.Dir(path)
	must(t, err)
	s := storetest.Open(t, disk)
	for _, name := range forkedConsumers {
		if name != consumer {
			must(t, s.Consumers.Delete(name))
		}
	}
	must(t, s.Prune(3*storetest.Retention))
	for _, h := range s.Between(s.Producers()[0], 1, store.MaxSeq) {
		kept = append(kept, h.Hash)
	}
	must(t, s.Close())
	return kept
}
