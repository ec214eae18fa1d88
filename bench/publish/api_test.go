package publish

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// lone is a node without peers, so that only its own end of the path is timed. It has, or is to get, a round of blocks.
type lone struct {
	*nodetest.Member
	b       *testing.B
	client  *client.Client
	command string
	bodies  [][]byte
}

func startLone(b *testing.B, command string, bodies [][]byte) *lone {
	net := nodetest.New(b, 1)
	net.Network.Limits = network.Limits{BlocksPerSecond: 1e6, BlockBytesPerSecond: 1e11, VotesPerSecond: 1}
	net.Network.Confirmations, net.Network.MaxBlockBytes, net.Network.HeaderVersion = 0, larkcast.MaxBlockSize, block.V3
	net.Write()
	m := net.Members[0]
	m.Config.UpMbit, m.Config.DownMbit = 0, 0
	net.StartAll()
	m.Serve()
	l := &lone{m, b, client.Unix(m.Config.DataDir), command, bodies}
	b.Cleanup(l.client.Close)
	return l
}

// callers is how many publish at once: enough for 12 MB, and from 2 to 32.
func (l *lone) callers() int { return min(max(12_000_000/len(l.bodies[0]), 2), 32) }

func (l *lone) throughCommand(body []byte) (id larkcast.BlockID, err error) {
	run := exec.Command(l.command, "publish", "--data", l.Config.DataDir, "-")
	run.Stdin = bytes.NewReader(body)
	answer, err := run.Output()
	return id, errors.Join(err, json.Unmarshal(answer, &id))
}

// BenchmarkAPI times one round of 256 MiB for each way in and out of a node. Run it with -benchtime 1x.
func BenchmarkAPI(b *testing.B) {
	command := filepath.Join(b.TempDir(), "larkcast")
	nodetest.Must(b, exec.Command("go", "build", "-o", command, "../../cmd/larkcast").Run())
	for _, size := range []int{128 << 10, 1_500_000, larkcast.MaxBlockSize} {
		bodies := make([][]byte, roundBytes/size)
		for i := range bodies {
			bodies[i] = nodetest.Random(size)
		}
		run := func(name string, timed func(l *lone)) {
			b.Run(fmt.Sprintf("bytes=%d/%s", size, name), func(b *testing.B) {
				b.StopTimer()
				b.SetBytes(int64(size * len(bodies)))
				for range b.N {
					timed(startLone(b, command, bodies))
				}
			})
		}
		run("publish/go", func(l *lone) { l.publish(throughGo(l.b, l.Member)) })
		run("publish/http", func(l *lone) {
			l.publish(func(body []byte) (larkcast.BlockID, error) {
				return l.client.Publish(l.b.Context(), body, larkcast.NextSeq, httpapi.DefaultWait)
			})
		})
		run("publish/command", func(l *lone) { l.publish(l.throughCommand) })
		run("follow/go", (*lone).followInGo)
		run("follow/http", (*lone).followOverHTTP)
		run("follow/command", (*lone).followByCommand)
	}
}

func (l *lone) publish(through publisher) {
	l.b.StartTimer()
	ids := publishAll(l.b, through, l.bodies, l.callers())
	l.b.StopTimer()
	for i, id := range ids {
		check(l.b, []*nodetest.Member{l.Member}, id, l.bodies[i])
	}
}

// fill publishes the round, and returns its bodies by their numbers.
func (l *lone) fill() map[uint64][]byte {
	bySeq := map[uint64][]byte{}
	for i, id := range publishAll(l.b, throughGo(l.b, l.Member), l.bodies, l.callers()) {
		bySeq[id.Seq] = l.bodies[i]
	}
	return bySeq
}

// take strikes a block off those that are awaited.
func (l *lone) take(awaited map[uint64][]byte, seq uint64, body []byte) {
	if !bytes.Equal(body, awaited[seq]) {
		l.b.Fatalf("block %d has other bytes", seq)
	}
	delete(awaited, seq)
}

// followInGo reads each body as Fetch does.
func (l *lone) followInGo() {
	awaited := l.fill()
	l.b.StartTimer()
	defer l.b.StopTimer()
	blocks, err := l.Follow("")
	for nodetest.Must(l.b, err); len(awaited) > 0; {
		e, err := blocks.Next(l.b.Context())
		if nodetest.Must(l.b, err); e.Kind == larkcast.EventBlock {
			l.take(awaited, e.Block.Seq, e.Block.Body)
		}
	}
}

// followOverHTTP fetches one body at a time.
func (l *lone) followOverHTTP() {
	awaited, body := l.fill(), new(bytes.Buffer)
	l.b.StartTimer()
	defer l.b.StopTimer()
	err := l.client.Follow(l.b.Context(), "", func(e httpapi.Event) error {
		if e.HasBlock() {
			body.Reset()
			nodetest.Must(l.b, l.client.Fetch(l.b.Context(), e.Block.BlockID, body))
			l.take(awaited, e.Block.Seq, body.Bytes())
		}
		if len(awaited) == 0 {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		l.b.Fatal(err)
	}
}

// followByCommand saves and syncs each body as a file.
func (l *lone) followByCommand() {
	awaited, out := l.fill(), l.b.TempDir()
	l.b.StartTimer()
	err := exec.Command(l.command, "follow", "--data", l.Config.DataDir, "--out", out, "--count", strconv.Itoa(len(awaited))).Run()
	l.b.StopTimer()
	nodetest.Must(l.b, err)
	for seq := range awaited {
		body, err := os.ReadFile(filepath.Join(out, fmt.Sprintf("%s-%d", l.Key(), seq)))
		nodetest.Must(l.b, err)
		l.take(awaited, seq, body)
	}
}
