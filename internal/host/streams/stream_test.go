package streams

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/host/driver"
)

func TestStreamsThatWereReadFastAndNowWaitHoldUpNoOther(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for range MaxStreams {
			near, far := a.connect(t, b, "bulk")
			go func() { _, _ = far.Write(make([]byte, 4<<20)) }()
			must(t, near.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err := io.CopyN(io.Discard, near, 1<<20)
			must(t, err)
			time.Sleep(time.Second)
		}
		if b.connections() != 1 || a.counted("drop_stream_memory") > 0 {
			t.Error("the streams have not fitted into one connection")
		}
	})
}

func TestAConnectionIsNotIdleWhileThePeerHasYetToRead(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		var unread []*Stream
		for i := range 3 * peerAccepted {
			near, far := a.connect(t, b, fmt.Sprint("note", i))
			_, err := far.Write([]byte("note"))
			must(t, errors.Join(err, near.CloseWrite(), far.Close()))
			if i < peerAccepted-1 {
				unread = append(unread, near)
			} else {
				must(t, near.Close())
			}
		}
		for _, s := range unread {
			if got, err := io.ReadAll(s); string(got) != "note" || err != nil {
				t.Fatalf("read %q, %v", got, err)
			}
		}
	})
}

func TestNoDeadlineMakesCloseWaitForAWrite(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, _ := a.connect(t, b, "deaf")
		// This is a Write that wakes only after CloseWrite, which Close calls, has begun and the deadline was cleared.
		near.writing.Lock()
		go near.CloseWrite() //nolint:errcheck // it never fails
		for _, err := near.stream.Write(nil); err == nil; {
			_, err = near.stream.Write(nil)
		}
		must(t, near.SetDeadline(time.Time{}))
		_, err := near.stream.Write(nil)
		if near.writing.Unlock(); err == nil {
			t.Error("the Write goes on")
		}
	})
}

func TestAClosedListenerReturnsNoStream(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for range 30 {
			_, far := a.connect(t, b, "late")
			l, err := b.listen("late")
			must(t, err)
			go func() { l.streams <- far.(*Stream) }() // as a backlog does that has not seen the end yet
			synctest.Wait()
			must(t, l.Close())
			if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
				t.Fatalf("Accept gave %v", err)
			}
			select {
			case <-l.streams:
			default:
			}
			far.(*Stream).connection.CloseWithError(codeClosed, "") //nolint:errcheck // it never fails
		}
		l, err := b.Listen("last")
		must(t, errors.Join(err, b.Close()))
		if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) || !errors.Is(err, driver.ErrStopped) {
			t.Errorf("after the node's end Accept gave %v", err)
		}
	})
}

// A connection's context ends only when its last packets have left, which a full queue delays.
func TestADialPassesOverAConnectionThatIsEnding(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		old, _ := a.connect(t, b, "echo")
		a.mu.Lock()
		a.evict(old.connection)
		usable := old.connection.usable()
		if a.mu.Unlock(); usable {
			t.Error("an evicted connection is given new streams")
		}
	})
}

func TestADialLeavesAFullConnectionThatThePeerHasForgotten(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for range MaxStreams {
			a.connect(t, b, "echo")
		}
		time.Sleep(time.Second)
		_ = b.config.Do(func() { b.tunnel.Closed(b.mesh.Peer(a.mesh)) })
		time.Sleep(2 * time.Second)
		began := time.Now()
		if a.connect(t, b, "echo"); time.Since(began) > time.Second {
			t.Errorf("the dial took %v", time.Since(began))
		}
	})
}

func TestASilentPeerIsNotCalledBusy(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for range MaxStreams {
			a.connect(t, b, "echo")
		}
		for _, want := range []error{ErrPeerBusy, ErrUnreachable} {
			if _, err := a.Dial(t.Context(), b.mesh.Key, "echo"); !errors.Is(err, want) {
				t.Errorf("the dial gave %v, want %v", err, want)
			}
			_ = b.config.Do(func() { b.mesh.Suspend(DialLimit + 2*time.Second) })
			time.Sleep(time.Second)
		}
	})
}

func TestServicesThatAreApartShareOneConnection(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		a.config.Apart, b.config.Apart = "topic", "topic"
		for i := range MaxApart {
			name := fmt.Sprint("topic", i)
			near, far := a.connect(t, b, name)
			_, err := near.Write([]byte(name))
			must(t, errors.Join(err, near.CloseWrite()))
			if got, err := io.ReadAll(far); string(got) != name {
				t.Fatalf("%s read %q: %v", name, got, err)
			}
		}
		if _, err := a.Dial(t.Context(), b.mesh.Key, "topic.absent"); !errors.Is(err, ErrNoService) {
			t.Error(err)
		}
		if a.Connections() != 1 || b.Connections() != 1 {
			t.Errorf("they have %d and %d connections", a.Connections(), b.Connections())
		}
		near, _ := a.connect(t, b, "topic0")
		_, err := b.Listen("other")
		must(t, err)
		if _, err := near.connection.open(t.Context(), "other"); !errors.Is(err, ErrNoService) {
			t.Errorf("an ordinary service on the shared connection gave %v", err)
		}
	})
}

func TestServicesThatAreApartTakeNoPlacesFromOthers(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		a.config.Apart, b.config.Apart = "topic", "topic"
		var dials sync.WaitGroup
		for kind, count := range map[string]int{"topic": 16, "other": peerAccepted} {
			for i := range count {
				_, err := b.Listen(fmt.Sprint(kind, i))
				must(t, err)
				dials.Go(func() {
					if _, err := a.Dial(t.Context(), b.mesh.Key, fmt.Sprint(kind, i)); err != nil {
						t.Error(kind, i, err)
					}
				})
			}
		}
		dials.Wait()
	})
}

func TestAnExpectedServiceIsBusyWhileItHasNoListener(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		b.config.Expected = []string{"soon"}
		for range 2 {
			for service, want := range map[string]error{"soon": ErrPeerBusy, "never": ErrNoService} {
				if _, err := a.Dial(t.Context(), b.mesh.Key, service); !errors.Is(err, want) {
					t.Errorf("%s gave %v, want %v", service, err, want)
				}
			}
			a.connect(t, b, "soon")
		}
	})
}

func TestAStreamThatThePeerHasForgottenFailsOnceTheSessionIsRenewed(t *testing.T) {
	for _, callerForgets := range []bool{false, true} {
		pair(t, func(t *testing.T, a, b *node) {
			near, kept := a.connect(t, b, "quiet")
			forgets, keeps := a, b
			if !callerForgets {
				forgets, keeps, kept = b, a, near
			}
			time.Sleep(time.Second)
			_ = keeps.config.Do(func() { keeps.mesh.Suspend(2 * time.Second) })
			_ = forgets.config.Do(func() { forgets.mesh.Overlay.Ban(keeps.mesh.Key, time.Second) })
			must(t, kept.SetReadDeadline(time.Now().Add(keepEvery/2)))
			if _, err := kept.Read(make([]byte, 1)); !errors.Is(err, ErrUnreachable) {
				t.Errorf("the stream gives %v, if it is %v that its caller forgets", err, callerForgets)
			}
		})
	}
}

func TestAnExpectedServiceIsNotAnnouncedOnceItsListenerHasClosed(t *testing.T) {
	pair(t, func(t *testing.T, _, b *node) {
		var announced []string
		b.config.Expected, b.config.Offer = []string{"soon"}, func(services []string) { announced = services }
		l, err := b.Listen("soon")
		must(t, err)
		before := len(announced)
		if must(t, l.Close()); before != 1 || len(announced) > 0 {
			t.Errorf("%d services were announced, and now %v", before, announced)
		}
	})
}

// Topics dial like this when their connections keep ending.
func TestARequestGetsThroughThoughTopicsUseUpTheOriginsHandshakes(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		a.config.Apart = "topic"
		_, err := b.Listen("other")
		must(t, err)
		for i := range 4 {
			for err = nil; !errors.Is(err, ErrPeerBusy); {
				_, err = a.Dial(t.Context(), b.mesh.Key, "topic")
				a.mu.Lock()
				if d := a.dialed[target{b.mesh.Key, sharedProtocol}]; d != nil && d.connection != nil {
					a.evict(d.connection)
				}
				a.mu.Unlock()
			}
			a.connect(t, b, fmt.Sprint("request", i))
		}
	})
}

func TestADialHasItsAnswerThoughALaterOneHasOvertakenIt(t *testing.T) {
	for want, end := range map[error]func(*Stream){nil: func(s *Stream) { s.Close() }, ErrPeerBusy: func(s *Stream) { s.Abort(ErrPeerBusy) }} {
		pair(t, func(t *testing.T, a, b *node) {
			first, _ := a.connect(t, b, "banner")
			l, err := b.Listen("banner")
			must(t, err)
			overtaken, err := first.connection.OpenStreamSync(t.Context())
			must(t, err)
			_, err = a.Dial(t.Context(), b.mesh.Key, "banner")
			must(t, err)
			far, err := l.Accept()
			must(t, err)
			_, err = far.Write([]byte("hello"))
			must(t, err)
			end(far.(*Stream))
			time.Sleep(time.Second)

			var got []byte
			near, err := first.connection.offer(t.Context(), overtaken, "")
			if err == nil {
				got, err = io.ReadAll(near)
			}
			if !errors.Is(err, want) || want == nil && string(got) != "hello" {
				t.Errorf("read %q and %v, want %v", got, err, want)
			}
		})
	}
}
