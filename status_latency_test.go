package larkcast_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// lateLog collects a node's lines about late blocks.
type lateLog struct {
	mu    sync.Mutex
	lines []string
}

func (l *lateLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes.Contains(line, []byte(`msg="late block"`)) {
		l.lines = append(l.lines, string(line))
	}
	return len(line), nil
}

func (l *lateLog) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.lines)
}

func get(t *testing.T, api http.Handler, path string) string {
	t.Helper()
	answer := httptest.NewRecorder()
	api.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	if answer.Code != http.StatusOK {
		t.Fatalf("%s: %d %s", path, answer.Code, answer.Body)
	}
	return answer.Body.String()
}

// awaitSaved returns the node's status once it has saved so many blocks.
func awaitSaved(t *testing.T, api http.Handler, blocks uint64) larkcast.Status {
	t.Helper()
	for ctx := nodetest.Context(t); ; time.Sleep(20 * time.Millisecond) {
		var s larkcast.Status
		must(t, json.Unmarshal([]byte(get(t, api, "/v1/status")), &s))
		if s.Disk.SavedBlocks >= blocks {
			return s
		}
		must(t, ctx.Err())
	}
}

func TestTenLateBlocksShowInMetricsStatusAndLog(t *testing.T) {
	t.Parallel()
	const blocks, delay = 10, 3 * time.Second
	// Each case holds the blocks up until released is closed.
	for cause, holdUp := range map[string]func(producer, receiver *nodetest.Member, released chan struct{}) (begin func()){
		"unheard": func(producer, _ *nodetest.Member, _ chan struct{}) func() {
			return func() { producer.Muted.Store(true) }
		},
		"deferred": func(_, receiver *nodetest.Member, released chan struct{}) func() {
			receiver.Config.JudgeBlock = func(larkcast.Block) larkcast.Verdict {
				select {
				case <-released:
					return larkcast.Accept
				default:
					return larkcast.NotYet
				}
			}
			return func() {}
		},
		"paused": func(_, receiver *nodetest.Member, released chan struct{}) func() {
			return func() { receiver.Pause(released) }
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			nodetest.Virtual(t, func(t *testing.T) {
				net, log, released := nodetest.New(t, 3), new(lateLog), make(chan struct{})
				net.Network.Confirmations = 0 // so that a publish does not wait for the others
				net.Write()
				producer, receiver := net.Members[0], net.Members[2]
				receiver.Config.Logger = slog.New(slog.NewTextHandler(log, nil))
				begin := holdUp(producer, receiver, released)
				net.StartAll()
				api := receiver.Serve()
				release := sync.OnceFunc(func() { close(released) })
				t.Cleanup(release)

				begin()
				began := time.Now()
				for range blocks {
					producer.MustPublish(nodetest.Random(20_000))
				}
				time.Sleep(delay)
				producer.Muted.Store(false)
				release()
				status := awaitSaved(t, api, blocks)
				longest := time.Since(began)

				const slack = 0.25 // seconds, for the estimate of the time in transit
				h := status.BlockLatency
				mean := h.SumSeconds / blocks
				if h.Count != blocks || mean < delay.Seconds()-slack || mean > longest.Seconds()+slack {
					t.Errorf("the status has %d blocks of %.2f s on average, want %d of %v to %v", h.Count, mean, blocks, delay, longest)
				}
				if !slices.ContainsFunc(status.Notes, func(n larkcast.Note) bool { return n.Code == "late" }) {
					t.Errorf("the notes are %v", status.Notes)
				}
				metrics := get(t, api, "/metrics")
				for _, want := range []string{
					`larkcast_block_latency_seconds_bucket{le="2.5"} 0`,
					`larkcast_block_latency_seconds_count 10`,
					fmt.Sprintf(`larkcast_late_blocks_total{cause=%q} 10`, cause),
				} {
					if !strings.Contains(metrics, want+"\n") {
						t.Errorf("the metrics lack %s", want)
					}
				}
				must(t, receiver.Close()) // which waits for the log
				lines := log.all()
				if len(lines) != blocks || slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(line, " cause="+cause) }) {
					t.Errorf("want a line with this cause for each block, got %q", lines)
				}
			})
		})
	}
}

func TestBlocksFromBeforeAStartAreNotTimed(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := nodetest.New(t, 3)
		net.Network.Confirmations = 1
		net.Write()
		producer, joiner := net.Members[0].Start(), net.Members[2]
		net.Members[1].Start()
		must(t, producer.WaitReady(nodetest.Context(t)))
		for range 3 {
			producer.MustPublish(nodetest.Random(20_000))
		}
		time.Sleep(500 * time.Millisecond) // more than an estimate is ever off on loopback
		api := joiner.Start().Serve()
		must(t, joiner.WaitReady(nodetest.Context(t)))
		time.Sleep(500 * time.Millisecond)
		producer.MustPublish(nodetest.Random(20_000))
		timed := awaitSaved(t, api, 4).BlockLatency.Count
		if timed != 1 {
			t.Errorf("%d blocks were timed, want only the last", timed)
		}
	})
}
