package metrics

import (
	_ "embed"
	"maps"
	"strings"

	"github.com/larkcast/larkcast"
)

// declared has the name of each counter in the core, one a line.
//
//go:generate go test -run EveryCounterIsDeclared -update
//go:embed counters.txt
var declared string

// counters writes the drops and events, in one metric for each unit. Those that have not happened
// are written as zeros, since increase() cannot see the first value of a new series.
func (w writer) counters(s *larkcast.Status) {
	drops, events := map[string]uint64{}, map[string]uint64{}
	for name := range strings.FieldsSeq(declared) {
		if cause, dropped := strings.CutPrefix(name, "drop_"); dropped {
			drops[cause] = 0
		} else {
			events[name] = 0
		}
	}
	maps.Copy(drops, s.Drops)
	maps.Copy(events, s.Events)

	for cause, count := range drops {
		switch {
		case cause == "log_line":
			w.counter("dropped_log_lines_total", "Log lines that their reader did not take in time.", count)
		case cause == "slow_vote_reader" || strings.HasPrefix(cause, "vote_") && cause != "vote_request_limit":
			w.counter("dropped_votes_total", "Votes discarded or missed, by cause.", count, "cause", cause)
		default:
			w.counter("drops_total", "Packets and messages discarded, by cause.", count, "cause", cause)
		}
	}
	for event, count := range events {
		if strings.HasSuffix(event, "_bytes") {
			w.counter("event_bytes_total", "The protocol's counts of bytes.", count, "event", event)
		} else {
			w.counter("events_total", "The protocol's other counts, such as reroutes and live_pulls.", count, "event", event)
		}
	}
}
