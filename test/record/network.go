package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	nodeCount     = 12
	keyCount      = 4
	confirmations = 2
	validator     = 11
	validatorsKey = 2
)

// The parts that nodes play.
var (
	bootstraps = []int{0, 1, 2}
	keepers    = []int{0, 1}          // never lose their disks
	trusted    = []int{0, 1, 2, 3, 4} // with -trusted; one of them publishes
	signers    = []int{5, 6}          // call one outside signer, each behind a guard of its own
	twins      = []int{7, 8}          // have one node.key
	withoutUDP = []int{validator, 6}  // with -firewalls
	sentries   = []int{9, 10}
	voters     = []int{3, validator, 5, 4}                         // the loudest first
	publishers = [keyCount][]int{signers, twins, {validator}, {3}} // of each key, the busiest first
)

func address(node int) string { return fmt.Sprintf("10.43.%d.2", node) }

func endpoint(node int) string { return fmt.Sprint(address(node), ":", *portFlag+node) }

// system runs a command that has to succeed, and returns its output.
func system(input string, words ...string) string {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		must(fmt.Errorf("%v: %w", words, err))
	}
	return strings.TrimSpace(string(out))
}

// build gives each node an address on the namespace's loopback, a key and its flags, and writes the network file.
func (w *world) build() {
	system("", "ip", "link", "set", "lo", "up")
	for i := range nodeCount {
		system("", "ip", "addr", "add", address(i)+"/32", "dev", "lo")
		n := newNode(w, i)
		n.old.Store(*oldFlag != "")
		if i == twins[1] {
			must(os.Mkdir(n.dir, 0o700))
			system("", "cp", "-a", filepath.Join(w.nodes[twins[0]].dir, "node.key"), n.dir)
		}
		n.key = system("", n.binary(), "init", "--data", n.dir)
		n.flags = []string{"--data", n.dir, "--network", w.networkFile(), "--listen", endpoint(i), "--no-port-mapping", "--pool-mb", fmt.Sprint(poolSizes[i])}
		if *appsFlag {
			n.flags = append(n.flags, n.serveApplication()...)
		}
		w.nodes[i] = n
	}
	countStrays()
	w.raiseFirewalls()
	for key, nodes := range publishers {
		w.keys[key] = w.nodes[nodes[0]].key
	}
	socket := filepath.Join(w.dir, "signer.sock")
	w.keys[0] = w.serveSigner(socket)
	for _, i := range signers {
		n := w.nodes[i]
		system("", n.binary(), "create-guard", n.dir+".guards", w.keys[0])
		n.flags = append(n.flags, "--signer", "unix:"+socket, "--signer-keys", w.keys[0], "--guards", n.dir+".guards", "--sign-hints")
	}
	for _, i := range sentries {
		w.nodes[i].flags = append(w.nodes[i].flags, "--private-peers", w.nodes[validator].key)
		w.nodes[validator].flags = append(w.nodes[validator].flags, "--sentries", endpoint(i))
	}
	w.writeNetwork(*oldFlag != "")
}

func (w *world) networkFile() string { return filepath.Join(w.dir, "network.toml") }

// writeNetwork replaces the network file. A pinned one has header version 2, as an upgrade needs.
func (w *world) writeNetwork(pinned bool) {
	text := fmt.Sprintf("name = \"record\"\nconfirmations = %d\nproducers = %s\nvoters = %s\n", confirmations,
		encode(w.keys), encode(append(each(voters, func(i int) string { return w.nodes[i].key }), w.keys[0])))
	text += fmt.Sprintf("max_vote_bytes = %d\n", maxVoteBytes)
	if pinned {
		text += "header_version = 2\n"
	}
	if *wideFlag {
		text += fmt.Sprintf("max_block_bytes = %d\n", maxBlockBytes)
	}
	if *trustedFlag {
		text += fmt.Sprintf("trusted = %s\n", encode(each(trusted, func(i int) string { return w.nodes[i].key + "@" + endpoint(i) })))
	} else {
		text += fmt.Sprintf("bootstrap = %s\n", encode(each(bootstraps, endpoint)))
	}
	must(os.WriteFile(w.networkFile()+".new", []byte(text), 0o600))
	must(os.Rename(w.networkFile()+".new", w.networkFile()))
}

// raiseFirewalls takes UDP from two nodes for good, with -firewalls.
func (w *world) raiseFirewalls() {
	if *firewallsFlag {
		system(dropping("table ip firewalls", datagramsOf(withoutUDP)), "nft", "-f", "-")
		w.edit(func(r *record) { r.WithoutUDP = withoutUDP })
	}
}

// countStrays counts the packets that show the validator's address to a node other than its sentries, or that such a node sends there.
func countStrays() {
	known := strings.Join(each(append([]int{validator}, sentries...), address), ",")
	system(fmt.Sprintf(`table ip hidden { counter strays {}; chain output { type filter hook output priority 0;
		ip saddr %s ip daddr != { %s } counter name strays; ip daddr %[1]s ip saddr != { %[2]s } counter name strays; }; }`,
		address(validator), known), "nft", "-f", "-")
}

func strays() (packets int) {
	_, text, _ := strings.Cut(system("", "nft", "list", "counter", "ip", "hidden", "strays"), "packets")
	_, err := fmt.Sscan(text, &packets)
	must(err)
	return packets
}

func each(nodes []int, text func(int) string) (texts []string) {
	for _, n := range nodes {
		texts = append(texts, text(n))
	}
	return texts
}

// owners returns the nodes that have a key.
func (w *world) owners(key string) (nodes []int) {
	for _, n := range w.nodes {
		if n.key == key {
			nodes = append(nodes, n.index)
		}
	}
	return nodes
}

// impairments match packets of one node: its large ones, so that a header spreads without its body, one direction, or a share.
var impairments = []string{
	"ip saddr %s meta length > 600",
	"ip saddr %s meta length > 600",
	"ip saddr %s",
	"ip daddr %s",
	"ip daddr %s numgen random mod 100 < 30",
}

// across matches what passes between the side and the other nodes.
func across(side []int) []string {
	set := strings.Join(each(side, address), ",")
	return []string{fmt.Sprintf("ip saddr { %s } ip daddr != { %[1]s }", set), fmt.Sprintf("ip daddr { %s } ip saddr != { %[1]s }", set)}
}

// datagramsOf matches the UDP of some nodes.
func datagramsOf(nodes []int) []string {
	set := strings.Join(each(nodes, address), ",")
	return []string{fmt.Sprintf("meta l4proto udp ip saddr { %s }", set), fmt.Sprintf("meta l4proto udp ip daddr { %s }", set)}
}

// dropping returns a table that loses the packets that match.
func dropping(table string, matches []string) string {
	return table + " { chain input { type filter hook input priority 0; " + strings.Join(matches, " drop; ") + " drop; }; }"
}

// drop loses the packets that match, in silence, for as long as during takes.
func (w *world) drop(kind faultKind, nodes []int, matches []string, during func()) {
	table := fmt.Sprint("table ip ", kind, nodes[0])
	rules := dropping(table, matches)
	w.inflict(kind, nodes, func() { system(rules, "nft", "-f", "-") }, during, func() { system("delete "+table, "nft", "-f", "-") })
}
