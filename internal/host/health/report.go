// Package health tells operators how a node is doing. It gathers the numbers of the node's parts into a report,
// explains them in notes, and logs late blocks and lasting troubles. The protocol decides nothing by it.
package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/host/driver"
	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Node is what a report is made from.
type Node struct {
	Core    *core.Node
	Driver  *driver.Driver
	Store   *store.Store
	Network *network.Network
	DataDir string
	// Damage has a note for each file that the start went on without.
	Damage []Note
	// RefusedEdit is why the network file was last refused, or nil.
	RefusedEdit error
	Judges      []Judge
	Calls       *Calls
	// Unreached is a waiting stream's position that the node should have come to by now, or nil.
	Unreached *store.Position
	// HeldBack is blocks that a waiting stream has long held back, or nil.
	HeldBack *stream.HeldBack
	// Presumed is blocks that a stream has passed over on the word of an old position, or nil.
	Presumed *Presumed
	// TCP is the state of the connections, and TCPRefusal why their port could not be opened, or nil.
	TCP        tcp.Stats
	TCPRefusal error
	// Drops are those that neither the core nor the driver counts.
	Drops map[string]uint64
}

// Presumed is some held blocks of a producer that a reader is taken to have had, with no proof.
type Presumed struct {
	Producer ident.Key
	position.Span
}

// Report is a node's state at one moment. The fields of the public Status say what its numbers mean.
type Report struct {
	Chain   chain.Status
	Overlay overlay.Status
	Votes   votes.Status
	Store   store.Stats
	Driver  driver.Stats

	UptimeSeconds, LagSeconds float64
	UpMbit, DownMbit          float64
	// UpCeilingMbit is the rate beyond which the uplink has been losing data, or zero.
	UpCeilingMbit           float64
	SentBytes, QueuedBytes  map[string]uint64 // by class
	SavedBlocks, SavedBytes uint64
	CaughtUp                uint64 // blocks fetched since the node fell behind
	BlockLatency            Histogram
	LateBlocks              LateBlocks
	Calls                   map[string]CallCounts // by callee
	failingSigners          []Note
	Drops, Events           map[string]uint64
	Notes                   []Note
	ExcludedKeys            int
}

// LateBlocks counts the blocks that were late.
type LateBlocks struct {
	ByCause   map[string]uint64
	NotLogged uint64
}

// Histogram is a distribution of times. Within[i] counts those of at most BoundsSeconds[i].
type Histogram struct {
	Count         uint64
	SumSeconds    float64
	BoundsSeconds []float64
	Within        []uint64
}

// over counts the times above one of the bounds.
func (h *Histogram) over(bound float64) uint64 {
	if i := slices.Index(h.BoundsSeconds, bound); i >= 0 {
		return h.Count - h.Within[i]
	}
	return 0
}

// Report returns the node's state now. The caller may keep it.
func (m *Monitor) Report() *Report {
	n := m.observe()
	up, down := n.Core.Uplink.Rates()
	r := &Report{
		Chain: n.Core.Chain.Status(), Overlay: n.Core.Overlay.Status(), Votes: n.Core.Votes.Status(),
		Store: n.Store.Stats(), Driver: n.Driver.Stats(),
		UptimeSeconds: m.env.Now().Seconds(), LagSeconds: m.env.Lag().Seconds(),
		UpMbit: up / wire.Mbit, DownMbit: down / wire.Mbit, SentBytes: map[string]uint64{}, QueuedBytes: map[string]uint64{},
		SavedBlocks: m.savedBlocks, SavedBytes: m.savedBytes, BlockLatency: m.latency, LateBlocks: m.lateBlocks(),
	}
	r.UpCeilingMbit = n.Core.Link.Remember().Ceiling / wire.Mbit
	r.BlockLatency.BoundsSeconds, r.BlockLatency.Within = slices.Clone(latencyBounds), slices.Clone(m.latency.Within)
	if r.Chain.BacklogBlocks == 0 {
		m.fetchedBefore = r.Chain.Fetched
	}
	r.CaughtUp = r.Chain.Fetched - m.fetchedBefore
	for i, sent := range n.Core.Uplink.Sent() {
		class := wire.Class(i)
		r.SentBytes[class.String()], r.QueuedBytes[class.String()] = sent, uint64(n.Core.Uplink.Backlog(class))
	}
	r.Calls, r.failingSigners = n.Calls.counts(), signerNotes(n.Calls.signers)
	r.ExcludedKeys = n.excludedKeys(r.Chain.Excluded)
	r.Drops, r.Events = n.counts(&r.Driver)
	r.Notes = slices.Concat(
		diagnose(r, m.earlier(), r.Chain.Why), limitNotes(n.Core.Chain.Limited(), r.Store.Laggards),
		producerNotes(&r.Chain), n.PublishNotes(&r.Chain.Status), peerNotes(&r.Overlay, n.Network.Name), m.twinNotes(), n.retiredNotes(&r.Chain),
		n.folderNotes(), roomNotes(n.Store.AwaitingRoom()), checkpointNotes(&r.Chain), n.positionNotes(r.Chain.Ready),
	)
	r.Notes = slices.Concat(r.Notes, judgeNotes(n.Judges), callNotes(r, m.earlier()), trustedNotes(&r.Overlay), hiddenTrustedNotes(&r.Overlay))
	if n.TCPRefusal != nil {
		r.Notes = append(r.Notes, Note{"tcp_port", fmt.Sprintf("Nodes that have no UDP cannot call this one: %v. Free that port and restart, or set transport to udp.", n.TCPRefusal)})
	}
	if n.RefusedEdit != nil {
		r.Notes = append(r.Notes, Note{"network_file", fmt.Sprintf("The node keeps the last good network file: %v.", n.RefusedEdit)})
	}
	return r
}

// counts sorts the core's counters, and adds the drops that happen outside it.
func (n Node) counts(measured *driver.Stats) (drops, events map[string]uint64) {
	drops = map[string]uint64{
		"kernel_receive": measured.ReceiveDrops, "kernel_send": measured.SendDrops, "send_error": measured.SendErrors,
		"kernel_queue": measured.QueueDrops, "host_queue": measured.HostQueueDrops, "unreachable": measured.Unreachable,
		"tcp_queue": n.TCP.QueueDrops, "tcp_no_connection": n.TCP.NoConnection, "tcp_evicted": n.TCP.Evicted, "tcp_malformed": n.TCP.Malformed,
	}
	maps.Copy(drops, n.Drops)
	events = map[string]uint64{}
	for name, count := range n.Driver.Env.Counts() {
		if cause, dropped := strings.CutPrefix(string(name), "drop_"); dropped {
			drops[cause] = count
		} else {
			events[string(name)] = count
		}
	}
	return drops, events
}
