package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// Nodes with a part to play. All others only relay.
const (
	beta     = 3
	cramped  = 4 // a steady producer whose disk is a file system of its own
	scripted = 5 // publishes only what a scene asks for
	forker   = 6 // signs a conflict, and is then retired
	newcomer = 7 // is listed only later
)

var (
	seeds  = []int{0, 1}
	steady = []int{2, 3, cramped}
	voters = []int{2, 8, 9}
)

// cluster is the nodes, and the router between them. It lives in this process's own namespaces.
type cluster struct {
	recorder
	ctx       context.Context
	dir       string
	release   string // the earlier release that the act begins with, if any
	ancient   bool   // that is the first one
	sameWire  bool   // today's nodes take it as a peer, so nodes can be upgraded one at a time
	seed      uint64
	rng       *rand.Rand // for the scenes' goroutine only
	nodes     []*node
	byKey     map[string]int
	next      map[int]uint64 // the last number that scenes used, for each producer
	cuts      int            // made so far; each has its own priority, so that they can overlap
	residents []*app
	apps      []*app // those that have to reach the end
}

// must ends the audit, as one that could not run.
func must(err error) {
	if err != nil {
		log.Print("the audit could not run: ", err)
		os.Exit(2)
	}
}

// system runs a command whose failure is the audit's own.
func system(input string, words ...string) {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		must(fmt.Errorf("%v: %w: %s", words, err, out))
	}
}

func address(node int) string { return fmt.Sprintf("10.42.%d.2", node) }

// build gives each node a key and a namespace, joined to this one by a link of 1,280 bytes without offload,
// so that the link's counters see every packet as a real wire would.
func (c *cluster) build(binary string, count int, heavy bool) {
	system("", "mount", "-t", "tmpfs", "audit", "/run")
	must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o600))
	for i := range count {
		system(fmt.Sprintf(`netns add n%[1]d
link add name v%[1]d mtu 1280 type veth peer name eth0 mtu 1280 gso_max_segs 1 netns n%[1]d
addr add 10.42.%[1]d.1/24 dev v%[1]d
link set v%[1]d up
`, i), "ip", "-batch", "-")
		system(fmt.Sprintf(`addr add 10.42.%[1]d.2/24 dev eth0
link set lo up
link set eth0 up
route add default via 10.42.%[1]d.1
`, i), "ip", "-n", fmt.Sprint("n", i), "-batch", "-")
		n := newNode(c, i)
		must(os.MkdirAll(n.dir, 0o700))
		if i == cramped && heavy {
			system("", "mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "audit", n.dir)
		}
		n.install(binary)
		n.makeKey()
		c.nodes, c.byKey[n.key] = append(c.nodes, n), i
	}
}

// lists is the text of a network file.
func (c *cluster) lists(producers, voters []int) string {
	return fmt.Sprintf("name = \"audit\"\nbeta = %d\nproducers = %s\nvoters = %s\nbootstrap = [\"%s:7400\", \"%s:7400\"]\n",
		beta, encode(c.keys(producers)), encode(c.keys(voters)), address(seeds[0]), address(seeds[1]))
}

// networkOf is the text of any network file.
func (c *cluster) networkOf(name string, confirmations int, producers, voters, bootstrap []int) string {
	addresses := []string{}
	for _, i := range bootstrap {
		addresses = append(addresses, c.nodes[i].endpoint())
	}
	return fmt.Sprintf("name = %q\nproducers = %s\nvoters = %s\nbootstrap = %s\nconfirmations = %d\n",
		name, encode(c.keys(producers)), encode(c.keys(voters)), encode(addresses), confirmations)
}

// share gives nodes one more signing key, with a guard if a file is named. An idle node stands for the key.
func (c *cluster) share(key *node, guard string, holders ...int) {
	public, private, err := ed25519.GenerateKey(nil)
	must(err)
	file := key.dir + ".seed"
	must(os.WriteFile(file, private.Seed(), 0o600))
	key.key = hex.EncodeToString(public)
	c.byKey[key.key] = key.index
	for _, i := range holders {
		c.nodes[i].signer = []string{"--key", file, "--guard", guard}
	}
}

// keys returns the nodes' keys, sorted.
func (c *cluster) keys(nodes []int) []string {
	keys := []string{}
	for _, i := range nodes {
		keys = append(keys, c.nodes[i].key)
	}
	slices.Sort(keys)
	return keys
}

// writeNetwork replaces the network file of the listed nodes, or of all.
func (c *cluster) writeNetwork(text string, only ...int) {
	c.each(func(n *node) {
		must(os.WriteFile(n.networkFile()+".new", []byte(text), 0o600))
		must(os.Rename(n.networkFile()+".new", n.networkFile()))
	}, only...)
}

// direction says which packets a cut loses.
type direction int

const (
	outbound direction = 1 << iota
	inbound
	bothWays = outbound | inbound
)

// cut makes the router drop, in silence, what passes between the side and all other nodes.
func (c *cluster) cut(way direction, side ...int) (heal func()) {
	log.Printf("  cut off %v (direction %d)", side, way)
	c.cuts++
	var rules string
	for _, in := range side {
		for out := range c.nodes {
			if !slices.Contains(side, out) && way&outbound != 0 {
				rules += fmt.Sprintf("rule add pref %d iif v%d to %s blackhole\n", c.cuts, in, address(out))
			}
			if !slices.Contains(side, out) && way&inbound != 0 {
				rules += fmt.Sprintf("rule add pref %d iif v%d to %s blackhole\n", c.cuts, out, address(in))
			}
		}
	}
	end := c.outage(true, side...)
	system(rules, "ip", "-batch", "-")
	return func() {
		system(strings.ReplaceAll(rules, "rule add", "rule del"), "ip", "-batch", "-")
		end()
		log.Printf("  healed %v", side)
	}
}

// wireBytes returns the bytes of IP packets that each node has sent.
func (c *cluster) wireBytes() []int64 {
	const ethernetHeader = 14
	table, err := os.ReadFile("/proc/net/dev")
	must(err)
	counts := make([]int64, len(c.nodes))
	for line := range bytes.Lines(table) {
		var i, size, packets int64
		if _, err := fmt.Sscanf(strings.TrimSpace(string(line)), "v%d: %d %d", &i, &size, &packets); err == nil {
			counts[i] = size - ethernetHeader*packets
		}
	}
	return counts
}

// relays draws nodes that play no part.
func (c *cluster) relays(count int) []int {
	const first = 10
	drawn := c.rng.Perm(len(c.nodes) - first)[:count]
	for i := range drawn {
		drawn[i] += first
	}
	return drawn
}

// each acts on the listed nodes at once, or on all if none is listed.
func (c *cluster) each(act func(*node), only ...int) {
	var wg sync.WaitGroup
	for i, n := range c.nodes {
		if len(only) == 0 || slices.Contains(only, i) {
			wg.Go(func() { act(n) })
		}
	}
	wg.Wait()
}

// expect records a probe.
func (c *cluster) expect(promise int, what string, got, want any) {
	p := probe{promise, what, fmt.Sprint(want), fmt.Sprint(got), c.now()}
	if p.Got != p.Want {
		log.Printf("  WRONG %s: got %q, want %q", what, p.Got, p.Want)
	}
	c.edit(func(r *record) { r.Probes = append(r.Probes, p) })
}

// eventually records a probe whose answer has to be right within the time for recovery.
func (c *cluster) eventually(promise int, what string, ask func() any, want any) {
	got := ask()
	for end := c.now() + recovery; fmt.Sprint(got) != fmt.Sprint(want) && c.now() < end; got = ask() {
		pause(c.ctx, 50)
	}
	c.expect(promise, what, got, want)
}
