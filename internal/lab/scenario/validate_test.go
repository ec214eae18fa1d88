package scenario

import (
	"strings"
	"testing"
)

func TestABadLimitIsNamed(t *testing.T) {
	for setting, want := range map[string]string{
		`shared_link.mbit=100`:                  "shared_link.nodes: must be from 1",
		`shared_link={nodes = 4, queue = "1s"}`: "shared_link: needs mbit or packets",
		`shared_link={nodes = 4, mbit = 10}`:    "shared_link.queue: must be from 1ms",
		`shared_link={nodes = 4, mbit = nan}`:   "shared_link.mbit: must be from",
		`shared_link={nodes = 4, packets = -1}`: "shared_link.packets: must be from",
	} {
		s := Builtin()
		if err := s.Override(setting); err != nil {
			t.Fatal(err)
		}
		if err := s.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
