package scenario

import (
	"strings"
	"testing"
	"time"
)

func TestOverrideSetsOneKeyAndLeavesTheRest(t *testing.T) {
	s := Builtin()
	for _, setting := range []string{"duration=90s", "votes.rate=0", "blocks.size=[1,9]", "event=[]"} {
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
	}
	if s.Duration.Duration != 90*time.Second || s.Votes.Rate != 0 || s.Blocks.Size != (Sizes{1, 9}) || len(s.Events) != 0 {
		t.Errorf("not all was set: %+v", s)
	}
	if want := Builtin(); s.Votes.Voters != want.Votes.Voters || len(s.Links) != len(want.Links) {
		t.Errorf("other keys changed: %+v", s)
	}
}

func TestABadOverrideIsNamed(t *testing.T) {
	for _, setting := range []string{"duration", "duration=15", "votes.rat=1", "nodes=many", "extends=x.toml", "=1"} {
		if err := Builtin().Override(setting); err == nil || !strings.Contains(err.Error(), setting) {
			t.Errorf("%s gives %v", setting, err)
		}
	}
}

func TestAValueThatWouldMeanSomethingElseIsRefused(t *testing.T) {
	for setting, want := range map[string]string{
		"seed=-1":                            "seed: must be from 0 up",
		"Extends=other.toml":                 "does not set a key",
		`event=[{do = "kill", for = "0s"}]`:  "event 1: for: must be above 0",
		`event=[{do = "kill", role = ""}]`:   "event 1: role: is empty",
		`event=[{do = "mute", stripes = 0}]`: "event 1: stripes or blocks: must be above 0",
	} {
		if err := Builtin().Override(setting); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
