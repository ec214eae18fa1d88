// Package nat_test runs the larkcast command behind the Linux kernel's own NAT, in network namespaces.
package nat_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/service/client"
)

var (
	netns = flag.Bool("netns", false, "run the test, which takes a minute and needs root, iproute2, nftables, conntrack and miniupnpd-nftables")
	logs  = flag.Bool("logs", false, "show the logs of nodes and routers after a failure")
	must  = nodetest.Must
)

const (
	blockSize = 1_500_000
	promise   = 10 * time.Second
)

type node struct {
	*client.Client
	kind   string
	host   *host
	router *host // the outermost, or nil
	flags  []string
	under  []string // a command that runs the node
	dir    string
	key    larkcast.Key
	stop   func()
}

type world struct {
	*internet
	nodes []*node
}

func (w *world) add(kind string, h, router *host, flags ...string) *node {
	n := &node{kind: kind, host: h, router: router, flags: flags, dir: w.t.TempDir()}
	var err error
	n.key, err = larkcast.Init(n.dir)
	must(w.t, err)
	n.Client, w.nodes = client.Unix(n.dir), append(w.nodes, n)
	return n
}

func (w *world) addHome(kind string, router *host, flags ...string) *node {
	return w.add(kind, router.home(), router, append(flags, "--up-mbit=100")...)
}

func (w *world) start(bootstrap ...string) {
	dir := w.t.TempDir()
	command, file := filepath.Join(dir, "larkcast"), filepath.Join(dir, "network.toml")
	run(w.t, exec.Command("go", "build", "-o", command, "../../cmd/larkcast"))
	var keys []larkcast.Key
	for _, n := range w.nodes {
		keys = append(keys, n.key)
	}
	nw := network.New("nat", network.DefaultBeta, keys, keys)
	nw.Bootstrap = bootstrap
	text, err := nw.Text()
	must(w.t, err)
	must(w.t, os.WriteFile(file, text, 0o600))
	for _, n := range w.nodes {
		n.stop = n.host.start(slices.Concat(n.under, []string{command, "node", "--data", n.dir, "--network", file}, n.flags)...)
	}
}

func (w *world) await(what string, limit time.Duration, holds func() bool) {
	w.t.Helper()
	for end := time.Now().Add(limit); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			w.t.Fatalf("after %v it is not so that %s", limit, what)
		}
	}
}

func (w *world) awaitReady() {
	for _, n := range w.nodes {
		w.await(n.kind+" is ready", time.Minute, func() bool { return n.Ready(w.t.Context()) == nil })
	}
}

func (w *world) awaitReach(n *node, reach string) {
	w.await(n.kind+" is "+reach, time.Minute, func() bool {
		status, err := n.Status(w.t.Context())
		return err == nil && status.Peers.Reach == reach
	})
}

// broadcast has each sender publish a block and cast a vote, and holds every node to the promises.
func (w *world) broadcast(senders ...*node) {
	w.t.Helper()
	for _, sender := range senders {
		ctx, end := context.WithTimeout(w.t.Context(), promise)
		body, vote := nodetest.Random(blockSize), nodetest.Random(100)
		var listening, hearing sync.WaitGroup
		for _, n := range w.nodes {
			listening.Add(1)
			hearing.Go(func() {
				ctx, heard := context.WithCancel(ctx)
				defer heard()
				_ = n.Votes(ctx, client.VoteQuery{}, listening.Done, func(v larkcast.Vote) {
					if bytes.Equal(v.Data, vote) {
						heard()
					}
				}, nil)
				if ctx.Err() != context.Canceled {
					w.t.Errorf("%s missed the vote of %s", n.kind, sender.kind)
				}
			})
		}
		listening.Wait()
		_, err := sender.Cast(ctx, larkcast.Ballot{Votes: [][]byte{vote}})
		must(w.t, err)
		id, err := sender.Publish(ctx, body, larkcast.NextSeq, promise)
		must(w.t, err)
		deadline, _ := ctx.Deadline()
		for _, n := range w.nodes {
			w.await(fmt.Sprintf("%s has the block of %s", n.kind, sender.kind), time.Until(deadline), func() bool {
				var got bytes.Buffer
				return n.Fetch(w.t.Context(), id, &got) == nil && bytes.Equal(got.Bytes(), body)
			})
		}
		hearing.Wait()
		end()
		time.Sleep(time.Second)
	}
}

// addRelayed adds, for each kind of home, the block sizes that have gone straight to homes behind a plain NAT.
func (w *world) addRelayed(blocks map[string]float64) {
	carried := w.carried()
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			if from.router != nil && to.kind == "cone" {
				blocks[from.kind] += float64(carried[[2]string{from.router.address, to.router.address}]) / blockSize
			}
		}
	}
}

func newWorld(t *testing.T) *world {
	if !*netns || os.Geteuid() != 0 {
		t.Skip("the test with the kernel's NAT is skipped: it needs root and -netns")
	}
	t.Parallel() // each has an internet of its own
	return &world{internet: newInternet(t)}
}

func TestNodesBehindTheKernelsNATRelayAndGetEverything(t *testing.T) {
	w := newWorld(t)
	var bootstrap []string
	for range 3 {
		site := w.site()
		w.add("public", site, nil, "--up-mbit=20")
		bootstrap = append(bootstrap, site.address+":7400", "["+w.addIPv6(site)+"]:7400")
	}
	public := w.nodes[0]
	six := w.site()
	w.addIPv6(six)
	six.sh("ip -4 addr flush dev eth0")
	w.add("IPv6 only", six, nil, "--up-mbit=10")

	var cones []*node
	for range 20 {
		cones = append(cones, w.addHome("cone", w.site().translate(cone, 30)))
	}
	var mapped []*node
	for _, protocol := range []string{"natpmp", "upnp"} {
		n := w.addHome(protocol, w.site().translate(symmetric, 30))
		n.router.offer(protocol)
		mapped = append(mapped, n)
	}
	unmapped := w.addHome("mapping off", w.site().translate(symmetric, 30), "--no-port-mapping")
	unmapped.router.offer("natpmp")
	hard := w.addHome("symmetric", w.site().translate(symmetric, 30))
	carrier := w.site().translate(symmetric, 30)
	inner := carrier.attach("100.64.0").translate(cone, 30)
	double := w.add("double NAT", inner.home(), carrier)
	inner.offer("natpmp")
	w.addHome("10 s timeout", w.site().translate(cone, 10))
	w.addHome("12 flows", w.site().translate(cone, 30).limitFlows(12))
	shared := w.site().translate(cone, 30)
	w.addHome("no hairpin", shared)
	w.addHome("no hairpin", shared)

	w.start(bootstrap...)
	w.awaitReady()
	for _, n := range mapped {
		w.awaitReach(n, "reachable")
	}
	for _, n := range []*node{cones[0], unmapped, hard, double} {
		w.awaitReach(n, "nat")
	}
	if unmapped.router.forwards() || inner.forwards() {
		t.Error("a port is forwarded although mapping is off, or of no use")
	}

	w.broadcast(cones[0], hard, double, mapped[0]) // which also gives the punches time
	w.carried()
	relayed := map[string]float64{}
	for blocks := 0; min(relayed["cone"], relayed["natpmp"], relayed["upnp"]) < 2; blocks++ { // relays are drawn at random
		if blocks == 20 {
			t.Fatalf("some kind of home relays next to nothing of %d blocks: %v", blocks, relayed)
		}
		w.broadcast(public)
		w.addRelayed(relayed)
	}
	t.Log("block sizes relayed to homes, by kind:", relayed)

	// One router forgets its flows and picks other ports, and another gets a new address.
	cones[1].router.sh(`nft 'insert rule inet filter post oifname "eth0" meta l4proto udp masquerade to :30000-31000'; conntrack -F`)
	w.number(cones[2].router, w.prefix())
	time.Sleep(15 * time.Second)
	w.awaitReady()
	w.broadcast(public, cones[1], cones[2])

	for _, n := range mapped {
		if n.stop(); n.router.forwards() {
			t.Errorf("%s left its port forwarded", n.kind)
		}
	}
}
