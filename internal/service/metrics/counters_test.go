package metrics

import (
	"flag"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write counters.txt from the core's source")

// counterName matches any drop's name, and a name that is counted, added to or declared as a Counter.
var counterName = regexp.MustCompile(`"(drop_\w*[a-z])"|(?:\.Count\(|\.Add\(|Counter\(|Counter = )"(\w*[a-z])"`)

func TestEveryCounterIsDeclared(t *testing.T) {
	names := []string{"drop_block_rate", "drop_block_share"} // the core puts these together
	for _, match := range counterName.FindAllStringSubmatch(source(t, "internal/core", "internal/env", "internal/host/streams", "internal/host/topics"), -1) {
		names = append(names, match[1]+match[2])
	}
	for _, name := range names {
		if strings.Contains(name, "bytes") && !strings.HasSuffix(name, "_bytes") {
			t.Errorf("%s would be counted among events: end its name in _bytes", name)
		}
	}
	slices.Sort(names)
	want := strings.Join(slices.Compact(names), "\n") + "\n"
	if *update {
		if err := os.WriteFile("counters.txt", []byte(want), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if declared != want {
		t.Error("the core's counters have changed: run `go generate ./internal/service/metrics`")
	}
}
