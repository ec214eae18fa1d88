package main

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/service/callback"
	"github.com/larkcast/larkcast/internal/service/client"
)

// application is judges that accept everything, and a signer.
type application struct {
	judges larkcast.Judges
	signer crypto.Signer
}

func accepting[T any](each time.Duration) func(context.Context, []T) ([]larkcast.Verdict, error) {
	return func(_ context.Context, items []T) ([]larkcast.Verdict, error) {
		time.Sleep(time.Duration(len(items)) * each)
		return make([]larkcast.Verdict, len(items)), nil
	}
}

// overHTTP serves an application from this process, and returns its address.
func overHTTP(b *testing.B, private ed25519.PrivateKey, perVote time.Duration) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Blocks, Votes []struct{}
			Messages      [][]byte
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		time.Sleep(time.Duration(len(request.Votes)) * perVote)
		answer := map[string][]any{}
		for range len(request.Blocks) + len(request.Votes) {
			answer["verdicts"] = append(answer["verdicts"], "accept")
		}
		for _, message := range request.Messages {
			answer["signatures"] = append(answer["signatures"], ed25519.Sign(private, message))
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	b.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// eachApplication runs a benchmark on a new network for each way to judge and sign. Python takes its own time for a vote.
func eachApplication(b *testing.B, nodes int, perVote time.Duration, run func(*testing.B, *nodetest.Net, application)) {
	for _, way := range []string{"serial", "go", "http", "python"} {
		b.Run(way, func(b *testing.B) {
			p, net := newPython(b), nodetest.New(b, nodes)
			net.Network.Limits = network.Limits{BlocksPerSecond: 1e6, BlockBytesPerSecond: 1e12, VotesPerSecond: 1e6}
			p.list(net)
			seed, err := os.ReadFile(filepath.Join(p.dir, "seed"))
			must(b, err)
			private := ed25519.NewKeyFromSeed(seed)
			at := func(address string) application {
				a, err := callback.At(address, larkcast.MaxJudgeParallel)
				must(b, err)
				return application{larkcast.Judges{Blocks: a.JudgeBlocks, Votes: a.JudgeVotes}, a.Signer(p.key)}
			}
			app := application{signer: private}
			switch way {
			case "go":
				app.judges = larkcast.Judges{Blocks: accepting[larkcast.Block](0), Votes: accepting[larkcast.Vote](perVote)}
			case "http":
				app = at(overHTTP(b, private, perVote))
			case "python":
				p.serve(b)
				app = at(callback.UnixPrefix + filepath.Join(p.dir, "app.sock"))
			}
			for _, m := range net.Members {
				if m.Config.Judges = app.judges; way == "serial" {
					m.Config.JudgeBlock = func(larkcast.Block) larkcast.Verdict { return larkcast.Accept }
					m.Config.ValidateVote = func(larkcast.Vote) bool { time.Sleep(perVote); return true }
				}
			}
			run(b, net, app)
		})
	}
}

// BenchmarkJudgedBlock times a publish until three nodes have judged and saved it.
func BenchmarkJudgedBlock(b *testing.B) {
	eachApplication(b, 4, 0, func(b *testing.B, net *nodetest.Net, _ application) {
		producer := net.StartAll()[0]
		for _, size := range []int{1000, 1_500_000, larkcast.MaxBlockSize} {
			n := bench{body: nodetest.Random(size)}
			n.time(b, fmt.Sprintf("%dKB", size/1000), func() error {
				_, err := producer.PublishDraft(b.Context(), larkcast.Draft{Label: "1", Body: n.body})
				return err
			})
		}
	})
}

// BenchmarkJudgedVotes offers 5,000 votes a second to a node whose judge takes 1 ms for each. An operation is 50 votes.
func BenchmarkJudgedVotes(b *testing.B) {
	for _, size := range []int{100, larkcast.MaxVoteSize} {
		b.Run(fmt.Sprintf("%dB", size), func(b *testing.B) {
			eachApplication(b, 2, time.Millisecond, func(b *testing.B, net *nodetest.Net, _ application) {
				members, result := net.StartAll(), make(chan []time.Duration)
				stream, tick := members[1].Votes(), time.Tick(10*time.Millisecond)
				go func() { result <- delaysOf(stream) }()
				for b.Loop() {
					<-tick
					votes := slices.Repeat([][]byte{fmt.Appendf(nil, "%019d:%0*d", time.Now().UnixNano(), size-20, 0)}, 50)
					go func() { _, _ = members[0].VoteBatch(votes) }() // those that are refused do not arrive
				}
				time.AfterFunc(larkcast.VoteWindow, stream.Close)
				delays := <-result
				b.ReportMetric(float64(len(delays))/float64(50*b.N), "arrived")
				b.ReportMetric(delays[len(delays)*95/100].Seconds(), "p95-s")
			})
		})
	}
}

// delaysOf reads votes that begin with their time until the stream ends, and returns their delays in order.
func delaysOf(stream *larkcast.VoteStream) (delays []time.Duration) {
	for {
		votes, _, err := stream.Next(context.Background())
		if err != nil {
			slices.Sort(delays)
			return delays
		}
		for _, vote := range votes {
			text, _, _ := strings.Cut(string(vote.Data), ":")
			cast, _ := strconv.ParseInt(text, 10, 64)
			delays = append(delays, time.Since(time.Unix(0, cast)))
		}
	}
}

// BenchmarkSigner times a guarded signer.
func BenchmarkSigner(b *testing.B) {
	eachApplication(b, 1, 0, func(b *testing.B, net *nodetest.Net, app application) {
		guard, err := larkcast.CreateGuard(filepath.Join(b.TempDir(), "signed"), app.signer)
		must(b, err)
		net.Members[0].Config.Signers = []crypto.Signer{guard}
		n, key := bench{Member: net.StartAll()[0]}, larkcast.Key(guard.Public().(ed25519.PublicKey))
		n.time(b, "block", func() error {
			_, err := n.PublishDraft(b.Context(), larkcast.Draft{Producer: key, Body: nodetest.Random(1000)})
			return err
		})
		for _, count := range []int{1, 64} {
			n.time(b, fmt.Sprintf("%dvotes", count), func() error {
				_, err := n.Cast(b.Context(), larkcast.Ballot{Voter: key, Votes: slices.Repeat([][]byte{nodetest.Random(100)}, count)})
				return err
			})
		}
	})
}

func BenchmarkBan(b *testing.B) {
	m, key := unlimited(b, 1)[0], larkcast.Key{31: 1}
	m.Serve()
	n := bench{Member: m, http: client.Unix(m.Config.DataDir), program: build(b)}
	defer n.http.Close()
	for _, others := range []int{0, larkcast.MaxBans - 1} {
		for i := range others {
			must(b, m.Ban(larkcast.Key{byte(i), byte(i >> 8)}, time.Hour))
		}
		n.time(b, fmt.Sprint(others, "/go"), func() error { return m.Ban(key, time.Hour) })
		n.time(b, fmt.Sprint(others, "/http"), func() error { return n.http.Ban(b.Context(), key, time.Hour) })
		n.time(b, fmt.Sprint(others, "/command"), func() error { return n.command("ban", key.String(), "--for", "1h") })
	}
}
