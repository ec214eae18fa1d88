package serve

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const blockSize = 1_500_000

func peerIn(subnet int) *peer.Peer {
	return &peer.Peer{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(subnet), 1}), 7400)}
}

// asker takes all that it is allowed, in small requests.
type asker struct {
	peer  *peer.Peer
	class wire.Class
	fresh bool // it has a new identity each second
	got   int
}

// contend lets askers compete for a time, while a block is saved every 3 s.
func (b *budget) contend(d time.Duration, askers []*asker) (earned int) {
	for second := range int(d / time.Second) {
		if earned += Trickle; second%3 == 0 {
			b.earn(&block.Header{Size: blockSize, Beta: 3})
			earned += Copies * blockSize
		}
		b.tick(b.at+time.Second, 1)
		for granted := true; granted; {
			granted = false
			for _, a := range askers {
				if account := b.account(a.peer); b.allowance(account, a.class) >= minQueue {
					b.spend(account, a.class, minQueue)
					a.got, granted = a.got+minQueue, true
				}
			}
		}
		for _, a := range askers {
			if a.fresh {
				a.peer.Gone, a.peer = true, &peer.Peer{Addr: a.peer.Addr}
			}
		}
	}
	return earned
}

func flood(subnets, each int, class wire.Class) (askers []*asker) {
	for i := range subnets * each {
		askers = append(askers, &asker{peer: peerIn(1 + i%subnets), class: class, fresh: true})
	}
	return askers
}

func TestAFloodGetsOnlyWhatWasEarnedAndLeavesOtherSubnetsTheirShare(t *testing.T) {
	for _, class := range []wire.Class{wire.Repair, wire.CatchUp} {
		for _, each := range []int{1, 100} {
			b, joiner := newBudget(0, startBalance(0, 0)), &asker{peer: peerIn(0), class: wire.CatchUp}
			askers := append(flood(8, each, class), joiner)
			earned, all := b.contend(20*time.Minute, askers), 0
			for _, a := range askers {
				all += a.got
			}
			if all > earned+Start || all < earned/2 {
				t.Errorf("%d bytes were granted of %d earned", all, earned)
			}
			// Fresh identities have no use of their own, which doubles their subnet's share, and they may also take the reserve's half.
			if joiner.got < all/40 {
				t.Errorf("beside 8 subnets of %d that ask for %v, a joiner got %d of %d bytes", each, class, joiner.got, all)
			}
			if len(b.peers) > len(askers)*2 {
				t.Errorf("%d accounts are kept", len(b.peers))
			}
		}
	}
}

func TestANewcomerFindsSomethingLeftAmidAFlood(t *testing.T) {
	for _, class := range []wire.Class{wire.Repair, wire.CatchUp} {
		b := newBudget(0, startBalance(0, 0))
		b.contend(10*time.Minute, flood(8, 10, class))
		for _, want := range []wire.Class{wire.Repair, wire.CatchUp} {
			if got := b.allowance(b.account(peerIn(0)), want); got < blockSize {
				t.Errorf("amid a flood for %v, a newcomer may have %d bytes of %v", class, got, want)
			}
		}
		if class == wire.CatchUp && b.tokens[reserve] != Reserve {
			t.Error("catch-up drew on the reserve")
		}
	}
}

func TestAPeerSharesEquallyWithAGreedyOneOfItsSubnet(t *testing.T) {
	b, greedy, honest := newBudget(0, startBalance(0, 0)), &asker{peer: peerIn(1), class: wire.Repair}, &asker{peer: peerIn(1), class: wire.CatchUp}
	b.contend(5*time.Minute, []*asker{greedy})
	greedy.got = 0
	if b.contend(5*time.Minute, []*asker{greedy, honest}); honest.got < greedy.got/3 {
		t.Errorf("it got %d bytes, and the greedy one %d", honest.got, greedy.got)
	}
}

func working(askers []*asker) []*asker {
	for _, a := range askers {
		a.fresh = false
		a.peer.Credit(time.Second)
	}
	return askers
}

func TestLiveRepairOfAPeerThatWorksGetsMoreThanAnEvenShare(t *testing.T) {
	b, worker := newBudget(0, startBalance(0, 0)), &asker{peer: peerIn(0), class: wire.Repair}
	askers := append(flood(60, 1, wire.Repair), working([]*asker{worker})...)
	earned, all := b.contend(20*time.Minute, askers), 0
	for _, a := range askers {
		all += a.got
	}
	if worker.got < earned/8 || all > earned+Start {
		t.Errorf("of %d bytes earned, %d were granted, and %d to the peer that works", earned, all, worker.got)
	}
}

func TestAFloodFromPeersThatWorkStopsNobody(t *testing.T) {
	for _, class := range []wire.Class{wire.Repair, wire.CatchUp} {
		b, joiner := newBudget(0, startBalance(0, 0)), &asker{peer: peerIn(0), class: class}
		askers := append(working(flood(8, 1, wire.Repair)), joiner)
		earned, all := b.contend(20*time.Minute, askers), 0
		for _, a := range askers {
			all += a.got
		}
		if joiner.got < earned/40 || all > earned+Start {
			t.Errorf("of %d bytes earned, %d were granted, and %d to a newcomer's %v", earned, all, joiner.got, class)
		}
	}
}

// neighbourhood is a table that holds the whole network.
type neighbourhood struct {
	peer.Table // only the methods below are called
	members    []*peer.Peer
}

func (n neighbourhood) Within(ident.Subtree) []*peer.Peer { return n.members }
func (neighbourhood) Depth() int                          { return 0 }

func TestOnlyMembersThatCannotServeEachOtherRaiseWhatABlockEarns(t *testing.T) {
	for _, c := range []struct {
		links []uint32
		want  float64
	}{{nil, 7}, {[]uint32{1}, 1}} {
		var table neighbourhood
		for i := range 69 {
			p := peerIn(i)
			if p.Reachable = i < 9; !p.Reachable {
				p.Links = c.links
			}
			table.members = append(table.members, p)
		}
		s := &Server{Config: Config{Table: table}}
		if got := s.demand(); got != c.want {
			t.Errorf("with links %v, %v askers fall to each server, want %v", c.links, got, c.want)
		}
	}
}
