package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// The defaults are just beyond what cursors serve. For a public chain's size:
//
//	go test ./cmd/larkcast -run Many -bench Many -listed 100000 -published 10000
var (
	listed    = flag.Int("listed", 4300, "producers in the network file")
	published = flag.Int("published", 4200, "producers that have published")
)

// reader is one way to follow a node by positions.
type reader interface {
	// read returns count blocks after some positions, or with nil from the start of history.
	read(after []larkcast.BlockID, count int) []larkcast.BlockID
	ack(consumer string, id larkcast.BlockID)
}

type goReader struct {
	testing.TB
	node *nodetest.Member
}

func (r goReader) read(after []larkcast.BlockID, count int) (ids []larkcast.BlockID) {
	blocks, err := r.node.Follow("")
	if after != nil {
		blocks, err = r.node.ResumeFrom(placeAfter(after...).Positions)
	}
	must(r, err)
	blocks.SkipBodies, blocks.SkipCursors = true, true
	for ctx := nodetest.Context(r); len(ids) < count; {
		e, err := blocks.Next(ctx)
		if must(r, err); e.Kind == larkcast.EventBlock {
			ids = append(ids, e.Block.BlockID)
		}
	}
	return ids
}

func (r goReader) ack(consumer string, id larkcast.BlockID) { must(r, r.node.AckBlocks(consumer, id)) }

type httpReader struct {
	testing.TB
	*http.Client
}

func (r httpReader) call(method, path string, body any) io.ReadCloser {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	must(r, json.NewEncoder(packer).Encode(body))
	must(r, packer.Close())
	request, err := http.NewRequestWithContext(nodetest.Context(r), method, "http://node"+path, &packed)
	must(r, err)
	request.Header.Set("Content-Encoding", "gzip")
	answer, err := r.Do(request)
	if must(r, err); answer.StatusCode >= http.StatusMultipleChoices {
		r.Fatal(answer.Status)
	}
	return answer.Body
}

func (r httpReader) read(after []larkcast.BlockID, count int) []larkcast.BlockID {
	events := r.call("POST", "/v1/events/blocks", placeAfter(after...))
	defer events.Close()
	return blocksIn(r, events, "data: ", count)
}

func (r httpReader) ack(consumer string, id larkcast.BlockID) {
	r.call("POST", "/v1/consumers/"+consumer+"/ack", placeAfter(id)).Close()
}

// placeAfter returns the place of an application that stores no lineages.
func placeAfter(ids ...larkcast.BlockID) (place httpapi.Place) {
	for _, id := range ids {
		place.Positions = append(place.Positions, larkcast.Position{BlockID: id, Lineage: larkcast.SkipBefore})
	}
	return place
}

type commandReader struct {
	goReader
	flags []string
}

func (r commandReader) read(after []larkcast.BlockID, count int) []larkcast.BlockID {
	var file bytes.Buffer
	for _, p := range placeAfter(after...).Positions {
		must(r, json.NewEncoder(&file).Encode(p))
	}
	command := exec.CommandContext(nodetest.Context(r), "larkcast",
		append([]string{"follow", "--data", r.node.Config.DataDir, "--positions", "-", "--count", strconv.Itoa(count)}, r.flags...)...)
	command.Stdin, command.Stderr = &file, r.Output()
	lines, err := command.Output()
	must(r, err)
	return blocksIn(r, bytes.NewReader(lines), "", count)
}

// blocksIn reads the block events in the lines that have a prefix, and checks that each is short.
func blocksIn(t testing.TB, text io.Reader, prefix string, count int) (ids []larkcast.BlockID) {
	for lines := bufio.NewReader(text); len(ids) < count; {
		line, err := lines.ReadBytes('\n')
		must(t, err)
		var e httpapi.BlockEvent
		if data, ok := bytes.CutPrefix(line, []byte(prefix)); ok {
			must(t, json.Unmarshal(data, &e))
		}
		if e.Size > 0 {
			ids = append(ids, e.BlockID)
			if len(line) > 256+len(`"lineage":"l_dZ6lAIEZqoCqwFIHI4kOw05vg",`) || e.Label == "" {
				t.Fatalf("a block event is %.300s", line)
			}
		}
	}
	return ids
}

// readersOf serves a node, and returns the ways to follow it.
func readersOf(t testing.TB, m *nodetest.Member) map[string]reader {
	m.Serve()
	return map[string]reader{"go": goReader{t, m}, "http": httpReader{t, behindNginx(t, m)}, "command": commandReader{goReader: goReader{t, m}}}
}

// positionsAfter returns what an application stores: the last block of each producer.
func positionsAfter(ids []larkcast.BlockID) []larkcast.BlockID {
	last := map[larkcast.Key]larkcast.BlockID{}
	for _, id := range ids {
		last[id.Producer] = id
	}
	return slices.Collect(maps.Values(last))
}

func TestManyProducersResumeExactlyOnceOnAnotherNode(t *testing.T) {
	t.Parallel()
	net := nodetest.New(t, 2)
	keys := net.ListProducers(*listed)[:*published]
	want := net.Seed(slices.Concat(keys, keys[:500]), net.Members...)
	first, second := readersOf(t, net.Members[0].Start()), readersOf(t, net.Members[1].Start())
	for name := range first {
		got := first[name].read(nil, len(keys)+100)
		got = append(got, second[name].read(positionsAfter(got), 200)...)
		if got = append(got, first[name].read(positionsAfter(got), 200)...); !slices.Equal(got, want) {
			t.Errorf("%s: the blocks did not come once each, in the order of publishing", name)
		}
	}

	// A whole cursor still resumes, and leads to events that have none.
	cursor, err := larkcast.CursorFrom(placeAfter(want[:len(keys)]...).Positions...)
	must(t, err)
	blocks, err := net.Members[1].Follow(cursor)
	must(t, err)
	e, err := blocks.Next(nodetest.Context(t))
	if must(t, err); e.Block.BlockID != want[len(keys)] || e.Cursor != larkcast.NoCursor {
		t.Errorf("after a cursor came block %v with %.20s", e.Block.BlockID, e.Cursor)
	}
	if _, err = net.Members[1].Follow(e.Cursor); err == nil || !strings.Contains(err.Error(), "position") {
		t.Errorf("following no cursor gave %v", err)
	}
}

// BenchmarkManyProducersJoin times a new node until it is ready, and counts the blocks that it replays
// out of the order of publishing.
func BenchmarkManyProducersJoin(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		net := nodetest.New(b, 3)
		keys, joiner := net.ListProducers(*listed)[:*published], net.Members[2]
		want := net.Seed(slices.Concat(keys, keys), net.Members[:2]...)
		for _, m := range []*nodetest.Member{net.Members[0].Start(), net.Members[1].Start()} {
			must(b, m.WaitReady(nodetest.Context(b)))
		}
		joiner.Start()
		b.StartTimer()
		must(b, joiner.WaitReady(nodetest.Context(b)))
		b.StopTimer()
		status, err := joiner.Status()
		if must(b, err); status.Disk.Blocks != len(want) {
			b.Fatalf("it is ready with %d blocks of %d", status.Disk.Blocks, len(want))
		}
		misplaced := 0
		for i, id := range (goReader{b, joiner}).read(nil, len(want)) {
			if id != want[i] {
				misplaced++
			}
		}
		b.ReportMetric(float64(misplaced), "misplaced")
		b.StartTimer()
	}
}

func TestEventsPassAProxyOneByOne(t *testing.T) {
	t.Parallel()
	m := nodetest.Running(t, 1)[0]
	m.Serve()
	proxy := behindNginx(t, m)
	for path, cause := range map[string]func(){
		"blocks": func() { m.MustPublish([]byte("block")) },
		"votes":  func() { must(t, m.Vote([]byte("vote"))) },
	} {
		request, err := http.NewRequestWithContext(nodetest.Context(t), http.MethodGet, "http://node/v1/events/"+path, nil)
		must(t, err)
		answer, err := proxy.Do(request)
		must(t, err)
		cause()
		for lines, line := bufio.NewReader(answer.Body), ""; line != "event: "+strings.TrimSuffix(path, "s")+"\n"; {
			line, err = lines.ReadString('\n')
			must(t, err)
		}
		answer.Body.Close()
	}
}

// BenchmarkManyProducers times, for few producers and for many, a replay of 20,000 blocks, a resumption
// up to its first block, and an acknowledgement. The command acknowledges as it replays.
func BenchmarkManyProducers(b *testing.B) {
	const blocks = 20_000
	for _, size := range []struct{ listed, published int }{{10, 10}, {*listed, *published}} {
		b.Run(fmt.Sprintf("%dof%d", size.published, size.listed), func(b *testing.B) {
			net := nodetest.New(b, 1)
			keys, m := net.ListProducers(size.listed)[:size.published], net.Members[0]
			ids := net.Seed(slices.Repeat(keys, blocks/len(keys)+1)[:blocks], m)
			readers, consumers := readersOf(b, m.Start()), 0
			consumer := func(after []larkcast.BlockID) string {
				consumers++
				cursor, err := larkcast.CursorFrom(placeAfter(after...).Positions...)
				must(b, err)
				_ = m.DeleteConsumer(strconv.Itoa(consumers - 5)) // five at a time
				_, err = m.CreateConsumer(strconv.Itoa(consumers), cursor)
				must(b, err)
				return strconv.Itoa(consumers)
			}
			replay := func(name string, r func() reader) {
				b.Run("replay/"+name, func(b *testing.B) {
					for b.Loop() {
						if !slices.Equal(r().read(nil, blocks), ids) {
							b.Fatal("wrong blocks")
						}
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*blocks), "ns/event")
				})
			}
			for _, name := range []string{"go", "http", "command"} {
				r, after := readers[name], positionsAfter(ids[:blocks-1])
				replay(name, func() reader { return r })
				b.Run("resume/"+name, func(b *testing.B) {
					for b.Loop() {
						if r.read(after, 1)[0] != ids[blocks-1] {
							b.Fatal("wrong block")
						}
					}
				})
				if name == "command" {
					replay("command-acking", func() reader { return commandReader{goReader{b, m}, []string{"--consumer", consumer(nil)}} })
					continue
				}
				b.Run("ack/"+name, func(b *testing.B) {
					name, id := consumer(after), ids[blocks-1]
					for b.Loop() {
						id.Seq++
						r.ack(name, id)
					}
				})
			}
		})
	}
}
