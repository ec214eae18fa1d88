package main

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestVotesPrintsVotesAndWhatItsMaxAgeLeavesOut(t *testing.T) {
	t.Parallel()
	m := nodetest.Running(t, 2)[0]
	m.Serve()
	for maxAge, want := range map[string]string{
		"1h":  `^{"event":"vote","voter":"\w{64}","data":"YXll","id":"\w{64}","time":"[^"]+Z"(,"late":true)?}\n$`,
		"1ns": `^{"event":"missed","count":\d+,"exact":true,"from":"[^"]+Z","to":"[^"]+Z","cause":"max_age"}\n$`,
	} {
		must(t, m.Vote([]byte("nay")))
		must(t, m.Vote([]byte("aye")))
		command := exec.CommandContext(nodetest.Context(t), "larkcast", "votes", "--data", m.Config.DataDir, "--window", "--groups", "0,97", "--max-age", maxAge)
		out, err := command.StdoutPipe()
		must(t, err)
		must(t, command.Start())
		if line, err := bufio.NewReader(out).ReadString('\n'); !regexp.MustCompile(want).MatchString(line) {
			t.Errorf("with a max age of %s it printed %q: %v", maxAge, line, err)
		}
		must(t, command.Process.Signal(os.Interrupt))
		must(t, command.Wait())
	}
}
