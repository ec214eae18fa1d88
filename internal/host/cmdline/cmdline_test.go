package cmdline

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"
)

type grammar struct {
	Int   int           `json:",omitzero" env:"CMDLINE_INT"`
	Small *uint16       `json:",omitzero"`
	Rate  float64       `json:",omitzero"`
	Wait  time.Duration `json:",omitzero"`
	Path  string        `json:",omitzero" type:"path"`
	List  []string      `json:",omitzero" env:"CMDLINE_LIST"`
	On    bool          `json:",omitzero"`
	Rest  []string      `json:",omitzero" arg:"" optional:""`
}

func parse(warnings io.Writer, args ...string) string {
	var got grammar
	if _, err := Parse(&got, args, warnings); err != nil {
		return err.Error()
	}
	text, _ := json.Marshal(got)
	return string(text)
}

func TestAValueIsReadAsWrittenOrRefused(t *testing.T) {
	for args, want := range map[string]string{
		"--int 0100":            `{"Int":100}`,
		"--int=-010":            `{"Int":-10}`,
		"--small 089":           `{"Small":89}`,
		"--rate 010.5":          `{"Rate":10.5}`,
		"--rate 1e3":            `{"Rate":1000}`,
		"--list a,b --list c":   `{"List":["a","b","c"]}`,
		"a b,c - --on":          `{"On":true,"Rest":["a","b,c","-"]}`,
		"--int 0x10":            "--int: \"0x10\" is not a whole number",
		"--int 1_0":             "not a whole number",
		"--int 1.5":             "not a whole number",
		"--small 65536":         "out of range",
		"--small=-1":            "from 0 up",
		"--rate NaN":            "not a number",
		"--rate inf":            "not a number",
		"--rate 0x1p4":          "not a number",
		"--rate 1,5":            "not a number",
		"--rate 1e999":          "expected a float",
		"--wait=-1s":            "negative",
		"--wait 5":              "missing unit",
		"--path ":               "--path: a value is empty",
		"--path=":               "empty",
		"--list ":               "empty",
		"--list a,":             "empty",
		"--list a --list=":      "empty",
		"a ":                    "empty",
		"--list --path=seed:74": "needs a value",
		"--list":                "missing value",
		"--int":                 "expected int value",
	} {
		if got := parse(io.Discard, strings.Split(args, " ")...); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, not %s", args, got, want)
		}
	}
}

func TestTheEnvironmentFollowsTheSameRules(t *testing.T) {
	t.Setenv("CMDLINE_INT", "0100")
	if got := parse(io.Discard); got != `{"Int":100}` {
		t.Error(got)
	}
	t.Setenv("CMDLINE_LIST", "")
	if got := parse(io.Discard); !strings.Contains(got, "empty") || !strings.Contains(got, "CMDLINE_LIST") {
		t.Error(got)
	}
}

func TestOfARepeatedFlagTheLastCountsAndThatIsSaid(t *testing.T) {
	var warnings strings.Builder
	got := parse(&warnings, "--int", "1", "--int", "2", "--list", "a", "--list", "b")
	if got != `{"Int":2,"List":["a","b"]}` || !strings.HasSuffix(warnings.String(), ": --int is given more than once, and only the last counts\n") {
		t.Error(got, warnings.String())
	}
}
