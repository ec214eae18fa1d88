package larkcast

import (
	"cmp"
	"context"
	"time"

	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

// Status returns a snapshot of the node.
func (n *Node) Status() (Status, error) {
	var s Status
	err := n.driver.Do(func() { s = n.statusOf(n.monitor.Report()) })
	if n.pool != nil {
		s.Pool = PoolStatus(n.pool.Status())
	}
	s.Notes = append(s.Notes, n.topicNotes()...)
	s.Topics, s.Peers.StreamConnections = []TopicStatus{}, n.streams.Connections()
	for _, t := range n.topics.Status() {
		s.Topics = append(s.Topics, TopicStatus(t))
	}
	return s, err
}

// statusOf gives a report its public form. Like the rest of this file, it runs on the owner.
func (n *Node) statusOf(r *health.Report) Status {
	s := Status{
		Version: version(), Network: n.network.Name, Key: n.key, Listen: n.addr.String(), Transport: Transport(r.Overlay.Transport),
		Producer: r.Chain.Producer, Voter: n.network.IsVoter(n.key),
		UptimeSeconds: r.UptimeSeconds, LagSeconds: r.LagSeconds,
		Ready: r.Chain.Ready, Unconfirmed: r.Chain.Unconfirmed, ExcludedKeys: r.ExcludedKeys,
		Notes: []Note{}, Heads: []Head{}, Ends: []Retired{}, // never null in JSON
		CatchUp: CatchUpStatus{BlocksLeft: r.Chain.BacklogBlocks, BlocksDone: r.CaughtUp},
		Disk: DiskStatus{
			Blocks: r.Store.Blocks, Bytes: r.Store.Bytes, Limit: r.Store.Limit, SavedBlocks: r.SavedBlocks, SavedBytes: r.SavedBytes,
			WriteSeconds: r.Driver.WriteTime.Seconds(), FailedSaves: r.Store.FailedSaves, DamagedBlocks: r.Store.DamagedBlocks,
		},
		Traffic: TrafficStatus{
			UpMbit: r.UpMbit, DownMbit: r.DownMbit, SentBytes: r.SentBytes, QueuedBytes: r.QueuedBytes,
			ReceivedBytes: r.Driver.ReceivedBytes, LiveBoundBytes: r.Events["relay_bound_bytes"], SocketBuffer: r.Driver.ReceiveBuffer,
		},
		Peers: PeerStatus{
			Connected: r.Overlay.Sessions, Contacts: r.Overlay.Contacts, Silent: r.Overlay.Suspects,
			Neighbors: r.Overlay.Neighbors, Buckets: append([]int{}, r.Overlay.Buckets...), Reach: string(r.Overlay.Reach),
			Punched: r.Overlay.Punched, OverTCP: r.Overlay.OverTCP, ServesTCP: n.servesTCP(),
		},
		Trusted: n.trustedStatus(&r.Overlay),
		Votes: VoteStatus{
			Cast: r.Votes.Cast, Delivered: r.Votes.Delivered, PerSecond: r.Votes.Rate, Unread: n.ballots.feed.Status().Unread, Shedding: r.Votes.Shedding,
			Groups:  r.Votes.Groups.Len(),
			Starved: r.Votes.Starved, SecondsWithoutPeers: r.Votes.WithoutPeers.Seconds(), SecondsWithoutCensus: r.Votes.WithoutCensus.Seconds(),
		},
		BlockLatency: Histogram(r.BlockLatency), LateBlocks: LateBlocks(r.LateBlocks), Drops: r.Drops, Events: r.Events,
	}
	s.Calls = map[string]Calls{}
	for callee, counts := range r.Calls {
		s.Calls[callee] = Calls(counts)
	}
	for _, note := range r.Notes {
		s.Notes = append(s.Notes, Note(note))
	}
	for _, h := range n.core.Chain.Heads() {
		head := stream.Head(n.store, h.Producer)
		s.Heads = append(s.Heads, Head{BlockID: BlockID(head), First: n.store.Base(h.Producer), Known: max(h.Known, head.Seq)})
		for _, end := range n.store.BranchEnds(h.Producer, network.MaxEnds) {
			s.Ends = append(s.Ends, network.EndAt(end))
		}
	}
	if left := r.Chain.TimeLeft(); left > 0 && s.CatchUp.BlocksLeft > 0 {
		s.CatchUp.SecondsLeft = new(left.Seconds())
	}
	if r.Store.Err != nil {
		s.Disk.Error = r.Store.Err.Error()
	}
	if r.Overlay.Address.IsValid() {
		s.Peers.Address = r.Overlay.Address.String()
	}
	return s
}

// observe shows the node to its monitor.
func (n *Node) observe() health.Node {
	return health.Node{
		Core: n.core, Driver: n.driver, Store: n.store, Network: n.network, Judges: n.judges, Calls: &n.calls,
		DataDir: n.config.DataDir, Damage: n.folder.damage, RefusedEdit: n.refusedEdit, Unreached: n.unreached(), HeldBack: n.heldBack(), Presumed: n.presumed(),
		TCP: n.connections(), TCPRefusal: n.tcpRefusal,
		Drops: map[string]uint64{
			"slow_vote_reader": n.ballots.feed.Status().Slow, "vote_max_age": n.ballots.feed.Status().TooOld, "log_line": n.log.Dropped(),
		},
	}
}

// unreached returns a position from which a waiting stream was opened, if the node should have come to it by now and has not.
func (n *Node) unreached() *store.Position {
	for waiting := range n.waiting.Range {
		if s := waiting.(*BlockStream); time.Since(s.opened) >= stream.Patience {
			for _, at := range s.ahead {
				if n.network.IsProducer(at.Producer) && n.store.Ahead(at) {
					return &at
				}
			}
		}
	}
	return nil
}

// heldBack returns blocks that a waiting stream has held back for longer than a catch-up explains, or nil.
func (n *Node) heldBack() *stream.HeldBack {
	for _, value := range n.holding.Range {
		if held := value.(stream.HeldBack); n.waits.Overdue(held) {
			return &held
		}
	}
	return nil
}

// readiness returns nil or ErrNotReady with its reason.
func (n *Node) readiness() error {
	if n.core.Chain.Ready() {
		return nil
	}
	return errorOf(ErrNotReady, "%v: %s", ErrNotReady, health.UnreadyNote(n.core.Chain.Why()).Text)
}

// Healthy is [Node.Ready] for a load balancer or a probe. It also returns [ErrNotReady] while the node's readers go without, though
// it may still publish: once one of [Config.Judges] has failed for 10 s, or while another node with its key has all its sessions.
func (n *Node) Healthy() (err error) {
	if closed := n.driver.Do(func() { err = cmp.Or(n.deafness(), n.readiness()) }); closed != nil {
		return closed
	}
	return err
}

func (n *Node) deafness() error {
	for _, j := range n.judges {
		if j.Down != nil && j.Down() {
			return errorOf(ErrNotReady, "%v: the application's judge of %s keeps failing", ErrNotReady, j.Of)
		}
	}
	// Two peers can feign a twin, but not the silence of all.
	if n.core.Votes.Deaf() && n.core.Overlay.Status().Twin {
		return errorOf(ErrNotReady, "%v: another node runs with its key, and has taken its sessions", ErrNotReady)
	}
	return nil
}

// timedJudge returns a judge whose calls are counted, or nil for nil.
func timedJudge[T any](calls *health.Calls, as health.Callee, judge func(context.Context, []T) ([]Verdict, error)) func(context.Context, []T) ([]Verdict, error) {
	if judge == nil {
		return nil
	}
	return func(ctx context.Context, items []T) ([]Verdict, error) {
		defer calls.Ended(as, time.Now())
		return judge(ctx, items)
	}
}
