package streams

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larkcast/larkcast/internal/core/mesh/meshtest"
)

// trickle writes small frames until that fails.
func trickle(to net.Conn) (err error) {
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		_, err = to.Write(make([]byte, pooledFrame+2))
	}
	return err
}

// widened returns a stream whose reader has the largest window.
func widened(t *testing.T, a, b *node) (near *Stream, far net.Conn) {
	near, far = a.connect(t, b, "feed")
	go func() { _, _ = far.Write(make([]byte, 4<<20)) }()
	_, err := io.CopyN(io.Discard, near, 4<<20)
	must(t, err)
	return near, far
}

func TestSmallWritesToStreamsThatWaitCloseNoConnection(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		var waiting []*Stream
		for range MaxStreams {
			near, far := widened(t, a, b)
			go func() { _ = trickle(far) }()
			waiting = append(waiting, near)
		}
		time.Sleep(time.Minute)
		for _, near := range waiting {
			_, err := io.CopyN(io.Discard, near, maxWindow/4)
			must(t, errors.Join(err, near.Close()))
		}
		time.Sleep(time.Second)
	})
}

func TestAWriteThatWaitsForMemoryEndsLikeAnyOther(t *testing.T) {
	for want, end := range map[error]func(a *node, near, far net.Conn) error{
		os.ErrDeadlineExceeded: func(_ *node, _, far net.Conn) error { return far.SetDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(_ *node, _, far net.Conn) error { return far.Close() },
		ErrAborted:             func(_ *node, near, _ net.Conn) error { return near.Close() },
		ErrUnreachable:         func(a *node, _, _ net.Conn) error { return a.Close() },
	} {
		pair(t, func(t *testing.T, a, b *node) {
			near, far := widened(t, a, b)
			failed := make(chan error)
			go func() { failed <- trickle(far) }()
			time.Sleep(time.Minute)
			if far.(*Stream).connection.meter.hasRoom(near.stream.StreamID()) {
				t.Error("the writer does not wait")
			}
			began := time.Now()
			must(t, end(a, near, far))
			if err := <-failed; !errors.Is(err, want) || time.Since(began) > 5*meshtest.OneWay {
				t.Errorf("after %v the Write gave %v, want %v", time.Since(began), err, want)
			}
		})
	}
}

func TestANodeThatStopsWaitsForItsReadersOrCountsThem(t *testing.T) {
	for _, delay := range []time.Duration{0, flushWait / 2, 2 * flushWait} {
		pair(t, func(t *testing.T, a, b *node) {
			held, _ := a.connect(t, b, "sink") // an open stream is not waited for
			near, far := a.connect(t, b, "sink")
			for _, s := range []*Stream{held, near} {
				_, err := s.Write(make([]byte, 10_000))
				must(t, err)
			}
			must(t, near.Close())
			read := make(chan error)
			time.AfterFunc(delay, func() {
				_, err := io.ReadAll(far)
				read <- err
			})
			began := time.Now()
			unread := a.Flush()
			took := time.Since(began)
			must(t, a.Close())
			if err := <-read; (err != nil) != (delay > flushWait) || (err != nil) != (unread == 1) || took > min(delay, flushWait)+time.Second {
				t.Errorf("a reader that began after %v got %v, and Flush gave %d after %v", delay, err, unread, took)
			}
		})
	}
}

func TestAClosedStreamSaysSoWhateverItSaidBefore(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		for _, end := range []func(*Stream){func(s *Stream) { s.Close() }, func(s *Stream) { s.Abort(nil) }} {
			near, far := a.connect(t, b, "note")
			end(far.(*Stream))
			_, _ = io.ReadAll(near)
			must(t, near.Close())
			_, read := near.Read(make([]byte, 1))
			_, wrote := near.Write(make([]byte, 1))
			for i, err := range []error{read, wrote, near.SetDeadline(time.Now()), near.SetReadDeadline(time.Now()), near.SetWriteDeadline(time.Now())} {
				if !errors.Is(err, net.ErrClosed) {
					t.Errorf("call %d gave %v", i, err)
				}
			}
		}
	})
}

func TestAPeerThatNeverTellsIsFollowedInBoundedMemory(t *testing.T) {
	m := meterOf(new(Host).metered(t.Context()))
	for id := range quic.StreamID(4 * maxFollowed) {
		m.opened(id, nil)
		m.finished(id, 100)
	}
	if len(m.written) > maxFollowed {
		t.Errorf("%d streams are followed", len(m.written))
	}
}

func FuzzProgress(f *testing.F) {
	f.Add([]byte{1, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Add([]byte{1, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Add([]byte{1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		m := meterOf(new(Host).metered(t.Context()))
		m.opened(0, nil)
		w := m.written[0]
		w.framed = 100
		if m.onProgress(data); w.read < 0 || w.read > w.framed {
			t.Errorf("%d bytes count as read", w.read)
		}
	})
}

func TestAStreamWhoseReaderHasStoppedCountsAsUnread(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		pair(t, func(t *testing.T, a, b *node) {
			near, _ := a.connect(t, b, "sink")
			_, err := near.Write(make([]byte, 10_000))
			must(t, errors.Join(err, near.Close()))
			time.AfterFunc(flushWait/4, func() { b.Close() })
			if time.Sleep(pause); a.Flush() != 1 {
				t.Errorf("after %v it counts as read", pause)
			}
		})
	}
}

func TestANodeThatStopsWaitsForNoWordThatWillNotCome(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, far := a.connect(t, b, "sink")
		_, err := near.Write(make([]byte, 10_000))
		must(t, errors.Join(err, near.Close()))
		time.Sleep(3 * time.Second)
		_, err = io.CopyN(io.Discard, far, 10_000) // but not the end
		must(t, err)
		began := time.Now()
		if unread := a.Flush(); unread > 0 || time.Since(began) > 5*meshtest.OneWay {
			t.Errorf("Flush gave %d after %v", unread, time.Since(began))
		}
	})
}

func TestAReaderThatHasAllGetsItsEndThoughTheWriterHasStopped(t *testing.T) {
	for name, c := range map[string]struct {
		end   func(*Stream)
		read  int64
		whole bool
	}{
		"closed":      {func(s *Stream) { s.Close() }, 10_000, true},
		"partly read": {func(s *Stream) { s.Close() }, 5_000, false},
		"open":        {func(*Stream) {}, 10_000, false},
		"aborted":     {func(s *Stream) { _ = s.CloseWrite(); time.Sleep(time.Millisecond); s.Abort(nil) }, 10_000, false},
	} {
		pair(t, func(t *testing.T, a, b *node) {
			near, far := a.connect(t, b, "sink")
			_, err := near.Write(make([]byte, 10_000))
			must(t, err)
			_, err = io.CopyN(io.Discard, far, c.read)
			must(t, err)
			c.end(near)
			time.Sleep(time.Second)
			must(t, a.Close())
			time.Sleep(time.Second)
			if _, err := io.ReadAll(far); (err == nil) != c.whole {
				t.Errorf("the stream that was %s ends with %v", name, err)
			}
		})
	}
}

func TestANodeThatStopsCountsAnAbortOfWhichTheWriterHasNotHeard(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(near, far *Stream)
		unread int
	}{
		"closed early":       {func(near, far *Stream) { near.Close(); far.Close() }, 0},
		"aborted":            {func(near, far *Stream) { near.Close(); time.Sleep(time.Second); far.Abort(nil) }, 1},
		"the caller gave up": {func(near, far *Stream) { _, _ = far.Write(make([]byte, 100)); far.Close(); near.Abort(nil) }, 0},
		"aborted first":      {func(_, far *Stream) { far.Abort(nil); time.Sleep(time.Second) }, 1},
		"read, then aborted": {func(_, far *Stream) { _, _ = io.CopyN(io.Discard, far, 10_000); far.Abort(nil) }, 0},
		"told by a Read":     {func(near, far *Stream) { _ = near.CloseWrite(); far.Abort(ErrPeerBusy); _, _ = io.ReadAll(near) }, 0},
		"told by a Write":    {func(near, far *Stream) { far.Abort(nil); _ = trickle(near) }, 0},
	} {
		for _, later := range []int{0, maxAborted + 1} {
			pair(t, func(t *testing.T, a, b *node) {
				near, far := a.connect(t, b, "sink")
				_, err := near.Write(make([]byte, 10_000))
				must(t, err)
				c.end(near, far.(*Stream))
				must(t, near.Close())
				for range later {
					near, far := a.connect(t, b, "sink")
					far.(*Stream).Abort(nil)
					must(t, near.Close())
				}
				time.Sleep(2 * time.Second)
				began := time.Now()
				if unread := a.Flush() + b.Flush(); unread != c.unread || time.Since(began) > 5*meshtest.OneWay {
					t.Errorf("%s, and %d streams later: Flush gave %d after %v", name, later, unread, time.Since(began))
				}
			})
		}
	}
}

func TestAStreamThatWasNeverAcceptedCountsAsUnread(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		l, err := b.Listen("sink")
		must(t, err)
		near, err := a.Dial(t.Context(), b.config.Self, "sink")
		must(t, err)
		_, err = near.Write(make([]byte, 10_000))
		must(t, errors.Join(err, near.Close(), l.Close()))
		time.Sleep(time.Second)
		must(t, b.Close())
		if time.Sleep(time.Second); a.Flush() != 1 {
			t.Error("it counts as read")
		}
	})
}

func TestAStopCutsOffNoSlowReaderThatIsPausedInSilence(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, far := a.connect(t, b, "sink")
		_, err := near.Write(make([]byte, 10_000))
		must(t, errors.Join(err, near.Close()))
		time.Sleep(3 * time.Second)
		must(t, b.config.Do(func() { b.mesh.Suspend(flushWait) }))
		unread := a.Flush()
		must(t, a.Close())
		time.Sleep(2 * idleLimit)
		if _, err := io.ReadAll(far); err != nil && unread == 0 {
			t.Errorf("Flush counted nothing, and the reader got %v", err)
		}
	})
}

func TestAStreamThatIsClosedAfterItsReaderHasLeftCountsOnceUnlessItHasFailed(t *testing.T) {
	for want, reads := range []bool{true, false} {
		pair(t, func(t *testing.T, a, b *node) {
			near, _ := a.connect(t, b, "sink")
			_, err := near.Write(make([]byte, 10_000))
			must(t, errors.Join(err, b.Close()))
			if time.Sleep(time.Second); reads {
				_, _ = io.ReadAll(near)
			}
			must(t, errors.Join(near.CloseWrite(), near.Close()))
			if unread := a.Flush(); unread != want {
				t.Errorf("Flush gave %d, want %d", unread, want)
			}
		})
	}
}

func TestAnEmptyStreamHasItsEndThoughTheWriterHasStopped(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, far := a.connect(t, b, "sink")
		must(t, near.Close())
		time.Sleep(time.Second)
		must(t, a.Close())
		time.Sleep(time.Second)
		_, err := io.ReadAll(far)
		must(t, err)
	})
}

func TestANodeThatStopsDeliversTheEndOfAStreamOrCountsIt(t *testing.T) {
	for _, size := range []int64{0, 10_000} {
		for _, outage := range []time.Duration{0, flushWait / 4, 2 * flushWait} {
			pair(t, func(t *testing.T, a, b *node) {
				near, far := a.connect(t, b, "sink")
				_, err := near.Write(make([]byte, size))
				must(t, err)
				_, err = io.CopyN(io.Discard, far, size)
				must(t, err)
				time.Sleep(keepEvery + time.Second) // so the reader has said that it has all bytes
				b.deaf.Store(outage > 0)
				time.AfterFunc(outage, func() { b.deaf.Store(false) })
				must(t, near.Close())
				unread := a.Flush()
				must(t, a.Close())
				time.Sleep(2 * idleLimit)
				if _, err := io.ReadAll(far); (err != nil) != (outage > flushWait) || (err != nil) != (unread == 1) {
					t.Errorf("after %d bytes and an outage of %v, the reader got %v, and Flush gave %d", size, outage, err, unread)
				}
			})
		}
	}
}

func TestTheLostEndOfAStreamCountsThoughItsConnectionTimedOutBeforeTheStop(t *testing.T) {
	for name, size := range map[string]int64{"written": 10_000, "empty": 0} {
		t.Run(name, func(t *testing.T) {
			pair(t, func(t *testing.T, a, b *node) {
				near, far := a.connect(t, b, "sink")
				_, err := near.Write(make([]byte, size))
				must(t, err)
				_, err = io.CopyN(io.Discard, far, size)
				must(t, err)
				time.Sleep(keepEvery + time.Second)
				b.deaf.Store(true)
				must(t, near.Close())
				time.Sleep(3 * idleLimit) // the writer's wait begins only once the reader has given up
				unread := a.Flush()
				must(t, a.Close())
				if _, err := io.ReadAll(far); err != nil && unread == 0 {
					t.Errorf("Flush counted nothing, and the reader got %v", err)
				}
			})
		})
	}
}

func TestAReaderThatStopsWithAllBytesIsOwedNoEnd(t *testing.T) {
	for _, size := range []int64{0, 10_000} {
		pair(t, func(t *testing.T, a, b *node) {
			near, far := a.connect(t, b, "sink")
			_, err := near.Write(make([]byte, size))
			must(t, err)
			_, err = io.CopyN(io.Discard, far, size)
			must(t, err)
			time.Sleep(keepEvery + time.Second)
			must(t, errors.Join(b.Close(), near.Close()))
			if unread := a.Flush(); unread > 0 {
				t.Errorf("after %d bytes Flush gave %d", size, unread)
			}
		})
	}
}

func TestWhatNeverReachedAPeerCountsAsUnread(t *testing.T) {
	for _, size := range []int{1000, 0} {
		pair(t, func(t *testing.T, a, b *node) {
			near, _ := a.connect(t, b, "sink")
			time.Sleep(time.Second)
			b.deaf.Store(true)
			_, err := near.Write(make([]byte, size))
			must(t, errors.Join(err, near.Close()))
			if a.Flush() != 1 {
				t.Errorf("a lost stream of %d bytes counts as read", size)
			}
		})
	}
}

func TestAReaderThatStopsSaysHowFarItHasRead(t *testing.T) {
	for want, read := range []int64{100, 99} {
		pair(t, func(t *testing.T, a, b *node) {
			near, far := a.connect(t, b, "sink")
			time.Sleep(time.Second)
			_, err := near.Write(make([]byte, 100))
			must(t, err)
			_, err = io.CopyN(io.Discard, far, read)
			must(t, errors.Join(err, b.Close()))
			time.Sleep(time.Second)
			must(t, near.Close())
			if unread := a.Flush(); unread != want {
				t.Errorf("with %d bytes read, Flush gave %d", read, unread)
			}
		})
	}
}

func TestAStreamThatHasOnlyArrivedCountsAsUnread(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, _ := a.connect(t, b, "sink")
		time.Sleep(probeAfter / 2)
		_, err := near.Write(make([]byte, 1000))
		must(t, errors.Join(err, near.Close()))
		time.Sleep(time.Second)
		if b.deaf.Store(true); a.Flush() != 1 {
			t.Error("a stream that has only arrived counts as read")
		}
	})
}

func TestAStreamThatWasReadDoesNotCountThoughItsReadersLastProbeWasLost(t *testing.T) {
	pair(t, func(t *testing.T, a, b *node) {
		near, far := a.connect(t, b, "sink")
		_, err := near.Write(make([]byte, 1000))
		must(t, errors.Join(err, near.Close()))
		time.Sleep(time.Second)
		a.deaf.Store(true)
		_, err = io.ReadAll(far)
		must(t, errors.Join(err, far.Close()))
		time.Sleep(time.Second)
		a.deaf.Store(false)
		time.Sleep(2 * idleLimit)
		if open, unread := a.connections(), a.Flush(); open > 0 || unread > 0 {
			t.Errorf("%d connections are left, and Flush gave %d", open, unread)
		}
	})
}

func TestAStreamThatWasReadToItsEndAndThenAbortedIsNotOwed(t *testing.T) {
	for _, size := range []int{0, 1000} {
		pair(t, func(t *testing.T, a, b *node) {
			near, far := a.connect(t, b, "sink")
			_, err := near.Write(make([]byte, size))
			must(t, errors.Join(err, near.Close()))
			_, err = io.ReadAll(far)
			must(t, err)
			far.(*Stream).Abort(nil)
			time.Sleep(time.Second)
			if unread := a.Flush(); unread > 0 {
				t.Errorf("after %d bytes Flush gave %d", size, unread)
			}
			if time.Sleep(2 * idleLimit); a.connections() > 0 {
				t.Errorf("after %d bytes the connection is kept", size)
			}
		})
	}
}
