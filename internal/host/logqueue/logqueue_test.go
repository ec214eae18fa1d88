package logqueue

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestAStalledLogKeepsTheOldestLinesInOrderAndIsToldOfTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines []string
		reading := make(chan struct{})
		queue := New(slog.NewTextHandler(writerFunc(func(line []byte) (int, error) {
			<-reading
			lines = append(lines, string(line))
			return len(line), nil
		}), nil))
		log := slog.New(queue).With("node", 7)
		log.Info("first")
		synctest.Wait()
		for i := range maxWaiting + 5 {
			log.Info("later", "i", i)
		}
		queue.Flush() // gives up
		close(reading)
		queue.Flush()
		if len(lines) != maxWaiting+2 || queue.Dropped() != 5 || !strings.HasSuffix(lines[maxWaiting+1], "lines=5\n") {
			t.Fatalf("%d lines, %d dropped, the last: %s", len(lines), queue.Dropped(), lines[len(lines)-1])
		}
		for i, line := range lines[1 : maxWaiting+1] {
			if !strings.HasSuffix(line, fmt.Sprintf("node=7 i=%d\n", i)) {
				t.Fatalf("line %d is %s", i, line)
			}
		}
	})
}

func TestLinesThatTheLogRefusesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(slog.NewTextHandler(writerFunc(func([]byte) (int, error) { return 0, errors.New("broken pipe") }), nil))
		slog.New(New(queue)).Info("lost")
		queue.Flush()
		if queue.Dropped() != 1 {
			t.Fatal(queue.Dropped())
		}
	})
}
