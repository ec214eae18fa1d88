package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// quote returns what a pattern's group matches in a page of the repository, which is the working directory.
func quote(page, pattern string) string {
	text, err := os.ReadFile(page)
	must(err)
	found := regexp.MustCompile(pattern).FindSubmatch(text)
	if found == nil {
		must(fmt.Errorf("%s has nothing like %s", page, pattern))
	}
	return string(found[1])
}

// example returns the first shell block that follows some words in a page.
func example(page, after string) string {
	return quote(page, "(?s)"+regexp.QuoteMeta(after)+".*?```sh\n(.*?)```")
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
	cmd.Dir, cmd.Env, cmd.WaitDelay = home, []string{"HOME=" + home, "PATH=" + bin + ":" + os.Getenv("PATH")}, 5*time.Second
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// mark gives the node a birth mark, by the command that a page gives.
func (n *node) mark(page string) {
	out, err := n.shell(strings.ReplaceAll(quote(page, "`(larkcast init [^`]*/new)`"), "DIR", n.dir))
	n.c.expect(0, "the command that marks a node", fmt.Sprint(err, out), "<nil>")
}

// manualAct runs the manual's examples as they are written, but for `go install`: the audited command is in its place.
func (c *cluster) manualAct() {
	c.build(*binaryFlag)
	run := func(n *node, what, script string, wants ...string) {
		out, err := n.shell(script)
		c.expect(0, what+" ends well", err, nil)
		for _, want := range wants {
			if !strings.Contains(out, want) {
				c.expect(0, what+" prints", out, want)
			}
		}
	}
	const strict, operations = "set -eo pipefail\n", "docs/operations.md"
	line := fmt.Sprintf(`"hash":%q,"size":6`, digest([]byte("hello\n")))
	_, readme, _ := strings.Cut(example("README.md", "To run a node of your own"), "\n")
	run(c.nodes[1], "the README's example", strict+readme, line)
	run(c.nodes[2], "starting a network", strict+example(operations, "## Start a network"), line, "}\nhello\n")
	// Its stream ends by curl's time limit, which is an error to the shell.
	run(c.nodes[3], "the API's example", example("docs/api.md", "## Try it"), "hello", `{"accepted":1}`, "event: start", "event: block")

	// Both terminals of "Join a network" run until they are ended.
	p := c.nodes[0]
	c.draw(1)
	c.raise(0)
	id := p.spread("on one node", 1, 1000)
	script := fmt.Sprintf("cp %q network.toml\ntimeout 8 bash -ec '%s' &\nsleep 4\ntimeout 3 bash -ec '%s'\n[ $? = 124 ] && wait",
		p.networkFile(), example(operations, "## Join a network"), example(operations, "In another terminal"))
	run(c.nodes[5], "joining a network", script, id.Hash)
	p.kill()
}
