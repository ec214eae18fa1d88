package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// example returns the first shell block of a page that has some words, less its line with `go install`.
// The repository is the working directory.
func example(page, words string) string {
	text, err := os.ReadFile(page)
	must(err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		if strings.Contains(block[1], words) {
			return regexp.MustCompile("(?m)^go install .*\n").ReplaceAllString(block[1], "")
		}
	}
	must(fmt.Errorf("%s has no example with %s", page, words))
	return ""
}

// shell runs a script in the node's namespace and in a new home folder, with the node's command on the PATH.
func (n *node) shell(script string) (string, error) {
	home, err := os.MkdirTemp(n.c.dir, "home")
	must(err)
	bin := filepath.Join(home, "bin")
	must(os.Mkdir(bin, 0o700))
	binary, err := filepath.Abs(*n.binary.Load())
	must(err)
	must(os.Symlink(binary, filepath.Join(bin, "larkcast")))
	ctx, cancel := context.WithTimeout(n.c.ctx, 2*recovery)
	defer cancel()
	cmd := exec.CommandContext(ctx, "ip", "netns", "exec", fmt.Sprint("n", n.index), "bash", "-c", "umask 022\n"+script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = home, []string{"HOME=" + home, "PATH=" + bin + ":" + os.Getenv("PATH"), "LARKCAST_PORT_MAPPING=false"}, 5*time.Second
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// examples runs the manual's examples as they are written, but for `go install`: the audited command is in its place.
func (c *cluster) examples() {
	run := func(n *node, what, script string, wants ...string) {
		out, err := n.shell(script)
		c.expect(0, what+" ends well", err, nil)
		for _, want := range wants {
			if !strings.Contains(out, want) {
				c.expect(0, what+" prints", out, want)
			}
		}
	}
	const strict, operations, size = "set -eo pipefail\n", "docs/operations.md", `"size":6`
	line := fmt.Sprintf(`"hash":%q,`, digest([]byte("hello\n")))
	run(c.nodes[1], "the README's example", strict+example("README.md", "larkcast node"), line, size)
	run(c.nodes[2], "starting a network", strict+example(operations, "--data second"), line, size, "}\nhello\n")
	// Its stream ends by curl's time limit, which is an error to the shell.
	try := example("docs/api.md", "larkcast node")
	run(c.nodes[3], "the API's example", try, "hello", `{"accepted":1}`, "event: start", "event: block")

	// The other examples go on with that node. Those that follow it run until they are ended, and each runs twice.
	demo, _, _ := strings.Cut(try, "api /v1/events/blocks")
	repository, err := os.Getwd()
	must(err)
	twice := func(script string) string { return strings.Repeat("timeout 3 bash -ec '"+script+"'\n", 2) }
	run(c.nodes[3], "resuming by positions", demo+twice(example("docs/delivery.md", "--positions"))+
		`echo "$(grep -c '"event":"block"' seen.jsonl) block"; kill $!`, "1 block")
	run(c.nodes[3], "the Python example", demo+fmt.Sprintf("ln -s %q .\n", repository+"/examples")+
		twice("python3 examples/sqlite/consume.py demo blocks.db")+
		`python3 -c 'import sqlite3; print(sqlite3.connect("blocks.db").execute("select seq, body from blocks").fetchall())'; kill $!`, "[(1, b'hello')]")
	keys := []string{"fa30…", c.nodes[1].key, "18c1…", c.nodes[2].key, "68e5…", c.nodes[3].key}
	run(c.nodes[3], "setting members", demo+strings.NewReplacer(keys...).Replace(example("docs/api.md", "/v1/members"))+
		"api /v1/members; kill $!", keys[1], keys[3], keys[5])

	// Both terminals of "Join a network" run until they are ended.
	p := c.nodes[0]
	c.draw(1)
	c.raise(0)
	id := p.spread("on one node", 1, 1000)
	script := fmt.Sprintf("cp %q network.toml\ntimeout 8 bash -ec '%s' &\nsleep 4\ntimeout 3 bash -ec '%s'\n[ $? = 124 ] && wait",
		p.networkFile(), example(operations, "node --data ~/.larkcast"), example(operations, "follow --data ~/.larkcast"))
	run(c.nodes[5], "joining a network", script, id.Hash)
	p.kill()
}

// programs runs the manual's `go run` commands, in the repository and on a node's loopback.
func (c *cluster) programs() {
	for page, words := range map[string]string{"README.md": "go run ./cmd/larklab run", "docs/chain-guide.md": "go run ./examples/bft"} {
		example(page, words)
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Minute)
		out, err := exec.CommandContext(ctx, "ip", "netns", "exec", "n6", "bash", "-c", words).CombinedOutput()
		cancel()
		if c.expect(0, words+" ends well", err, nil); err != nil {
			log.Printf("%s", out)
		}
	}
}
