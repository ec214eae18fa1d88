package larkcast_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// twoPeers returns nodes that have met. Streams do not need them to be ready.
func twoPeers(t *testing.T) []*nodetest.Member {
	t.Helper()
	m := nodetest.New(t, 2).Members
	awaitPeers(t, m[0].Start(), m[1].Start())
	return m
}

// awaitPeers waits until each node has a peer. The caller of a handshake has its session before the other end does.
func awaitPeers(t *testing.T, nodes ...*nodetest.Member) {
	t.Helper()
	for _, m := range nodes {
		nodetest.Until(t, "the node has a peer", func() bool {
			peers, _ := m.Peers()
			return len(peers) > 0
		})
	}
}

// offer serves each stream of a service on a goroutine of its own, and then closes it.
func offer(t *testing.T, m *nodetest.Member, service string, serve func(larkcast.PeerConn)) net.Listener {
	t.Helper()
	l, err := m.Listen(service)
	nodetest.Must(t, err)
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				serve(c.(larkcast.PeerConn))
			}()
		}
	}()
	return l
}

func echo(c larkcast.PeerConn) { _, _ = io.Copy(c, c) }

func dialPeer(t *testing.T, from *nodetest.Member, to larkcast.Key, service string) larkcast.PeerConn {
	t.Helper()
	c, err := from.Dial(nodetest.Context(t), to, service)
	nodetest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func wantEcho(t *testing.T, from *nodetest.Member, to larkcast.Key) {
	t.Helper()
	c, sent := dialPeer(t, from, to, "echo"), nodetest.Random(200_000)
	defer c.Close()
	go func() {
		_, _ = c.Write(sent)
		_ = c.CloseWrite()
	}()
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes came back: %v", len(got), err)
	}
}

func wantDialError(t *testing.T, from *nodetest.Member, to larkcast.Key, service string, want error) {
	t.Helper()
	if _, err := from.Dial(nodetest.Context(t), to, service); !errors.Is(err, want) {
		t.Errorf("dialing %q gave %v, want %v", service, err, want)
	}
}

func TestADialSaysWhyItFails(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		a, b := m[0], m[1].Key()
		wantDialError(t, a, b, "echo", larkcast.ErrNoService) // before its first Listen
		l := offer(t, m[1], "echo", echo)
		wantEcho(t, a, b)
		wantDialError(t, a, b, "other", larkcast.ErrNoService)
		wantDialError(t, m[1], a.Key(), "echo", larkcast.ErrNoService) // which has only dialed
		wantDialError(t, a, larkcast.Key{1}, "echo", larkcast.ErrUnreachable)
		wantDialError(t, a, a.Key(), "echo", larkcast.ErrInvalid)
		for _, name := range []string{"", "-", "a/b", "a\n", strings.Repeat("a", 65)} {
			wantDialError(t, a, b, name, larkcast.ErrInvalid)
		}
		if _, err := m[1].Listen("echo"); !errors.Is(err, larkcast.ErrInvalid) {
			t.Errorf("a second listener gave %v", err)
		}

		held := dialPeer(t, a, b, "echo")
		roundTrip := func() error {
			_, _ = held.Write([]byte("x"))
			_, err := held.Read(make([]byte, 1))
			return err
		}
		nodetest.Must(t, roundTrip())
		nodetest.Must(t, l.Close())
		wantDialError(t, a, b, "echo", larkcast.ErrNoService)
		nodetest.Must(t, roundTrip())

		nodetest.Must(t, m[1].Ban(a.Key(), time.Minute))
		if err := roundTrip(); !errors.Is(err, larkcast.ErrUnreachable) {
			t.Errorf("a ban ended the stream with %v", err)
		}
		nodetest.Must(t, a.Close())
		wantDialError(t, a, b, "echo", larkcast.ErrClosed)
	})
}

func TestAnAbortedStreamNeverEndsAsIfWhole(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		for service, cause := range map[string]error{"busy": larkcast.ErrPeerBusy, "broken": larkcast.ErrAborted} {
			offer(t, m[1], service, func(c larkcast.PeerConn) {
				_, _ = io.ReadAll(c)
				_, _ = c.Write([]byte("half"))
				c.Abort(cause)
			})
			c := dialPeer(t, m[0], m[1].Key(), service)
			nodetest.Must(t, c.CloseWrite())
			if _, err := io.ReadAll(c); !errors.Is(err, cause) {
				t.Errorf("the stream ended with %v, want %v", err, cause)
			}
		}
	})
}

func TestStreamsThatWaitForTheirReaderHoldUpNoOther(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		offer(t, m[1], "echo", echo)
		l, err := m[1].Listen("slow")
		nodetest.Must(t, err)
		first := dialPeer(t, m[0], m[1].Key(), "slow")
		for range 15 {
			c := dialPeer(t, m[0], m[1].Key(), "slow")
			nodetest.Must(t, c.SetWriteDeadline(time.Now().Add(30*time.Millisecond)))
			if n, _ := c.Write(make([]byte, 1<<20)); n > 16<<10 {
				t.Errorf("a stream that nobody reads took %d bytes", n)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := m[0].Dial(ctx, m[1].Key(), "slow"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a 17th stream gave %v", err)
		}
		wantEcho(t, m[0], m[1].Key())

		sent := nodetest.Random(1 << 20)
		go func() {
			_, _ = first.Write(sent)
			first.Close()
		}()
		c, err := l.Accept()
		nodetest.Must(t, err)
		nodetest.Must(t, c.SetDeadline(time.Now().Add(20*time.Second)))
		if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("the first stream brought %d bytes: %v", len(got), err)
		}
	})
}

func TestADialReachesAPeerThatHasRestarted(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		for _, crash := range []bool{false, true, false} {
			offer(t, m[1], "echo", echo)
			wantEcho(t, m[0], m[1].Key())
			open := dialPeer(t, m[0], m[1].Key(), "echo")
			m[1].Muted.Store(crash)
			nodetest.Must(t, m[1].Close())
			m[1].Muted.Store(false)
			awaitPeers(t, m[1].Start(), m[0])
			if _, err := io.ReadAll(open); !errors.Is(err, larkcast.ErrUnreachable) {
				t.Errorf("a stream of the last run ended with %v", err)
			}
		}
	})
}

func wantProviders(t *testing.T, m *nodetest.Member, want ...larkcast.Key) {
	t.Helper()
	slices.SortFunc(want, larkcast.Key.Compare)
	nodetest.Until(t, "the providers are found", func() bool {
		keys, err := m.Providers(t.Context(), "echo")
		nodetest.Must(t, err)
		slices.SortFunc(keys, larkcast.Key.Compare)
		return slices.Equal(keys, want)
	})
}

func TestStreamsReachAsFarAsSentries(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		m := nodetest.New(t, 3).Members
		sentry, stranger, hidden := m[0], m[1], m[2]
		key, err := larkcast.Init(hidden.Config.DataDir)
		nodetest.Must(t, err)
		sentry.Config.PrivatePeers = []larkcast.Key{key}
		hidden.Config.Sentries = []string{sentry.Start().Addr().String()}
		hidden.Config.Bootstrap = []string{}
		stranger.Start()
		hidden.Start()
		for _, one := range m {
			offer(t, one, "echo", echo)
		}
		wantProviders(t, sentry, stranger.Key(), key)
		wantProviders(t, stranger, sentry.Key())
		wantProviders(t, hidden, sentry.Key())
		wantEcho(t, hidden, sentry.Key())
		wantEcho(t, sentry, key)
		wantDialError(t, stranger, key, "echo", larkcast.ErrUnreachable)
		wantDialError(t, hidden, stranger.Key(), "echo", larkcast.ErrUnreachable)
	})
}

func TestClosingANodeDeliversItsClosedStreamsOrSaysSo(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		for _, reads := range []bool{true, false} {
			m, read := twoPeers(t), make(chan int, 1)
			offer(t, m[0], "sink", func(c larkcast.PeerConn) {
				if time.Sleep(300 * time.Millisecond); !reads {
					<-t.Context().Done()
				}
				got, _ := io.ReadAll(c)
				read <- len(got)
			})
			c := dialPeer(t, m[1], m[0].Key(), "sink")
			_, err := c.Write(make([]byte, 10_000))
			nodetest.Must(t, errors.Join(err, c.Close()))
			if err := m[1].Close(); errors.Is(err, larkcast.ErrUnacknowledged) == reads || reads && <-read != 10_000 {
				t.Errorf("if it is %v that the peer reads, Close gives %v, or bytes are missing", reads, err)
			}
		}
	})
}

func TestStop_AReaderWhosePeerHasDiedGetsNoError(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has only read")
	nodetest.Virtual(t, func(t *testing.T) {
		m := twoPeers(t)
		offer(t, m[0], "source", func(c larkcast.PeerConn) {
			_, _ = c.Write([]byte("news"))
			<-t.Context().Done()
		})
		c := dialPeer(t, m[1], m[0].Key(), "source")
		_, err := io.ReadFull(c, make([]byte, 4))
		nodetest.Must(t, err)
		m[0].Muted.Store(true)
		nodetest.Must(t, c.Close())
		time.Sleep(time.Minute)
		if err := m[1].Close(); errors.Is(err, larkcast.ErrUnacknowledged) {
			t.Errorf("it has only read, and gets: %v", err)
		}
	})
}
