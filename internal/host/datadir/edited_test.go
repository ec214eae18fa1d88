package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestFilesThatAnEditorSavedKeepTheirValue(t *testing.T) {
	unchecked := func(text string) string { _, rest, _ := strings.Cut(text, "\n"); return rest }
	onWindows := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
	edits := map[string]func(string) string{
		"on Windows":                  onWindows,
		"on Windows with no checksum": func(text string) string { return onWindows(unchecked(text)) },
		"one more newline":            func(text string) string { return text + "\n" },
		"no last newline":             strings.TrimSpace,
		"no checksum or last newline": func(text string) string { return strings.TrimSpace(unchecked(text)) },
	}
	check := func(name, how string, edit func(string) string) {
		dir := sampleFolder(t)
		want, _ := readers[name](dir)
		text, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(edit(string(text))), 0o600))
		for start := range 2 {
			if got, err := readers[name](dir); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%s, %s, start %d: %v, %v", name, how, start, got, err)
			}
		}
	}
	for how, edit := range edits {
		check(PeersFile, how, edit)
		check(MembersFile, how, edit)
		check(BansFile, how, edit)
	}
	for _, name := range []string{PeersFile, BansFile} {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			check(name, "comments", func(text string) string {
				return "# ours" + end + end + strings.ReplaceAll(unchecked(text), "\n", " # was 192.0.2.9:1"+end)
			})
		}
	}
}

func TestEditedMembersAreCheckedAsTheAPIChecksThem(t *testing.T) {
	key := ident.KeyOf(sampleKey)
	for text, want := range map[string]string{
		`"producers": [], "voters": []`:                                                             "both empty",
		`"producers": [], "voters": ["KEY"], "retired": [{"key": "KEY"}]`:                           "seq is 0",
		`"producers": [], "voters": ["KEY"], "retired": [{"key": "KEY", "seq": 5, "sealed": true}]`: "hash is missing",
		`"producers": [], "voters": ["KEY"], "retired": [null]`:                                     "retired, entry 1",
	} {
		dir := t.TempDir()
		text = `{"network": "test", ` + strings.ReplaceAll(text, "KEY", key.String()) + "}"
		must(t, os.WriteFile(filepath.Join(dir, MembersFile), []byte(text), 0o600))
		if _, err := Members(dir, "test"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
