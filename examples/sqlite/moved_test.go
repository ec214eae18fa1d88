package sqlite_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// The node that gets the request for a body may not be the one that announced the block, as after a restart with an old disk.
func TestItGoesOnAfterABodyThatTheNodeDoesNotHave(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	m := nodetest.Running(t, 1)[0]
	m.MustPublish([]byte("block"))
	refusals := make(chan int, 2)
	refusals <- http.StatusNotFound
	refusals <- http.StatusGone
	close(refusals)
	api := httpapi.New(m.Node, httpapi.Options{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/blocks/") {
			if status, refuse := <-refusals; refuse {
				http.Error(w, `{"error": "not here"}`, status)
				return
			}
		}
		api.ServeHTTP(w, r)
	})}
	l, err := httpapi.ListenUnix(m.Config.DataDir)
	nodetest.Must(t, err)
	go func() { _ = server.Serve(l) }()
	defer server.Close()

	ctx, stop := context.WithCancel(nodetest.Context(t))
	command := exec.CommandContext(ctx, "python3", "consume.py", m.Config.DataDir, filepath.Join(t.TempDir(), "blocks.db"))
	command.Stderr = os.Stderr
	out, err := command.StdoutPipe()
	nodetest.Must(t, err)
	nodetest.Must(t, command.Start())
	var seq int
	_, err = fmt.Fscanln(out, new(string), &seq)
	stop()
	_ = command.Wait() // killed
	if err != nil || seq != 1 {
		t.Fatalf("it stored block %d: %v", seq, err)
	}
}
