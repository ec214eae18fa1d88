package larkcast_test

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

// autoNet returns a network whose members have the default transport.
func autoNet(t *testing.T, members int) *nodetest.Net {
	net := nodetest.New(t, members)
	for _, m := range net.Members {
		m.Config.Transport = ""
	}
	return net
}

func statusOf(t *testing.T, m *nodetest.Member) larkcast.Status {
	t.Helper()
	s, err := m.Status()
	nodetest.Must(t, err)
	return s
}

func awaitTransport(t *testing.T, m *nodetest.Member, want larkcast.Transport, within time.Duration) {
	t.Helper()
	began := time.Now()
	awaitStatus(t, m, "the transport "+string(want), func(s larkcast.Status) bool { return s.Transport == want })
	if took := time.Since(began); took > within {
		t.Errorf("the move to %s took %v", want, took)
	}
}

// takesPart checks that blocks, votes and streams pass both ways between two members.
func takesPart(t *testing.T, a, b *nodetest.Member) {
	t.Helper()
	for _, pair := range [][2]*nodetest.Member{{a, b}, {b, a}} {
		from, to := pair[0], pair[1]
		body := nodetest.Random(1_500_000)
		id := from.MustPublish(body)
		nodetest.Until(t, "the block", func() bool { _, err := to.Fetch(id); return err == nil })
		wantBody(t, to, id, body)

		votes := to.Votes()
		time.Sleep(3 * time.Second) // for peers to learn of the reader
		before := statusOf(t, to).Votes.Delivered
		castMany(t, from, 20)
		awaitStatus(t, to, "the votes", func(s larkcast.Status) bool { return s.Votes.Delivered >= before+20 })
		votes.Close()

		listener := offer(t, to, "echo", echo)
		stream := dialPeer(t, from, to.Key(), "echo")
		go func() { _, _ = stream.Write(body[:200_000]) }() // a failure shows in the read
		back := make([]byte, 200_000)
		if _, err := io.ReadFull(stream, back); err != nil || !slices.Equal(back, body[:len(back)]) {
			t.Fatalf("the echo differs: %v", err)
		}
		nodetest.Must(t, errors.Join(stream.Close(), listener.Close()))
	}
}

func TestANodeWithoutUDPTakesPartOverTCP(t *testing.T) {
	for _, transport := range []larkcast.Transport{larkcast.TransportAuto, larkcast.TransportTCP} {
		for _, size := range []int{2, 6} {
			nodetest.Virtual(t, func(t *testing.T) {
				net := autoNet(t, size)
				first, office := net.Members[0], net.Members[size-1]
				office.Config.Transport = transport
				cutOff(office, transport == larkcast.TransportAuto)
				net.StartAll()
				awaitTransport(t, office, larkcast.TransportTCP, 6*time.Second)
				takesPart(t, office, first)
				time.Sleep(15 * time.Minute) // longer than any idle limit
				takesPart(t, office, first)

				if s := statusOf(t, office); s.Peers.Reach != "nat" || s.Peers.OverTCP != size-1 || s.Events["moves_to_udp"] > 0 {
					t.Errorf("%s: the node on TCP has %+v and %v", transport, s.Peers, s.Events)
				}
				awaitNote(t, office, "no_udp", transport == larkcast.TransportAuto)
				peers, err := first.Peers()
				nodetest.Must(t, err)
				for _, p := range peers {
					onTCP := p.Key == office.Key()
					if _, err := netip.ParseAddrPort(p.Address); err != nil || strings.Contains(p.Address, "%") || onTCP != (p.Transport == "tcp") || onTCP && p.Reachable {
						t.Errorf("%s: the first node has %+v", transport, p)
					}
				}
				if s := statusOf(t, first); s.Transport != larkcast.TransportUDP || s.Events["moves_to_tcp"] > 0 {
					t.Errorf("%s: the first node has left UDP", transport)
				}
			})
		}
	}
}

func TestARunningNodeLosesUDPAndGetsItBack(t *testing.T) {
	for name, block := range map[string]func(*nodetest.Member, bool){
		"both ways": cutOff,
		"outbound":  func(m *nodetest.Member, on bool) { m.Muted.Store(on) },
		"inbound":   func(m *nodetest.Member, on bool) { m.Deaf.Store(on) },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Virtual(t, func(t *testing.T) {
				members := autoNet(t, 8).StartAll()
				office := members[5]
				for range 2 {
					awaitStatus(t, office, "its reach", func(s larkcast.Status) bool { return s.Peers.Reach != "nat" })
					block(office, true)
					awaitTransport(t, office, larkcast.TransportTCP, 40*time.Second)
					takesPart(t, office, members[2])
					time.Sleep(time.Minute)
					block(office, false)
					awaitTransport(t, office, larkcast.TransportUDP, 20*time.Second)
					for _, m := range members {
						awaitStatus(t, m, "the last session's return", func(s larkcast.Status) bool { return s.Peers.OverTCP == 0 })
					}
					takesPart(t, office, members[2])
				}
				for _, m := range members {
					if moves := statusOf(t, m).Events["moves_to_tcp"]; (m == office) != (moves == 2) || m != office && moves > 0 {
						t.Errorf("a node has moved to TCP %d times", moves)
					}
				}
			})
		})
	}
}

func TestASiteThatLosesUDPGoesOnOverTCP(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		inside, outside int
		outage          time.Duration // of TCP too, in which they evict all outside
	}{{10, 10, 0}, {2, 10, 40 * time.Second}, {12, 4, 0}} {
		nodetest.Virtual(t, func(t *testing.T) {
			members := autoNet(t, c.outside+c.inside).StartAll()
			outside, site := members[:c.outside], members[c.outside:]
			time.Sleep(time.Minute)
			var neighbours []string
			for _, m := range site {
				neighbours = append(neighbours, m.Config.Listen)
			}
			for _, m := range site {
				m.SendOnlyTo(neighbours...)
				m.NoCalls.Store(true)
			}
			var others []string
			for _, m := range outside {
				others = append(others, m.Config.Listen)
			}
			for _, m := range outside {
				m.SendOnlyTo(others...)
				m.NoCalls.Store(true)
			}
			time.Sleep(c.outage)
			for _, m := range site {
				m.NoCalls.Store(false)
			}
			id := outside[0].MustPublish([]byte("from outside"))
			for range 60 { // which keeps them from taking themselves for cut off
				_, _ = site[0].Submit(t.Context(), larkcast.NextSeq, nodetest.Random(1000))
				time.Sleep(time.Second / 2)
			}
			for _, m := range site {
				if _, err := m.Fetch(id); err != nil {
					t.Errorf("one of %d nodes inside says %v, and has %+v", c.inside, err, statusOf(t, m).Peers)
				}
			}
		})
	}
}

func TestARelayThatIsBackOnUDPIsReachableAgain(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		members := autoNet(t, 6).StartAll()
		time.Sleep(time.Minute)
		i := slices.IndexFunc(members[3:], func(m *nodetest.Member) bool { return statusOf(t, m).Peers.Reach == "reachable" })
		if i < 0 {
			t.Fatal("only bootstrap nodes are reachable")
		}
		relay := members[3+i]
		cutOff(relay, true)
		awaitTransport(t, relay, larkcast.TransportTCP, 40*time.Second)
		cutOff(relay, false)
		awaitTransport(t, relay, larkcast.TransportUDP, 20*time.Second)
		time.Sleep(15 * time.Second)
		if reach := statusOf(t, relay).Peers.Reach; reach != "reachable" {
			t.Errorf("its reach is %s", reach)
		}
	})
}

// A node that has called the office by TCP tries UDP only every 10 s. At most every second try may go there.
func TestAPeerWithoutUDPDoesNotUseUpTheTries(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 8)
		office, others := net.Members[7], net.Members[:7]
		cutOff(office, true)
		for _, m := range others {
			m.Config.Bootstrap = []string{others[0].Config.Listen, office.Config.Listen}
		}
		net.StartAll()
		for round := range 28 {
			m := others[round%len(others)]
			nodetest.Must(t, m.Close()) // or it prefers TCP after its third move
			m.Start()
			time.Sleep(40 * time.Second)
			cutOff(m, true)
			time.Sleep(45 * time.Second)
			if s := statusOf(t, m); s.Peers.OverTCP < 2 {
				t.Fatalf("in round %d it has only %d sessions on TCP", round, s.Peers.OverTCP)
			}
			cutOff(m, false)
			time.Sleep(30 * time.Second)
			if s := statusOf(t, m); s.Transport != larkcast.TransportUDP || s.Peers.OverTCP > 1 {
				t.Fatalf("in round %d it is on %s, with %d sessions on TCP", round, s.Transport, s.Peers.OverTCP)
			}
		}
	})
}

func TestUDPThatReachesOnePeerIsKeptForThatPeer(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 6)
		office, near := net.Members[5], net.Members[1]
		near.Config.Transport = larkcast.TransportUDP // like an earlier release
		office.SendOnlyTo(near.Config.Listen)
		net.StartAll()
		awaitStatus(t, office, "all peers", func(s larkcast.Status) bool { return s.Peers.Connected == 5 && s.Peers.OverTCP == 4 })
		takesPart(t, office, near)
		takesPart(t, office, net.Members[3])
	})
}

func TestAValidatorReachesItsSentriesAndTrustedNodesOverTCP(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 6)
		validator, follower := net.Members[4], net.Members[5]
		net.Trust(net.Members[2], net.Members[3])
		key, err := larkcast.Init(validator.Config.DataDir)
		nodetest.Must(t, err)
		for _, sentry := range net.Members[:2] {
			sentry.Config.PrivatePeers = []larkcast.Key{key}
			validator.Config.Sentries = append(validator.Config.Sentries, sentry.Config.Listen)
		}
		validator.Config.Bootstrap = []string{}
		cutOff(follower, true)
		net.StartAll()
		cutOff(validator, true)
		awaitTransport(t, validator, larkcast.TransportTCP, 40*time.Second)
		takesPart(t, validator, net.Members[0])
		if s := statusOf(t, validator); s.Peers.ServesTCP || s.Peers.OverTCP != 2 {
			t.Errorf("the validator has %+v", s.Peers)
		}
		id := follower.MustPublish([]byte("confirmed by the trusted nodes"))
		nodetest.Until(t, "the block", func() bool { _, err := validator.Fetch(id); return err == nil })
	})
}

// A check of its reach would have the sentry tell strangers its address.
func TestAValidatorThatIsBackOnUDPStaysHidden(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 6)
		sentry, validator := net.Members[0], net.Members[5]
		sentry.Config.PrivatePeers = []larkcast.Key{keyOf(t, validator)}
		validator.Config.Sentries, validator.Config.Bootstrap = []string{sentry.Config.Listen}, []string{}
		net.StartAll()
		cutOff(validator, true)
		awaitTransport(t, validator, larkcast.TransportTCP, 40*time.Second)
		cutOff(validator, false)
		awaitTransport(t, validator, larkcast.TransportUDP, 15*time.Second)
		time.Sleep(time.Minute)
		if s := statusOf(t, validator); s.Drops["not_sentry"] > 0 || s.Peers.Reach != "unknown" {
			t.Errorf("strangers have sent the validator %d datagrams, and its reach is %s", s.Drops["not_sentry"], s.Peers.Reach)
		}
	})
}

func TestANodeWhoseJudgeIsAwayStaysOnUDP(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 5)
		judging := net.Members[4]
		judging.Config.Judges.Blocks = func(context.Context, []larkcast.Block) ([]larkcast.Verdict, error) { return nil, errors.New("away") }
		net.StartAll()
		for range 60 {
			net.Members[0].MustPublish(nodetest.Random(100))
			time.Sleep(time.Second)
		}
		if s := statusOf(t, judging); s.Events["tcp_trials"] > 0 {
			t.Errorf("it has tried TCP, and is on %s", s.Transport)
		}
	})
}

// Its caller keeps it from being deserted while the peers that it has called are away.
func TestANodeGoesBackOnlyOnceUDPHasAnswered(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 5)
		office := net.Members[3]
		net.Members[4].Config.Transport, net.Members[4].Config.Bootstrap = larkcast.TransportTCP, []string{office.Config.Listen}
		net.StartAll()
		cutOff(office, true)
		awaitTransport(t, office, larkcast.TransportTCP, 40*time.Second)
		for range 3 {
			for _, m := range net.Members[:3] {
				nodetest.Must(t, m.Close())
			}
			time.Sleep(3 * time.Second)
			for _, m := range net.Members[:3] {
				m.Start()
			}
			time.Sleep(30 * time.Second)
		}
		if s := statusOf(t, office); s.Events["moves_to_udp"] > 0 {
			t.Errorf("it has %v", s.Events)
		}
	})
}

func TestANodeOnTCPIsBackSoonAfterItsPeersRestart(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 4)
		office := net.Members[3]
		office.Config.Transport = larkcast.TransportTCP
		net.StartAll()
		time.Sleep(10 * time.Second)
		for _, m := range net.Members[:3] {
			nodetest.Must(t, m.Close())
			nodetest.Must(t, m.Start().WaitReady(nodetest.Context(t)))
		}
		began := time.Now()
		if takesPart(t, office, net.Members[2]); time.Since(began) > 15*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestACallerWithTheAddressOfAUDPPeerLeavesThatSessionAlone(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 4)
		first, neighbour, caller := net.Members[0], net.Members[1], net.Members[3]
		neighbour.Config.Transport = larkcast.TransportUDP
		caller.Config.Transport, caller.CallsFrom = larkcast.TransportTCP, neighbour.Config.Listen
		for _, m := range net.Members[:3] {
			m.Start()
		}
		time.Sleep(time.Minute)
		nodetest.Must(t, caller.Start().WaitReady(nodetest.Context(t)))
		takesPart(t, first, caller)
		takesPart(t, first, neighbour)
		peers, err := first.Peers()
		nodetest.Must(t, err)
		peers = slices.DeleteFunc(peers, func(p larkcast.Peer) bool { return p.Address != neighbour.Config.Listen })
		kept := func(p larkcast.Peer) bool {
			return p.Key == neighbour.Key() && p.Transport == "udp" && p.AgeSeconds > 59
		}
		if len(peers) != 2 || !slices.ContainsFunc(peers, kept) {
			t.Errorf("at that address are %+v", peers)
		}
	})
}

func TestANodeStartsThoughAnotherProgramHasItsTCPPort(t *testing.T) {
	nodetest.Virtual(t, func(t *testing.T) {
		net := autoNet(t, 2)
		first := net.Members[0]
		first.Config.Listen = nodetest.Listen(t).Addr().String()
		net.StartAll()
		awaitNote(t, first, "tcp_port", true)
		takesPart(t, first, net.Members[1])
		if statusOf(t, first).Peers.ServesTCP || !statusOf(t, net.Members[1]).Peers.ServesTCP {
			t.Error("the status is wrong about who serves TCP")
		}
	})
}

func TestBadTransportSettingsAreRefused(t *testing.T) {
	for _, c := range []larkcast.Config{{Transport: "quic"}, {Transport: larkcast.TransportTCP, Advertise: ":7400"}} {
		c.DataDir, c.NetworkFile = t.TempDir(), "unread"
		if _, err := larkcast.Start(t.Context(), c); !errors.Is(err, larkcast.ErrInvalid) || !strings.Contains(err.Error(), "transport") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTransport_ANodeIsBackOnUDPAfterItsThirdOutage(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it is still on TCP")
	nodetest.Virtual(t, func(t *testing.T) {
		office := autoNet(t, 4).StartAll()[3]
		for outage := 1; outage <= 3; outage++ {
			cutOff(office, true)
			awaitTransport(t, office, larkcast.TransportTCP, 40*time.Second)
			cutOff(office, false)
			if time.Sleep(time.Minute); statusOf(t, office).Transport != larkcast.TransportUDP {
				t.Fatalf("a minute after outage %d it is still on TCP", outage)
			}
		}
	})
}
