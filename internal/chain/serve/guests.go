package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// crowded is the backlog from which the number of guests is limited.
	crowded = 25 * time.Millisecond
	// A guest's place lapses when it is idle for guestIdle, and in any case after guestTenure.
	guestIdle   = 600 * time.Millisecond
	guestTenure = 5 * time.Second
	// The limit is leastGuests, and one more for each guestRate bytes a second of uplink.
	leastGuests = 2
	guestRate   = 5 << 20
	// Peers that claim an uplink this much faster have a few more places: they pass blocks on sooner.
	faster     = 4
	mostGuests = 32
)

// guests are the peers that one class is serving. A full uplink serves a few at a time, because a
// peer with a whole block can serve others while many with a part each cannot. Each live block has
// places of its own, or peers that lack a few of its chunks would wait for all the blocks before it.
type guests []guest

type guest struct {
	peer        *peer.Peer
	queue       block.Ref // the live block that it repairs, or zero for all catch-up
	since, last env.Time
}

// place returns how many of the guests that count are ahead of p in a queue.
func (g *guests) place(p *peer.Peer, queue block.Ref, counts func(*peer.Peer) bool) (ahead int) {
	for _, other := range *g {
		if other.queue != queue || !counts(other.peer) {
			continue
		}
		if other.peer == p {
			break
		}
		ahead++
	}
	return ahead
}

// welcome reports whether p may be served by an uplink with the given backlog and rate. While there
// is a backlog, places go to those who came first.
func (g *guests) welcome(now env.Time, p *peer.Peer, queue block.Ref, backlog time.Duration, up float64, scarce bool) bool {
	*g = slices.DeleteFunc(*g, func(g guest) bool { return now-g.last > guestIdle || now-g.since > guestTenure })
	places := leastGuests + int(up/guestRate)
	fast := func(q *peer.Peer) bool { return float64(q.UpKbit)*wire.Kbit >= faster*up }
	counts := func(other *peer.Peer) bool { return !scarce || !fast(p) || fast(other) }
	switch {
	case scarce: // Copies that leave side by side take the uplink from pushes, whose blocks then need repair too.
		places--
	case fast(p):
		places += leastGuests
	}
	return backlog < crowded || g.place(p, queue, counts) < min(places, mostGuests)
}

func (g *guests) admit(now env.Time, p *peer.Peer, queue block.Ref) {
	if i := slices.IndexFunc(*g, func(other guest) bool { return other.peer == p && other.queue == queue }); i >= 0 {
		(*g)[i].last = now
	} else if len(*g) < mostGuests {
		*g = append(*g, guest{p, queue, now, now})
	}
}
