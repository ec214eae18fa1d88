package scenario_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/scenario"
)

const least = `nodes = 4
duration = "6s"
[blocks]
size = 1000
interval = "3s"
[[link]]
name = "lan"
share = 1
up_mbit = 100
down_mbit = 100
`

// load writes base.toml and child.toml, and loads the second.
func load(t *testing.T, base, child string) (*scenario.Scenario, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{"base.toml": base, "child.toml": child} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return scenario.Load(filepath.Join(dir, "child.toml"))
}

func shipped(t testing.TB) []string {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenarios", err)
	}
	return paths
}

func TestShippedScenariosLoad(t *testing.T) {
	for _, path := range shipped(t) {
		if _, err := scenario.Load(path); err != nil {
			t.Error(err)
		}
	}
	if s := scenario.Builtin(); s.Warmup.Duration+s.Duration.Duration+s.Drain.Duration > 35*time.Second {
		t.Error("the built-in scenario is too long for a first try")
	}
}

func TestTablesMergeAndListsAreReplaced(t *testing.T) {
	base := least + "loss = 0.1\ndeclared = 4\n[[event]]\nat = '1s'\ndo = 'kill'\nshare = 0.5\n"
	s, err := load(t, base, `extends = '.\base.toml'
event = []
[blocks]
size = [1, 2]
[[link]]
name = "wan"
share = 1
up_mbit = 1
down_mbit = 2
`)
	if err != nil {
		t.Fatal(err)
	}
	if s.Name != "child" || s.Nodes != 4 || s.Blocks.Interval.Duration != 3*time.Second || s.Blocks.Size != (scenario.Sizes{Min: 1, Max: 2}) {
		t.Errorf("tables: %+v", s)
	}
	want := []scenario.Link{{Name: "wan", Share: 1, UpMbit: 1, DownMbit: 2, LossBurst: 1, NATHard: 0.3, Declared: 1, MTU: 1500}}
	if !reflect.DeepEqual(s.Links, want) || len(s.Events) != 0 {
		t.Errorf("lists: %+v, %+v", s.Links, s.Events)
	}
}

func TestAFileSavedOnWindows(t *testing.T) {
	plain, err := load(t, "", least)
	if err != nil {
		t.Fatal(err)
	}
	windows, err := load(t, "", "\ufeff"+strings.ReplaceAll(least, "\n", "\r\n"))
	if err != nil || !reflect.DeepEqual(plain, windows) {
		t.Errorf("got %+v, %v", windows, err)
	}
}

func TestMistakesNameTheirKey(t *testing.T) {
	const event = "[[event]]\nat = '1s'\n"
	for text, want := range map[string]string{
		"nodse = 3":                       `unknown key "nodse"`,
		"[votes]\nrat = 3":                `unknown key "votes.rat"`,
		"[[link]]\nspeed = 3":             `unknown key "link.speed"`,
		"nodes = 1":                       "nodes: must be from 2",
		"nodes = 'many'":                  `"nodes"`,
		"drain = 10":                      `"drain"`,
		"beta = 0":                        "beta: must be",
		"[blocks]\nsize = [9, 3]":         "blocks.size",
		"[blocks]\nsize = 34000000":       "blocks.size",
		"[blocks]\nsize = '1 MB'":         "blocks.size",
		"[blocks]\nskew = nan":            "blocks.skew",
		"[blocks]\nproducer_link = 'wan'": `blocks.producer_link: "wan" is not one of ["lan"]`,
		"[votes]\nrate = 5\nvoters = 0":   "votes.voters",
		"[votes]\nspread = '4s'":          "votes.spread",
		"[[region]]\nname = 'a'\nshare = 0.9\nrtt_ms = [1]":         "region.share: the shares add up to 0.9",
		"[[region]]\nname = 'a'\nshare = 1\nrtt_ms = [1, 2]":        `region "a": rtt_ms`,
		"[[link]]\nname = 'a'\nshare = 1\nup_mbit = 1":              `link "a": down_mbit`,
		"[[link]]\nname = 'a'\nshare = 0.5\nup_mbit=1\ndown_mbit=1": "link.share: the shares add up to 0.5",
		event + "do = 'explode'":                                    "event 1: do",
		event + "do = 'kill'":                                       "event 1: share",
		event + "do = 'kill'\nshare = 20":                           "event 1: share",
		event + "do = 'kill'\nprefix = '012'":                       "event 1: prefix",
		event + "do = 'kill'\nrole = 'voter'":                       "event 1: role",
		event + "do = 'kill'\nshare = 1\ndisk = 'new'":              "event 1: disk",
		event + "do = 'pause'\nshare = 1\ndisk = 'old'":             `event 1: disk: does not apply to "pause"`,
		event + "do = 'degrade'\nshare = 1":                         "event 1: up_mbit, down_mbit, loss or no_udp",
	} {
		if _, err := load(t, least, "extends = 'base.toml'\n"+text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
	for _, text := range []string{"extends = 'child.toml'", "extends = 'missing.toml'"} {
		if _, err := load(t, least, text); err == nil || !strings.Contains(err.Error(), "child.toml: extends") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(least))
	f.Add([]byte(least + "[[event]]\nat = '1s'\ndo = 'join'\nshare = 2\nprefix = '01'\nlink = ['lan']"))
	for _, path := range shipped(f) {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := scenario.Parse("fuzz", text)
		if err == nil && (s.Nodes < 2 || len(s.Links) == 0 || s.Blocks.Interval.Duration <= 0) {
			t.Errorf("accepted %+v", s)
		}
	})
}
