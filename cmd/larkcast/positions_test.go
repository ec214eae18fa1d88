package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// releasedPositions returns what the second release's follow printed for two blocks, and the cursor after them.
func releasedPositions(t *testing.T) ([]byte, larkcast.Cursor) {
	text, err := os.ReadFile("../../testdata/released2/positions.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	cursor, err := cursorIn(bytes.NewReader(text))
	positions, _ := cursor.Positions()
	if len(positions) != 2 || positions[0].Seq != 1 || positions[1].Seq != 1 {
		t.Fatal(positions, err)
	}
	return text, cursor
}

func TestPositionsThatNotepadSavedAreRead(t *testing.T) {
	text, want := releasedPositions(t)
	saved := "\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n")
	if got, err := cursorIn(strings.NewReader(saved)); got != want {
		t.Error(got, err)
	}
}

func TestDamageToPrintedPositionsNeverMovesThem(t *testing.T) {
	released, _ := releasedPositions(t)
	released = append(released, `{"event":"conflict","producer":"`+strings.Repeat("4c", 32)+`","seq":2}`...)
	released = append(released, "\n"+`{"event":"block","producer":"`+strings.Repeat("4c", 32)+`","seq":2,"hash":"`+strings.Repeat("ab", 32)+`","lineage":"7d01c9e4"}`...)
	want, err := cursorIn(bytes.NewReader(released))
	must(t, err)
	var whole []byte
	for line := range bytes.Lines(released) {
		line, err := withChecksum(bytes.TrimSpace(line))
		if err != nil {
			t.Fatal(err)
		}
		whole = append(append(whole, line...), '\n')
	}
	if got, err := cursorIn(bytes.NewReader(whole)); got != want {
		t.Fatal(got, err)
	}
	for i := range whole {
		for bit := range 8 {
			flipped := slices.Clone(whole)
			flipped[i] ^= 1 << bit
			if got, err := cursorIn(bytes.NewReader(flipped)); err == nil && got != want {
				t.Errorf("other positions are read from\n%s", flipped)
			}
		}
		betweenLines := i == 0 || whole[i] == '\n' || whole[i-1] == '\n'
		if _, err := cursorIn(bytes.NewReader(whole[:i])); err == nil && !betweenLines {
			t.Errorf("an unfinished line is accepted in\n%s", whole[:i])
		}
	}
}

func TestOneLineOfFollowIsToldOfAForkThatEndsInTheSameBytes(t *testing.T) {
	t.Parallel()
	m := nodetest.Running(t, 1)[0]
	// run publishes some bodies, and returns the lines that follow then prints after some positions.
	run := func(positions, count string, bodies ...string) []string {
		for _, body := range bodies {
			m.MustPublish([]byte(body))
		}
		m.Serve()
		command := exec.CommandContext(nodetest.Context(t), "larkcast", "follow", "--data", m.Config.DataDir, "--positions", "-", "--count", count)
		command.Stdin, command.Stderr = strings.NewReader(positions), t.Output()
		lines, err := command.Output()
		must(t, err)
		return slices.Collect(strings.Lines(string(lines)))
	}
	seen := run("", "4", "one", "two", "three", "tick")
	m.LoseBlocks()
	got := run(seen[len(seen)-1], "1", "uno", "dos", "tres", "tick", "five")
	if strings.Count(strings.Join(got, ""), `"event":"conflict"`) != 3 || !strings.Contains(got[len(got)-1], `"seq":5`) {
		t.Errorf("want three conflicts and block 5, got %s", got)
	}
}

func cursorIn(text io.Reader) (larkcast.Cursor, error) {
	reached, err := parsePositions(text, "seen")
	if reached == nil {
		return "", err
	}
	return larkcast.CursorFrom(slices.Collect(maps.Values(reached))...)
}

func TestAnOldNodeIsSentItsOwnPositions(t *testing.T) {
	old := larkcast.Position{BlockID: larkcast.BlockID{Producer: larkcast.Key{1}, Seq: 7, Hash: larkcast.Hash{2}}, Lineage: "0000000112345678"}
	text, err := json.Marshal(old)
	must(t, err)
	dir := t.TempDir()
	command := followCommand{Folder: Folder{Data: dir}, Positions: new(filepath.Join(dir, "seen"))}
	must(t, os.WriteFile(*command.Positions, text, 0o600))
	if err := command.Run(); !errors.Is(err, client.ErrNoNode) {
		t.Fatal(err)
	}
	if place, err := command.place(); err != nil || place.Cursor != "" || !slices.Equal(place.Positions, []larkcast.Position{old}) {
		t.Errorf("it would be sent %+v: %v", place, err)
	}
}

func TestAConsumerOnAnOldNodeIsSentItsOwnPositions(t *testing.T) {
	old := larkcast.Position{BlockID: larkcast.BlockID{Producer: larkcast.Key{1}, Seq: 7, Hash: larkcast.Hash{2}}, Lineage: "0000000112345678"}
	text, err := json.Marshal(old)
	must(t, err)
	dir := t.TempDir()
	l, err := httpapi.ListenUnix(dir)
	must(t, err)
	var taken atomic.Int32
	node := &httptest.Server{Listener: l, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var place httpapi.Place
		if json.NewDecoder(r.Body).Decode(&place) == nil && place.Cursor == "" && slices.Equal(place.Positions, []larkcast.Position{old}) {
			taken.Add(1)
		}
		if strings.Contains(r.URL.Path, "events") {
			w.WriteHeader(http.StatusBadRequest)
		}
		_, _ = io.WriteString(w, "null")
	})}}
	node.Start()
	defer node.Close()
	command := followCommand{Folder: Folder{Data: dir}, Consumer: "app", Positions: new(filepath.Join(dir, "seen"))}
	must(t, os.WriteFile(*command.Positions, text, 0o600))
	if err := command.Run(); taken.Load() != 3 {
		t.Errorf("of the creation, the acknowledgement and the stream, %d had the position: %v", taken.Load(), err)
	}
}
