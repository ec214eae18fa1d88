package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// output runs a command on a member's folder.
func output(t *testing.T, m *nodetest.Member, input string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(nodetest.Context(t), "larkcast", append(arguments, "--data", m.Config.DataDir)...)
	command.Stdin, command.Stderr = strings.NewReader(input), t.Output()
	out, err := command.Output()
	must(t, err)
	return out
}

// script keeps what its runs of follow have printed and saved.
type script struct {
	*testing.T
	out, lines, lastLine string
	cursor               larkcast.Cursor
}

// follows runs follow, and checks the lines that hand over a block.
func (s *script) follows(m *nodetest.Member, input string, flags []string, want ...string) {
	s.Helper()
	var got []string
	for text := range bytes.Lines(output(s.T, m, input, append([]string{"follow", "--out", s.out}, flags...)...)) {
		var line struct {
			Event string
			httpapi.BlockEvent
		}
		must(s.T, json.Unmarshal(text, &line))
		s.lines, s.lastLine, s.cursor = s.lines+string(text), string(text), line.Cursor
		if line.Possible {
			line.Event = "possible " + line.Event
		}
		if line.Size > 0 {
			got = append(got, fmt.Sprint(line.Event, " ", line.Seq))
		}
	}
	if !slices.Equal(got, want) {
		s.Fatalf("it printed %q, want %q. All lines:\n%s", got, want, s.lines)
	}
}

// hasSaved checks the files of --out, by their names without the producer.
func (s *script) hasSaved(producer larkcast.Key, want map[string]string) {
	s.Helper()
	paths, err := filepath.Glob(filepath.Join(s.out, producer.String()+"-*"))
	must(s.T, err)
	got := map[string]string{}
	for _, path := range paths {
		body, err := os.ReadFile(path)
		must(s.T, err)
		_, name, _ := strings.Cut(filepath.Base(path), "-")
		got[name] = string(body)
	}
	if !maps.Equal(got, want) {
		s.Errorf("it saved %q, want %q", got, want)
	}
}

func versionName(seq int, body string) string {
	return fmt.Sprintf("%d-%x", seq, sha256.Sum256([]byte(body)))
}

func TestFollowPrintsAndSavesASiblingOnce(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(*script) (input, flag string){
		"a cursor":      func(s *script) (string, string) { return "", "--after=" + string(s.cursor) },
		"all its lines": func(s *script) (string, string) { return s.lines, "--positions=-" },
		"its last line": func(s *script) (string, string) { return s.lastLine, "--positions=-" },
		"a consumer":    func(*script) (string, string) { return "", "--consumer=app" },
	} {
		t.Run("from "+name, func(t *testing.T) {
			t.Parallel()
			f, s := nodetest.NewFork(t), &script{T: t, out: t.TempDir()}
			s.cursor, _ = larkcast.CursorFrom()
			next := func(count string, want ...string) {
				input, flag := resume(s)
				s.follows(f.Reader, input, []string{flag, "--count", count}, want...)
			}
			next("3", "block 1", "block 2", "block 3")
			f.Heal()
			f.Publish(4, "four")
			next("1", "sibling 2", "block 4")
			f.Publish(5, "five")
			next("1", "block 5")
			s.hasSaved(f.Key, map[string]string{"1": "one", "2": "two", "3": "three", "4": "four", "5": "five", versionName(2, "another two"): "another two"})
		})
	}
}

func TestFollowGoesOnAfterASiblingsLineAndMarksWhatMayBeARepeat(t *testing.T) {
	t.Parallel()
	f, s := nodetest.NewFork(t), &script{T: t, out: t.TempDir()}
	s.follows(f.Reader, "", []string{"--positions=-", "--count=3"}, "block 1", "block 2", "block 3")
	f.Heal()
	f.Publish(4, "four")
	one := []string{"--positions=-", "--count=1"}
	s.follows(f.Reader, s.lines, one, "sibling 2", "block 4")
	s.follows(f.Reader, strings.TrimSuffix(s.lines, s.lastLine), one, "block 4")
	noLineage := fmt.Sprintf(`{"producer":"%s","seq":3,"lineage":"skip"}`, f.Key)
	s.follows(f.Reader, noLineage, one, "possible sibling 2", "possible sibling 2", "block 4")
}

func TestFollowKeepsAVersionThatWasTheBlockOnAnotherNode(t *testing.T) {
	t.Parallel()
	f, s := nodetest.NewFork(t), &script{T: t, out: t.TempDir()}
	for _, m := range []*nodetest.Member{f.Primary, f.Reader} {
		s.follows(m, "", []string{"--count=2"}, "block 1", "block 2")
	}
	s.hasSaved(f.Key, map[string]string{"1": "one", "2": "two", versionName(2, "another two"): "another two"})
}

func TestFollowPassesARejectedBlock(t *testing.T) {
	t.Parallel()
	judge, producer := nodetest.NewRejection(t)
	s := &script{T: t, out: t.TempDir()}
	s.follows(judge, "", []string{"--positions=-", "--count=1"}, "rejected 1", "block 2")
	s.follows(judge, strings.TrimSuffix(s.lines, s.lastLine), []string{"--positions=-", "--count=1"}, "block 2")
	s.hasSaved(producer.Key(), map[string]string{versionName(1, "bad"): "bad", "2": "good"})
}

func TestPublishNamesItsSiblings(t *testing.T) {
	t.Parallel()
	f := nodetest.NewFork(t)
	f.Heal()
	f.Primary.AwaitBlock("three")
	must(t, f.Other.Wait(nodetest.Context(t)))
	must(t, f.Primary.WaitReady(nodetest.Context(t)))
	var got httpapi.Published
	must(t, json.Unmarshal(output(t, f.Primary, "another two", "publish", "--seq=2", "--producer", f.Key.String(), "-"), &got))
	if got.BlockID != f.Other.BlockID || !slices.Equal(got.Siblings, []larkcast.Hash{sha256.Sum256([]byte("two"))}) {
		t.Errorf("it printed %+v", got)
	}
}
