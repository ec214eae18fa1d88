package record

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const ms = time.Millisecond

func larkspur(t testing.TB, edit func(*scenario.Scenario)) (*scenario.Scenario, *plan.Plan) {
	s, err := scenario.Load("../../../scenarios/larkspur.toml")
	if err != nil {
		t.Fatal(err)
	}
	s.Nodes = 100
	edit(s)
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return s, p
}

// machine records ten nodes that get every block and nearly every vote, at random times.
func machine(s *scenario.Scenario, p *plan.Plan) *Record {
	part := &Record{Mode: Real, Scenario: s, Hosts: []Host{{Name: "a"}}}
	schedule, random := p.Schedule(), rand.New(rand.NewPCG(1, 2))
	lag := func() time.Duration { return time.Duration(random.Int64N(int64(800 * ms))) }
	for node := range 10 {
		r := NewRecorder(node, schedule)
		var held []Block
		for i, slot := range p.Slots {
			h := &block.Header{Producer: p.Nodes[slot.Producer].Key, Seq: uint64(i), Hash: sha256.Sum256([]byte{byte(i)})}
			r.Saved(slot.At+lag(), h)
			r.Delivered(slot.At+lag(), BlockOf(h), h.Hash)
			r.Hand(0, h.Ref(), random.IntN(9))
			var c link.Counts
			for _, class := range []wire.Class{wire.Control, wire.Live, wire.Repair} {
				c.Block(h.Ref()).Wire[class], c.Block(h.Ref()).Payload[class] = random.Int64N(4e6), random.Int64N(4e6)
			}
			r.AddTraffic(c, true)
			held = append(held, BlockOf(h))
		}
		r.Holds(p.End, held)
		for id := range schedule.Len() {
			if v := schedule.Vote(id); random.IntN(1000) > 0 {
				r.GotVote(v.At+lag(), &p.Nodes[v.Voter].Key, schedule.Payload(id), new(ident.Hash))
			}
		}
		part.Nodes = append(part.Nodes, &r.Node)
	}
	return part
}

func TestAMachinesMinuteIsSmallAndComesBackWhole(t *testing.T) {
	part, dir := machine(larkspur(t, func(*scenario.Scenario) {})), t.TempDir()
	if err := part.Write(dir); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "nodes-0"+suffix)
	stored, err := os.ReadFile(path)
	if t.Log(len(stored), "bytes"); err != nil || len(stored) > 50_000 {
		t.Errorf("%d bytes, %v", len(stored), err)
	}
	read, err := ReadDir(dir)
	if err != nil || !reflect.DeepEqual(read, []*Record{part}) {
		t.Errorf("the record changed on disk: %v", err)
	}
	if err := os.WriteFile(path, stored[:len(stored)-4], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadDir(dir); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("a file that was cut short: %v", err)
	}
}

func partOf(strategy string, nodes ...int) *Record {
	r := &Record{Strategy: strategy, Tolerance: 10 * ms, Hosts: []Host{{ClockError: time.Duration(nodes[0]) * ms}}}
	for _, i := range nodes {
		r.Nodes = append(r.Nodes, &Node{Index: i})
	}
	return r
}

func TestMerge(t *testing.T) {
	whole, err := Merge([]*Record{partOf("", 1, 3), partOf("", 0, 2)})
	if err != nil || len(whole.Nodes) != 4 || whole.Nodes[1].Index != 1 || whole.Tolerance != 12*ms {
		t.Errorf("%+v, %v", whole, err)
	}
	for want, parts := range map[string][]*Record{
		"node 1 is in no record":   {partOf("", 0), partOf("", 2)},
		"node 0 is in two records": {partOf("", 0), partOf("", 0)},
		"different runs":           {partOf("", 0), partOf("classic", 1)},
	} {
		if _, err := Merge(parts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestFoldersAreSortedIntoRuns(t *testing.T) {
	var dirs []string
	for _, part := range []*Record{partOf("", 0), partOf("classic", 0, 1), partOf("", 1), partOf("", 0, 1)} {
		dirs = append(dirs, t.TempDir())
		if err := part.Write(dirs[len(dirs)-1]); err != nil {
			t.Fatal(err)
		}
	}
	runs, err := ReadRuns(dirs)
	if err != nil || len(runs) != 3 || len(runs[0]) != 2 {
		t.Errorf("want two parts of a run, a rival and a repeat; got %v, %v", runs, err)
	}
}

func TestVotesOfEverySizeAreToldApart(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 5, 1024} {
		_, p := larkspur(t, func(s *scenario.Scenario) { s.Votes.Size, s.Votes.Rate = size, 50 })
		s := p.Schedule()
		r := NewRecorder(-1, s)
		for id := range s.Len() {
			r.GotVote(s.Vote(id).At+100*ms, &p.Nodes[s.Vote(id).Voter].Key, s.Payload(id), new(ident.Hash))
		}
		voter := &p.Nodes[s.Vote(0).Voter].Key
		r.GotVote(p.End, voter, s.Payload(0), new(ident.Hash))
		r.GotVote(p.End, voter, append(s.Payload(0), 0), new(ident.Hash))
		if v := r.Votes; v.Repeated != 1 || v.Forged != 1 || v.Latency.Count() != 3000 || v.Latency.Rank(3000) != 101*ms {
			t.Errorf("size %d: %d repeated, %d forged, %d timed", size, v.Repeated, v.Forged, v.Latency.Count())
		}
	}
}

func TestAHistogramBoundsEachDurationClosely(t *testing.T) {
	for d := time.Duration(0); d < time.Hour; d += d/50 + 300*time.Microsecond {
		var h Histogram
		if h.Add(d); h.Rank(1) <= d || h.Rank(1) > d+max(ms, d/64) || h.Rank(2) != plan.Forever {
			t.Fatalf("%v comes back as %v", d, h.Rank(1))
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"Format":1,"Mode":"sim","Nodes":[{"Index":0,"Votes":{"Got":"/w=="},"Handed":{"7":1}}]}`))
	f.Add([]byte(`{"Format":1,"Nodes":[null]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var zipped bytes.Buffer
		z := gzip.NewWriter(&zipped)
		if _, err := z.Write(text); err != nil || z.Close() != nil {
			t.Fatal(err)
		}
		if r, err := decode(&zipped); err == nil {
			if whole, err := Merge([]*Record{r}); err == nil && len(whole.Nodes) != len(r.Nodes) {
				t.Error("merging lost nodes")
			}
		}
	})
}

func BenchmarkGotVote(b *testing.B) {
	_, p := larkspur(b, func(*scenario.Scenario) {})
	s, first := p.Schedule(), p.Schedule().Before(0)
	payloads := make([][]byte, 4096)
	for i := range payloads {
		payloads[i] = s.Payload(first + i)
	}
	r := NewRecorder(-1, s)
	for n := 0; b.Loop(); n++ {
		i := n % len(payloads)
		if i == 0 {
			clear(r.Votes.Got)
		}
		v := s.Vote(first + i)
		r.GotVote(v.At+300*ms, &p.Nodes[v.Voter].Key, payloads[i], new(ident.Hash))
	}
}
