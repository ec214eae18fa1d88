package main

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/client"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func TestThePythonOfTheManualPostsJudgesAndReadsATopic(t *testing.T) {
	t.Parallel()
	page, m := newPage(t, "topics.md"), nodetest.New(t, 2).Members
	subscriber, poster := m[0].Config, m[1].Config
	poster.DataDir = t.TempDir() // so its key is not listed
	must(t, page.command("larkcast", "init", "--data", poster.DataDir).Run())
	page.node(subscriber, page.flagsFrom("--topics")...)
	page.node(poster, "--bootstrap", subscriber.Listen)
	until := func(c larkcast.Config, what string, holds func(larkcast.Status) bool) {
		api := client.Unix(c.DataDir)
		defer api.Close()
		nodetest.Until(t, what, func() bool {
			status, err := api.Status(t.Context())
			return err == nil && holds(status)
		})
	}
	until(subscriber, "the subscription", func(s larkcast.Status) bool { return len(s.Topics) == 1 })
	until(poster, "an unlisted node", func(s larkcast.Status) bool { return !s.Producer && !s.Voter })

	reader := page.command("python3", "read.py", subscriber.DataDir)
	out, err := reader.StdoutPipe()
	must(t, err)
	background(t, reader)
	lines := bufio.NewScanner(out)
	next := func() string {
		lines.Scan()
		return lines.Text()
	}
	next()
	must(t, page.command("python3", "post.py", poster.DataDir, "junk", "pay 1", "pay 2").Run())
	until(subscriber, "the note of a dead judge", func(s larkcast.Status) bool {
		return slices.ContainsFunc(s.Notes, func(n larkcast.Note) bool { return n.Code == "judge_failing" })
	})
	background(t, page.command("python3", "judge.py", "app.sock"))
	got := []string{next(), next()}
	if slices.Sort(got); !slices.Equal(got, []string{"b'pay 1'", "b'pay 2'"}) {
		t.Errorf("the reader printed %q", got)
	}
	until(subscriber, "the rejection", func(s larkcast.Status) bool { return s.Drops["topic_rejected"] == 1 })
}

func TestANodeThatStopsWithAnUnsentPostWarnsAndExitsWithZero(t *testing.T) {
	t.Parallel()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	process, _, dir := startProcess(t, ":", log, "--no-port-mapping")
	api := http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return httpapi.DialUnix(ctx, dir) },
	}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node/v1/topics/unheard", strings.NewReader("a post"))
	must(t, err)
	answer, err := api.Do(request)
	must(t, err)
	must(t, answer.Body.Close())

	must(t, process.Process.Signal(syscall.SIGTERM))
	exit := process.Wait()
	logged, err := os.ReadFile(log.Name())
	must(t, err)
	if exit != nil || !strings.Contains(string(logged), `WARN msg="stopping with posts that may have reached nobody" posts=1`) {
		t.Errorf("the post got %s, and the node ended with %v:\n%s", answer.Status, exit, logged)
	}
}
