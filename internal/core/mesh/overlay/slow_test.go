package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestAPongThatComesAfterItsRetryCounts(t *testing.T) {
	n := settledNet(t, 8)
	node, other := n.nodes[0], n.nodes[1]
	c := contactOf(node.peerFor(other))
	other.Paused = true
	node.Probe(&c.Peer)
	node.flush()
	first := c.ping.nonce - c.ping.retries // a lost ping may be outstanding already
	n.run(2 * time.Second)
	if c.ping.nonce == first {
		t.Fatal("no retry has left")
	}
	node.Handle(&c.Peer, &wire.Pong{Nonce: first - 1, Claims: other.claims.Claims, Observed: node.addr})
	if !c.ping.waiting {
		t.Fatal("a Pong for no ping has counted")
	}
	node.Handle(&c.Peer, &wire.Pong{Nonce: first, Claims: other.claims.Claims, Observed: node.addr})
	if c.ping.waiting {
		t.Error("the peer is still being pinged")
	}
}

func TestASuspendPingsEveryPeerUnlessTheNodeIsMerelySlow(t *testing.T) {
	for turn, wantAll := range map[time.Duration]bool{time.Millisecond: true, 1200 * time.Millisecond: false} {
		n := settledNet(t, 40)
		node := n.firstNode(false)
		standStill := func(d time.Duration) {
			node.Paused = true
			n.run(d)
			node.resume()
		}
		for range 4 {
			standStill(turn)
			n.run(500 * time.Millisecond)
		}
		standStill(3500 * time.Millisecond)
		woke := n.Clock.Now()
		n.run(500 * time.Millisecond)
		pinged := 0
		for _, c := range node.roster.items {
			if c.ping.sent >= woke {
				pinged++
			}
		}
		if all := pinged == len(node.roster.items); all != wantAll {
			t.Errorf("after turns of %v it pinged %d of %d peers", turn, pinged, len(node.roster.items))
		}
	}
}

func TestANodeThatLagsCallsTheCrawlSlowlyAndSaysSo(t *testing.T) {
	for turn, want := range map[time.Duration]int{time.Millisecond: 200, 1200 * time.Millisecond: upkeepBurst + upkeepPerSecond/16/2} {
		n := settledNet(t, 8)
		node := n.nodes[1]
		for range 4 {
			node.Paused = true
			n.run(turn)
			node.resume()
			n.run(500 * time.Millisecond)
		}
		var silent []netip.AddrPort
		for i := range byte(200) {
			silent = append(silent, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 99, 0, i + 1}), 7400))
		}
		node.Crawl(silent)
		node.flush()
		n.run(650 * time.Millisecond)
		delay, lastCall := node.CrawlPace()
		if dialing := node.crawl.dialing; dialing < want || dialing > want+8 || delay < 250*time.Millisecond || (lastCall == env.Never) != (want < 200) {
			t.Errorf("after turns of %v it dials %d, with a delay of %v and the last call at %v", turn, dialing, delay, lastCall)
		}
	}
}

func TestANodeThatLagsPutsOffTheProbeOfItsTable(t *testing.T) {
	for turn, putsOff := range map[time.Duration]bool{time.Millisecond: false, 1200 * time.Millisecond: true} {
		n := settledNet(t, 80)
		node := n.nodes[0]
		for range 4 {
			node.Paused = true
			n.run(turn)
			node.resume()
			n.run(500 * time.Millisecond)
		}
		began := node.env.Now()
		pinged := func() (count int) {
			for _, c := range node.roster.items {
				if c.ping.sent >= began {
					count++
				}
			}
			return count
		}
		node.live.probeTable(func(*contact) bool { return true })
		node.flush()
		n.run(2 * time.Second)
		soon := pinged()
		n.run(8 * time.Second)
		if later := pinged(); later < len(node.table.items)*9/10 || putsOff != (soon < later/4) {
			t.Errorf("after turns of %v it pinged %d of %d contacts soon, and %d later", turn, soon, len(node.table.items), later)
		}
	}
}

func TestANodeThatLagsSendsNoPingsWhileABlockIsDue(t *testing.T) {
	n := settledNet(t, 30)
	node := n.nodes[0]
	for range 4 {
		node.env.After(0, func() {})
		node.Paused = true
		n.run(50 * time.Millisecond)
		node.resume()
		n.run(100 * time.Millisecond)
	}
	began := node.env.Now()
	node.neighbourLag.NotePublished(began - 6*time.Second)
	node.neighbourLag.NotePublished(began - 3*time.Second)
	pinged := func() (count int) {
		for _, c := range node.roster.items {
			if c.ping.sent > began {
				count++
			}
		}
		return count
	}
	node.tellEverybody()
	node.flush()
	n.run(500 * time.Millisecond)
	during := pinged()
	if n.run(time.Second); during > 0 || pinged() < len(node.roster.items)*9/10 {
		t.Errorf("it pinged %d of %d contacts during the block, and %d after it", during, len(node.roster.items), pinged())
	}
}
