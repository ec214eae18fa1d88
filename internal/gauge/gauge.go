// Package gauge learns what the node's own link carries. Trains of datagrams measure each direction
// now and then, and marks amid bulk data notice at once when the uplink carries less than believed.
package gauge

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	guessUp, guessDown = 20 * wire.Mbit, 100 * wire.Mbit
	// draws is how many contacts are compared to find a fast one. Taking the fastest of all would hand
	// every measurement to whoever boasts most.
	draws = 16
)

// Config is what a gauge needs.
type Config struct {
	Env *env.Env
	// UpMbit and DownMbit are the configured rates: believed until a measurement is far below them,
	// and never exceeded. Zero is unknown.
	UpMbit, DownMbit float64
}

// Gauge implements uplink.Gauge.
type Gauge struct {
	env    *env.Env
	table  peer.Table
	uplink uplink.Sender
	busy   func() bool

	up, down estimate
	trains
	marks
}

// New returns a gauge that believes the configured rates. It measures nothing until Start.
func New(c Config) *Gauge {
	return &Gauge{
		env:   c.Env,
		up:    newEstimate(c.UpMbit*wire.Mbit, guessUp),
		down:  newEstimate(c.DownMbit*wire.Mbit, guessDown),
		marks: marks{share: 1},
	}
}

// Start begins to measure. Trains wait while busy reports that a block is arriving.
func (g *Gauge) Start(table peer.Table, sender uplink.Sender, busy func() bool) {
	g.table, g.uplink, g.busy = table, sender, busy
	g.arriving = map[*peer.Peer]*arrival{}
	g.pause = firstPause
	g.next = g.env.After(firstPause, g.measure)
}

// Rates implements uplink.Gauge.
func (g *Gauge) Rates() (up, down float64) { return g.up.rate * g.share, g.down.rate }

// Handle takes a message of the link family.
// waited is how long ago the message arrived: a busy node must not take its own delay for the link's.
func (g *Gauge) Handle(from *peer.Peer, m wire.Message, waited time.Duration) {
	arrived := g.env.Now() - waited
	switch m := m.(type) {
	case *wire.Train:
		g.onTrain(from, m, arrived)
	case *wire.TrainAsk:
		g.onAsk(from, int(m.Count))
	case *wire.TrainRate:
		g.sample(&g.up, from, float64(m.Kbit)*wire.Kbit, from.DownKbit)
	case *wire.Mark:
		g.uplink.Reply(from, &wire.MarkSeen{ID: m.ID, Clock: uint32(arrived.Microseconds())})
	case *wire.MarkSeen:
		g.onMarkSeen(from, m)
	}
}

// fastPeer returns the best of a few contacts by score, or nil.
func (g *Gauge) fastPeer(score func(*peer.Peer) float64) (best *peer.Peer) {
	contacts := g.table.Within(ident.Subtree{})
	for range min(draws, 2*len(contacts)) {
		p := contacts[g.env.Rand.IntN(len(contacts))]
		if p.Usable(g.env.Now()) && (best == nil || score(p) > score(best)) {
			best = p
		}
	}
	return best
}
