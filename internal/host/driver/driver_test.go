package driver

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/host/udp/udptest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// pipe is a socket made of channels.
type pipe struct {
	*udptest.Inbox
	out   chan string
	slack *atomic.Int64 // of the latest Wait
}

func (p pipe) Wait(limit, slack time.Duration) {
	p.slack.Store(int64(slack))
	p.Inbox.Wait(limit, slack)
}

func (p pipe) Write(batch []wire.Datagram) {
	for _, d := range batch {
		p.out <- string(d.Bytes)
	}
}

func (pipe) Addr() netip.AddrPort { return netip.AddrPort{} }
func (pipe) Stats() udp.Stats     { return udp.Stats{} }
func (pipe) Close() error         { return nil }

// rig is a driver whose core notes what it receives.
type rig struct {
	*Driver
	pipe
	events   []string
	patience time.Duration
	slept    atomic.Int64 // nanoseconds that the clock has counted and Go's has not
}

func (r *rig) ReceiveAll(batch []wire.Datagram) {
	for _, d := range batch {
		r.events = append(r.events, string(d.Bytes))
	}
}

func (r *rig) OpenAhead([]wire.Datagram, []wire.Opened) {}

func (r *rig) Pump() { r.events = append(r.events, "pump") }

func (r *rig) Patience() time.Duration { return r.patience }

func (r *rig) Flush() env.Time {
	r.Env.FireTimers()
	return r.Env.Deadline()
}

// scenario runs in virtual time, and fails if the driver leaves a goroutine behind.
func scenario(t *testing.T, play func(t *testing.T, r *rig)) {
	logged(t, slog.New(slog.DiscardHandler), play)
}

// logged is scenario with a log.
func logged(t *testing.T, log *slog.Logger, play func(t *testing.T, r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{pipe: pipe{udptest.NewInbox(), make(chan string, 1000), new(atomic.Int64)}}
		started := time.Now()
		r.Driver = newDriver(r.pipe, log, func() env.Time { return time.Since(started) + time.Duration(r.slept.Load()) })
		r.Start(r)
		play(t, r)
		if err := r.Driver.Close(); err != nil {
			t.Fatal(err)
		}
		if err := r.Do(func() { t.Error("a call ran after Close") }); !errors.Is(err, ErrStopped) {
			t.Fatal(err)
		}
	})
}

func (r *rig) do(t *testing.T, f func()) {
	if err := r.Do(f); err != nil {
		t.Error(err)
	}
}

func TestPatienceOfTheCoreLengthensTheSlack(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		for _, patience := range []time.Duration{0, 5 * Slack, Slack / 2} {
			r.do(t, func() { r.patience = patience })
			synctest.Wait()
			if got := time.Duration(r.slack.Load()); got != max(Slack, patience) {
				t.Errorf("a patience of %v gave a slack of %v", patience, got)
			}
		}
	})
}

func TestTimersFireOnTimeWhateverOrderTheyWereSetIn(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		fired := make(chan env.Time, 3)
		for _, after := range []time.Duration{time.Hour, time.Millisecond, time.Second} {
			r.do(t, func() { r.Env.After(after, func() { fired <- r.Env.Now() }) })
		}
		for _, want := range []env.Time{time.Millisecond, time.Second, time.Hour} {
			if got := <-fired; got != want {
				t.Fatalf("fired at %v, want %v", got, want)
			}
		}
	})
}

func TestTheFirstCallAfterASuspendSeesTheTimeThatPassed(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		fired := false
		r.do(t, func() { r.Env.After(time.Minute, func() { fired = true }) })
		synctest.Wait()
		r.slept.Add(int64(time.Hour))
		r.do(t, func() {
			if r.Env.Now() != time.Hour {
				t.Errorf("the clock reads %v", r.Env.Now())
			}
		})
		if synctest.Wait(); !fired {
			t.Error("a timer that fell due during the suspend has not fired")
		}
	})
}

func TestSentBytesAreCopiedAndKeepTheirOrder(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		const count = 2*maxOutgoing + 3
		r.do(t, func() {
			reused := make([]byte, 2)
			for i := range count {
				reused[0], reused[1] = byte(i>>8), byte(i)
				r.Send(wire.Datagram{Bytes: reused})
			}
		})
		for i := range count {
			if got := <-r.pipe.out; got != string([]byte{byte(i >> 8), byte(i)}) {
				t.Fatalf("datagram %d is %x", i, got)
			}
		}
	})
}

func TestAFloodLetsCallsInAndLosesNothingThatTheSocketKept(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		const flood = 3*maxIncoming + 50
		r.do(t, func() {
			for range flood {
				r.Put(wire.Datagram{Size: 1, Bytes: []byte("x")})
			}
			r.post(func() { r.events = append(r.events, "call") })
		})
		synctest.Wait()
		r.do(t, func() {
			if at := slices.Index(r.events, "call"); at != maxIncoming || len(r.events) != flood+1 {
				t.Errorf("the call came after %d of %d events", at, len(r.events))
			}
		})
		if got := r.Driver.Stats().ReceivedBytes; got != flood*(1+wire.IPOverhead) {
			t.Errorf("counted %d bytes", got)
		}
	})
}

func TestOnlyANodeThatLagsAndLeavesDatagramsUnreadIsSwamped(t *testing.T) {
	for _, c := range []struct {
		stalls, datagrams int
		want              bool
	}{{3, 2 * maxIncoming, true}, {3, maxIncoming / 2, false}, {1, 2 * maxIncoming, false}} {
		scenario(t, func(t *testing.T, r *rig) {
			for range c.stalls {
				r.do(t, func() { r.Env.After(time.Millisecond, func() {}); time.Sleep(100 * time.Millisecond) })
				synctest.Wait()
			}
			r.do(t, func() {
				for range c.datagrams {
					r.Put(wire.Datagram{Size: 1, Bytes: []byte("x")})
				}
			})
			synctest.Wait()
			r.do(t, func() {
				if r.Env.Swamped() != c.want {
					t.Errorf("after %d stalls and %d datagrams, swamped is %v", c.stalls, c.datagrams, !c.want)
				}
			})
		})
	}
}

func TestALongTurnSendsAndRunsCallsBetweenItsReadsButFiresNoTimer(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		const size = 1<<10 - wire.IPOverhead
		r.do(t, func() {
			r.Env.After(time.Nanosecond, func() { r.events = append(r.events, "timer") })
			for range 2 * pumpAfter >> 10 {
				r.Put(wire.Datagram{Size: size, Bytes: []byte("x")})
			}
			r.post(func() { r.events = append(r.events, "call") })
			time.Sleep(time.Second) // virtual: the node is held up
		})
		synctest.Wait()
		r.do(t, func() {
			if got, want := slices.Compact(r.events), []string{"x", "call", "pump", "x", "timer"}; !slices.Equal(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	})
}

func TestAnswersThatWaitedAreReadBeforeTheirTimersFire(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		go r.do(t, func() {
			r.Env.After(time.Second, func() { r.events = append(r.events, "overdue") })
			time.Sleep(time.Minute) // virtual: the node is held up
		})
		synctest.Wait()
		r.Put(wire.Datagram{Bytes: []byte("answer")})
		time.Sleep(2 * time.Minute)
		r.do(t, func() {
			if want := []string{"answer", "overdue"}; !slices.Equal(r.events, want) {
				t.Errorf("got %q, want %q", r.events, want)
			}
		})
	})
}

func TestWritesRunOneAtATimeInOrderAndDelayNoOtherWork(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		done := make(chan string, 4)
		job := func(name string, work env.Work, takes time.Duration) {
			r.Env.Start(env.Job{Work: work, Run: func() { time.Sleep(takes) }, Done: func() { done <- name }})
		}
		r.do(t, func() {
			job("slow write", env.Write, time.Minute)
			job("quick write", env.Write, time.Millisecond)
			job("rebuild", env.Rebuild, time.Second)
			job("read", env.Read, 2*time.Second)
		})
		for _, want := range []string{"rebuild", "read", "slow write", "quick write"} {
			if got := <-done; got != want {
				t.Fatalf("%s finished where %s should have", got, want)
			}
		}
	})
}

func TestAWriteIsNotChargedItsWaitsForAProcessor(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		write := func() time.Duration {
			for range 10 {
				r.do(t, func() { r.Env.Start(env.Job{Work: env.Write, Run: func() { time.Sleep(300 * time.Millisecond) }}) })
			}
			time.Sleep(4 * time.Second)
			return r.Driver.Stats().WriteTime
		}
		punctual := write()
		for range 3 {
			r.do(t, func() {
				r.Env.After(time.Millisecond, func() {})
				r.slept.Add(int64(100 * time.Millisecond))
			})
			time.Sleep(time.Millisecond)
		}
		r.do(t, func() {})
		lagging := write()
		if punctual < 250*time.Millisecond || lagging > 50*time.Millisecond {
			t.Errorf("the disk was charged %v on a node that keeps up, and %v on one that lags", punctual, lagging)
		}
	})
}

func TestCloseWaitsForAWriteThatHasBegun(t *testing.T) {
	finished := false
	scenario(t, func(t *testing.T, r *rig) {
		r.do(t, func() {
			r.Env.Start(env.Job{Work: env.Write, Run: func() { time.Sleep(time.Second); finished = true }})
			r.Env.Start(env.Job{Work: env.Write, Run: func() { t.Error("a write began after Close") }})
		})
		synctest.Wait()
	})
	if !finished {
		t.Fatal("Close returned in the middle of a write")
	}
}

func TestALongTurnIsASuspendOnlyIfTheOwnerStopsInIt(t *testing.T) {
	for step, want := range map[time.Duration]int{env.MinSuspend / 2: 0, env.MinSuspend: 3} {
		scenario(t, func(t *testing.T, r *rig) {
			r.do(t, func() {
				for range 3 {
					time.Sleep(step)
					for range maxOutgoing {
						r.Send(wire.Datagram{})
					}
				}
			})
			r.do(t, func() {
				if got := r.Env.LastSuspend().Number; got != want {
					t.Errorf("three steps of %v made %d suspends, want %d", step, got, want)
				}
			})
		})
	}
}

func TestAWaitCountsFromTheEndOfALongTurn(t *testing.T) {
	scenario(t, func(t *testing.T, r *rig) {
		var wait env.Wait
		r.do(t, func() {
			wait = env.WaitFrom(r.Env.Now())
			time.Sleep(time.Second)
		})
		time.Sleep(4 * time.Second)
		r.do(t, func() {
			if !wait.Lasted(r.Env, 4*time.Second) || wait.Lasted(r.Env, 4*time.Second+1) {
				t.Errorf("4 s after the turn, the wait has lasted %v", r.Env.Waited(wait.Since(), r.Env.Now()))
			}
		})
	})
}
