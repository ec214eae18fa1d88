package driver

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

// records is a log that keeps each record.
type records chan string

func (r records) Write(record []byte) (int, error) {
	r <- string(record)
	return len(record), nil
}

func TestStacksAreLoggedOnceForEachTurnThatStalls(t *testing.T) {
	log := make(records, 10)
	logged(t, slog.New(slog.NewTextHandler(log, nil)), func(t *testing.T, r *rig) {
		time.Sleep(time.Hour)
		for range 10 {
			r.do(t, func() { time.Sleep(9 * time.Second) })
		}
		if len(log) != 0 {
			t.Fatalf("an idle or slow loop logged %s", <-log)
		}
		for _, stall := range []time.Duration{13 * time.Second, time.Hour} {
			r.do(t, func() { time.Sleep(stall) })
			if len(log) != 1 {
				t.Fatalf("a stall of %v logged %d records", stall, len(log))
			}
			if record := <-log; !strings.Contains(record, "(*Driver).own") {
				t.Fatalf("the loop's stack is not in %s", record)
			}
		}
	})
}
