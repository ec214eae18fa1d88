package httpapi_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

func offer(t *testing.T, m *nodetest.Member, service string, serve func(larkcast.PeerConn)) {
	l, err := m.Listen(service)
	must(t, err)
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			serve(c.(larkcast.PeerConn))
			c.Close()
		}
	}()
}

func TestARequestToAPeerGetsItsWholeAnswerOrAnError(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 2).Members
		c, peer := newCaller(t, m[0].Start()), m[1].Start()
		offer(t, peer, "echo", func(c larkcast.PeerConn) { _, _ = io.Copy(c, c) })
		offer(t, peer, "curt", func(c larkcast.PeerConn) { _, _ = c.Write([]byte("no")) })
		offer(t, peer, "busy", func(c larkcast.PeerConn) { c.Abort(larkcast.ErrPeerBusy) })
		offer(t, peer, "broken", func(c larkcast.PeerConn) {
			_, _ = c.Write(make([]byte, 100_000))
			c.Abort(nil)
		})
		offer(t, peer, "endless", func(c larkcast.PeerConn) { _, _ = c.Write(make([]byte, httpapi.MaxPeerAnswer+1)) })
		offer(t, peer, "widest", func(c larkcast.PeerConn) { _, _ = c.Write(make([]byte, larkcast.MaxBlockSize)) })
		_, err := peer.Listen("mute")
		must(t, err)
		nodetest.Until(t, "the provider is found", func() bool {
			return bytes.Contains(c.call("GET /v1/services/echo/providers", "", 200), []byte(peer.Key().String()))
		})
		equal(t, c.json("GET /v1/services/other/providers", "", 200), object{"providers": []string{}})

		post := "POST /v1/peers/" + peer.Key().String() + "/services/"
		equal(t, len(c.call(post+"widest", "", 200)), larkcast.MaxBlockSize)
		longest := string(nodetest.Random(httpapi.MaxPeerRequest))
		for _, body := range []string{"", longest} {
			if got := c.call(post+"echo", body, 200); string(got) != body {
				t.Errorf("%d bytes came back for %d", len(got), len(body))
			}
		}
		equal(t, string(c.call(post+"curt", longest, 200)), "no")
		c.refused(post+"echo", longest+"x", 413, "too_large")
		c.refused(post+"endless", "", 413, "too_large")
		c.refused(post+"busy", "", 429, "peer_busy")
		c.refused(post+"broken", "", 502, "aborted")
		c.refused(post+"mute?wait=100ms", longest, 504, "peer_timeout")
		c.refused(post+"other", "", 404, "no_service")
		c.refused("POST /v1/peers/"+strings.Repeat("ab", 32)+"/services/echo", "", 502, "unreachable")
		for _, bad := range []string{post + "echo?wait=0", post + "a%20b", "POST /v1/peers/ab/services/echo", "GET /v1/services/-/providers"} {
			c.refused(bad, "", 400, "invalid")
		}
	})
}

func TestAnEarlyAnswerComesAtOnceAndItsRequestStillArrivesWhole(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 2).Members
		c, peer := newCaller(t, m[0].Start()), m[1].Start()
		answered, read := make(chan struct{}), make(chan []byte)
		offer(t, peer, "early", func(c larkcast.PeerConn) {
			_, _ = c.Write([]byte("thanks"))
			_ = c.CloseWrite()
			<-answered
			request, _ := io.ReadAll(c)
			read <- request
		})
		nodetest.Until(t, "the provider is found", func() bool {
			return bytes.Contains(c.call("GET /v1/services/early/providers", "", 200), []byte(peer.Key().String()))
		})
		request := nodetest.Random(httpapi.MaxPeerRequest)
		equal(t, string(c.call("POST /v1/peers/"+peer.Key().String()+"/services/early", string(request), 200)), "thanks")
		close(answered)
		if got := <-read; !bytes.Equal(got, request) {
			t.Errorf("the service read %d bytes of %d", len(got), len(request))
		}
	})
}
