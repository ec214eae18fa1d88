package peers

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

// A TCP connection or a router's deep buffer queues what a slow link cannot take. So all that a node is told, of heads and of ages,
// may be seconds old. Each try of a Digest has its own nonce, so the answer shows how old. See journal/tcp.md.

// delayPeers is how many peers' latest answers are compared. More resist more slow peers, and show a delay later.
const delayPeers = 5

// delays is how long answers have waited on their way.
type delays struct {
	latest []delay // oldest first, one for each peer
	peaks  []peak  // the medians that no later one has reached, oldest first
}

type peak struct {
	at   env.Time
	held time.Duration
}

type delay struct {
	from *peer.Peer
	held time.Duration
}

// note takes the answer of a chosen peer to a Digest that left at asked.
func (d *delays) note(from *peer.Peer, asked, now env.Time) {
	sample := delay{from, now - asked - from.LeastRTT()}
	d.latest = env.AppendLatest(slices.DeleteFunc(d.latest, func(old delay) bool { return old.from == from }), delayPeers, sample)
	all := make([]time.Duration, 0, delayPeers)
	for _, s := range d.latest {
		all = append(all, s.held)
	}
	median, _ := quorum.Median(all, len(all))
	shown := min(median, sample.held) // a prompt answer does not renew the wait of earlier ones
	d.peaks = slices.DeleteFunc(d.peaks, func(p peak) bool { return p.held <= shown || now-p.at > log.LateAfter })
	d.peaks = append(d.peaks, peak{now, shown})
}

// Delay returns the longest that most answers have waited on their way, within LateAfter of the latest.
func (tb *Table) Delay() time.Duration {
	if len(tb.delays.peaks) == 0 {
		return 0
	}
	return tb.delays.peaks[0].held
}
