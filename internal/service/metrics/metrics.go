// Package metrics shows a node's status in the Prometheus format. It keeps no counts of its own.
package metrics

import (
	"net/http"
	"strconv"

	"golang.org/x/sync/singleflight"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// maxHeads caps the series of head_seq, since a network may list 200,000 producers. The status has them all.
const maxHeads = 1000

// Source is a node.
type Source interface {
	Status() (larkcast.Status, error)
}

// Handler serves the metrics of a node and of its process.
func Handler(node Source) http.Handler {
	// Anybody may scrape, and each snapshot takes the node's event loop, so scrapes that overlap share one.
	var scrapes singleflight.Group
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		text, _, _ := scrapes.Do("", func() (any, error) { return gather(node).text(), nil })
		w.Header().Set("Content-Type", contentType)
		_, _ = w.Write(text.([]byte)) // the scraper has gone
	})
}

func gather(node Source) page {
	p := page{}
	p.goRuntime()
	p.goMemory()
	p.process()
	if s, err := node.Status(); err == nil { // a node that has stopped still has a process
		writer{p}.node(&s)
	}
	return p
}

// writer adds a node's metrics to a page, under the prefix.
type writer struct{ page page }

const prefix = "larkcast_"

func (w writer) node(s *larkcast.Status) {
	w.health(s)
	w.blocks(s)
	w.link(s)
	w.peers(&s.Peers)
	w.trusted(&s.Trusted)
	w.counter("votes_cast_total", "Votes that this node signed.", s.Votes.Cast)
	w.counter("votes_delivered_total", "Votes delivered here. That is all votes only while the node takes 256 groups.", s.Votes.Delivered)
	w.gauge("vote_groups", "How many of the 256 groups of votes the node takes.", float64(s.Votes.Groups))
	w.gauge("votes_unread", "Delivered votes that wait for the slowest stream.", float64(s.Votes.Unread))
	w.gauge("votes_without_peers_seconds", "The sum of this run's stretches of over 5 s in which no peer answered.", s.Votes.SecondsWithoutPeers)
	w.gauge("votes_without_census_seconds", "Time for which lost votes may be uncounted, since no peer's count covers it.", s.Votes.SecondsWithoutCensus)
	if s.Pool.Limit > 0 {
		w.gauge("pool_bytes", "What the node's own pool of transactions takes.", float64(s.Pool.Bytes))
		w.counter("pool_added_total", "Transactions put in that pool.", s.Pool.Added)
		w.counter("pool_dropped_total", "Those that had to make room before a block had used them.", s.Pool.Dropped)
	}
	for _, t := range s.Topics {
		w.gauge("topic_peers", "Subscribers of each topic that this node has a link with.", float64(t.Peers), "topic", t.Name)
		w.gauge("topic_unsent", "This node's posts that no peer has taken yet.", float64(t.Unsent), "topic", t.Name)
	}
	w.counters(s)
}

func (w writer) health(s *larkcast.Status) {
	w.gauge("info", "Always 1.", 1, "version", s.Version, "network", s.Network, "key", s.Key.String())
	ready := 0.0
	if s.Ready {
		ready = 1
	}
	w.gauge("ready", "1 once the node has checked its heads and caught up.", ready)
	w.gauge("transport", "1 for what carries most of the sessions that the node has opened: udp or tcp.", 1, "transport", string(s.Transport))
	w.gauge("lag_seconds", "How long the node has lately had to wait for a processor.", s.LagSeconds)
	for callee, calls := range s.Calls {
		w.counter("calls_total", "Calls to the application's judges and signers that have ended.", calls.Count, "callee", callee)
		w.counter("slow_calls_total", "Those of them that took over 100 ms.", calls.Slow, "callee", callee)
		w.page.counter(prefix+"call_seconds_total", "The time that all of them took.", calls.SumSeconds, "callee", callee)
	}
	codes := map[string]bool{} // several notes can have one code
	for _, note := range s.Notes {
		codes[note.Code] = true
	}
	for code := range codes {
		w.gauge("note", "1 for each kind of finding that `larkcast status` explains.", 1, "code", code)
	}
}

func (w writer) blocks(s *larkcast.Status) {
	w.histogram("block_latency_seconds", "From the publish call until the block is on this disk, for all blocks published elsewhere while the node ran.", &s.BlockLatency)
	for cause, count := range s.LateBlocks.ByCause {
		w.counter("late_blocks_total", "Blocks that took over 1.5 s, by what took most of the time.", count, "cause", cause)
	}
	w.counter("late_blocks_not_logged_total", "Late blocks that came too fast for each to be logged.", s.LateBlocks.NotLogged)
	w.gauge("heads", "Producers that have a head here, with a series in head_seq or not.", float64(len(s.Heads)))
	for _, head := range s.Heads[:min(len(s.Heads), maxHeads)] {
		w.gauge("head_seq", "The last block of each producer that can be delivered.", float64(head.Seq), "producer", head.Producer.String())
	}
	w.gauge("catch_up_backlog_blocks", "Blocks that peers offer and this node lacks.", float64(s.CatchUp.BlocksLeft))
	w.gauge("excluded_keys", "Removed keys of which this node goes without blocks, though no seal ends them at a named block.", float64(s.ExcludedKeys))
	w.gauge("unconfirmed_blocks", "This node's own blocks that are pending.", float64(s.Unconfirmed))
	w.counter("saved_blocks_total", "Blocks saved.", s.Disk.SavedBlocks)
	w.counter("saved_bytes_total", "Bytes of the blocks saved.", s.Disk.SavedBytes)
	w.counter("failed_saves_total", "Saves that the disk or its limit refused.", s.Disk.FailedSaves)
	w.counter("damaged_blocks_total", "Blocks found damaged on disk.", s.Disk.DamagedBlocks)
	w.gauge("disk_bytes", "Bytes that blocks take on disk.", float64(s.Disk.Bytes))
	w.gauge("disk_limit_bytes", "The most that they may take, or 0 for the whole disk.", float64(s.Disk.Limit))
	w.gauge("disk_write_seconds", "How long a write and its sync have lately taken, less their waits for a processor.", s.Disk.WriteSeconds)
}

func (w writer) link(s *larkcast.Status) {
	t := &s.Traffic
	for class, sent := range t.SentBytes {
		w.counter("sent_bytes_total", "Bytes put on the wire, by class.", sent, "class", class)
		w.gauge("queued_bytes", "Bytes that wait for the uplink, by class.", float64(t.QueuedBytes[class]), "class", class)
	}
	w.counter("live_bound_bytes_total", "The most that the promise on upload allowed for the live class.", t.LiveBoundBytes)
	w.counter("received_bytes_total", "Bytes read from the socket.", t.ReceivedBytes)
	const help = "What the node believes that its link carries."
	w.gauge("link_bytes_per_second", help, t.UpMbit*wire.Mbit, "direction", "up")
	w.gauge("link_bytes_per_second", help, t.DownMbit*wire.Mbit, "direction", "down")
}

func (w writer) trusted(t *larkcast.TrustedStatus) {
	kept := 0.0
	for _, node := range t.Nodes {
		if node.State == "kept" {
			kept++
		}
	}
	w.gauge("trusted_nodes", "Trusted nodes that this one may call.", float64(len(t.Nodes)))
	w.gauge("trusted_sessions", "Those of them that answer on a session which is always kept.", kept)
	w.gauge("trusted_callers", "Nodes that keep a session with this one, if the network file lists it as trusted.", float64(t.Callers))
}

func (w writer) peers(p *larkcast.PeerStatus) {
	w.gauge("peers", "Peers with a session.", float64(p.Connected))
	w.gauge("tcp_peers", "Those of them whose session is on TCP.", float64(p.OverTCP))
	w.gauge("contacts", "Peers in the routing table.", float64(p.Contacts))
	w.gauge("silent_contacts", "Contacts that have missed an answer.", float64(p.Silent))
	w.gauge("neighbors", "The nearest nodes, which are all known.", float64(p.Neighbors))
	for bucket, contacts := range p.Buckets {
		w.gauge("bucket_contacts", "Contacts in each bucket beyond the neighbours.", float64(contacts), "bucket", strconv.Itoa(bucket))
	}
}

// gauge and counter take labels as a name, then its value, and so on.
func (w writer) gauge(name, help string, value float64, labels ...string) {
	w.page.gauge(prefix+name, help, value, labels...)
}

func (w writer) counter(name, help string, value uint64, labels ...string) {
	w.page.counter(prefix+name, help, float64(value), labels...)
}

func (w writer) histogram(name, help string, h *larkcast.Histogram) {
	name = prefix + name
	var lines []string
	for i, bound := range h.BoundsSeconds {
		lines = append(lines, sample(name+"_bucket", float64(h.Within[i]), "le", number(bound)))
	}
	w.page.add(name, "histogram", help, append(lines, sample(name+"_bucket", float64(h.Count), "le", "+Inf"),
		sample(name+"_sum", h.SumSeconds), sample(name+"_count", float64(h.Count)))...)
}
