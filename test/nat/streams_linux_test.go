package nat_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// request sends a body to another node's echo.
func (n *node) request(t *testing.T, to *node, body []byte) (status int, answer []byte) {
	api := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return httpapi.DialUnix(ctx, n.dir) },
	}}
	response, err := api.Post("http://localhost/v1/peers/"+to.key.String()+"/services/echo", "", bytes.NewReader(body))
	must(t, err)
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, answer
}

func TestRequestsCrossNATWhereverThereIsASession(t *testing.T) {
	w, socket := newWorld(t), filepath.Join(t.TempDir(), "app.sock")
	l, err := net.Listen("unix", socket)
	must(t, err)
	application := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	})}
	go func() { _ = application.Serve(l) }()
	defer application.Close()
	flags := []string{"--no-port-mapping", "--services=echo", "--serve=unix:" + socket}
	var bootstrap []string
	for range 3 {
		site := w.site()
		w.add("public", site, nil, flags...)
		bootstrap = append(bootstrap, site.address+":7400")
	}
	home := func(kind string, router *host) *node { return w.addHome(kind, router, flags[:3:3]...) }
	public := w.nodes[0]
	cone1, cone2 := home("cone", w.site().translate(cone, 30)), home("cone", w.site().translate(cone, 30))
	hard1, hard2 := home("symmetric", w.site().translate(symmetric, 30)), home("symmetric", w.site().translate(symmetric, 30))
	w.start(bootstrap...)
	w.awaitReady()

	body := nodetest.Random(httpapi.MaxPeerRequest)
	for _, pair := range [][2]*node{{hard1, public}, {public, hard1}, {public, cone1}, {cone1, cone2}} {
		w.await(pair[0].kind+" is answered by "+pair[1].kind, time.Minute, func() bool { // the last needs a punch
			status, answer := pair[0].request(t, pair[1], body)
			return status == http.StatusOK && bytes.Equal(answer, body)
		})
	}
	if status, answer := hard1.request(t, hard2, nil); status != http.StatusBadGateway || !bytes.Contains(answer, []byte("behind NAT")) {
		t.Errorf("with no session the answer is %d: %s", status, answer)
	}
}
