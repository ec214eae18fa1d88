package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// The nodes that call their application.
var (
	judged      = []int{1, 3, picky, 6, 9} // have judges of blocks and votes
	seeUnsealed = []int{1, 6, 9}
	subscribers = []int{0, 1, 3, 4, 5, 6, 7, 8, 9, validator} // all but the first have a judge of messages
	providers   = []int{0, 1, 3, 4, 5, 6, 7, 8, 9, 10, validator}
)

// picky is the node whose judge rejects some blocks, and has long outages.
const picky = 4

// The verdicts of a judge.
const (
	accept = "accept"
	reject = "reject"
	notYet = "not_yet"
)

func serve(socket string, handler http.Handler) {
	listener, err := net.Listen("unix", socket)
	must(err)
	go func() { must(http.Serve(listener, handler)) }()
}

// serveApplication starts the node's judges and its service, and returns the flags that make the node call them.
func (n *node) serveApplication() (flags []string) {
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/judge/", n.judge)
	routes.HandleFunc("POST /v1/services/"+service, n.reply)
	serve(n.dir+".sock", routes)
	add := func(nodes []int, more ...string) {
		if slices.Contains(nodes, n.index) {
			flags = append(flags, more...)
		}
	}
	socket := "unix:" + n.dir + ".sock"
	add(judged, "--judge-blocks", socket, "--judge-votes", socket)
	add(seeUnsealed, "--judge-unsealed")
	add(subscribers, "--topics", strings.Join(topics, ","))
	add(subscribers[1:], "--judge-topics", socket)
	add(providers, "--services", service, "--serve", socket)
	add(keepers, "--archive")
	return flags
}

// runApplications starts the clients that -apps adds. They have random numbers of their own, so a seed draws the same faults with them as without.
// Posts and requests outlast the other load, so that some come well after the last fault.
func (w *world) runApplications(loaded context.Context, clients *sync.WaitGroup) {
	seeds := rand.New(rand.NewPCG(w.rec.Seed, 1+keyCount))
	run := func(ctx context.Context, client func(context.Context, *rand.Rand)) {
		rng := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		clients.Go(func() { client(ctx, rng) })
	}
	longer, stop := context.WithCancel(context.Background())
	context.AfterFunc(loaded, func() { time.AfterFunc(3*time.Second, stop) })
	for _, n := range w.nodes {
		run(longer, n.post)
		run(longer, n.request)
	}
	run(loaded, w.nodes[signers[1]].voteWithSigner)
	run(loaded, w.glimpse)
	run(loaded, w.surge)
	run(loaded, w.nodes[picky].loseJudge)
	for _, n := range w.nodes {
		if run(longer, n.postOnSubnets); slices.Contains(subscribers, n.index) {
			run(longer, n.roam)
		}
	}
	for _, i := range []int{0, validator} {
		run(loaded, w.nodes[i].postUnread)
	}
}

// stumbles reports whether an application fails this call, as it does one time in n while the faults last.
func (w *world) stumbles(n int) bool { return w.shaking.Load() && rand.IntN(n) == 0 }

// botch answers a node's call in one of the ways that count as a failure.
func botch(out http.ResponseWriter, silence time.Duration) {
	switch rand.IntN(4) {
	case 0:
		out.WriteHeader(http.StatusInternalServerError)
	case 1:
		fmt.Fprint(out, "{}")
	case 2:
		time.Sleep(silence)
		fallthrough
	default:
		panic(http.ErrAbortHandler)
	}
}

// loseJudge lets all of the node's judges fail for up to 14 s, in one run of three.
func (n *node) loseJudge(_ context.Context, rng *rand.Rand) {
	if from := upTo(rng, 3**faultsFlag); from < *faultsFlag {
		time.Sleep(from)
		outage := min(upTo(rng, 14*time.Second), *faultsFlag-from)
		n.w.inflict(noJudge, []int{n.index}, func() { n.judgeDown.Store(true) }, func() { time.Sleep(outage) }, func() { n.judgeDown.Store(false) })
	}
}

// judge answers a request about blocks, votes or messages. It records each verdict before it sends it.
func (n *node) judge(out http.ResponseWriter, in *http.Request) {
	var request struct{ Blocks, Votes, Messages []message }
	w := n.w
	if json.NewDecoder(in.Body).Decode(&request) != nil || n.judgeDown.Load() {
		botch(out, 2500*time.Millisecond)
		return
	}
	if w.stumbles(1000) { // too short to excuse anything
		botch(out, 200*time.Millisecond)
		return
	}
	var verdicts []string
	w.edit(func(r *record) {
		decide := func(item string, bad bool) {
			verdict := accept
			if w.stumbles(50) {
				verdict = notYet
			} else if bad {
				verdict = reject
			}
			if key := ruling(n.index, verdict, item); r.Rulings[key] == 0 {
				r.Rulings[key] = w.now()
			}
			verdicts = append(verdicts, verdict)
		}
		for _, m := range request.Blocks {
			e := n.eventOf("judged", answer{message: m})
			r.Judged = append(r.Judged, e)
			decide(e.String(), n.index == picky && w.shaking.Load() && e.Size > 0 && e.Hash[0] == 'f')
		}
		for _, m := range request.Votes {
			serial := serialOf(m)
			decide(voteItem(serial), serial < 0 || junkVote(m.Voter == w.keys[0], serial))
		}
		for _, m := range request.Messages {
			got := n.messageOf(strings.TrimPrefix(in.URL.Path, "/v1/judge/topics/"), m)
			r.Offered = append(r.Offered, got)
			decide(messageItem(got.Serial), junkMessage(got.Serial))
		}
	})
	_, _ = out.Write(encode(map[string]any{"verdicts": verdicts})) // The node may have been killed.
}

// serveSigner signs whatever it is asked to, so that its key can fork. With -apps it sometimes fails, or signs falsely. It returns the public key.
func (w *world) serveSigner(socket string) string {
	public, private, err := ed25519.GenerateKey(nil)
	must(err)
	serve(socket, http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		var request struct{ Messages [][]byte }
		if json.NewDecoder(in.Body).Decode(&request) != nil || *appsFlag && w.stumbles(100) {
			botch(out, time.Second)
			return
		}
		var signatures [][]byte
		for _, m := range request.Messages {
			if *appsFlag && w.stumbles(200) {
				m = append(m, 0)
			}
			signatures = append(signatures, ed25519.Sign(private, m))
		}
		_, _ = out.Write(encode(map[string]any{"signatures": signatures})) // The node may have been killed.
	}))
	return hex.EncodeToString(public)
}
