package publish

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// MaxRequests bounds the requests about one producer: the trusted ones, and apart from them the others.
	MaxRequests = 64
	requestFor  = 10 * time.Second
)

// ask is a producer's request for a receipt. It is answered once the block is whole here.
type request struct {
	from     *peer.Peer
	confirm  *wire.Confirm
	signed   *signedRequest // or nil
	at       env.Time
	trusted  bool // it is from the producer's own node or a private peer
	answered bool // it is kept on only to pass back the receipts and objections of others
	inwards  bool // it has been relayed to private peers
	// awaited has the peers to which it was relayed, and whose receipts have yet to be passed back.
	awaited []*peer.Peer
	// volunteerAt is from when this node may offer again to fetch passed blocks for it, and offered says that the last offer is unanswered.
	volunteerAt env.Time
	offered     bool
	keptUntil   env.Time // it lasts until then, for a keeper's sake
}

// open reports whether a request still stands.
func (a *request) open(now env.Time) bool { return now <= max(a.at+requestFor, a.keptUntil) }

// OnConfirm takes a request for a receipt.
func (rc *Receipts) OnConfirm(from *peer.Peer, m *wire.Confirm) { rc.take(from, m, nil) }

func (rc *Receipts) take(from *peer.Peer, m *wire.Confirm, signed *signedRequest) {
	rc.wants.NoteHolder(from, m.Block, false)
	l := rc.logs.Named(m.Producer)
	if l == nil {
		rc.node.Env.Count("drop_confirm_unlisted")
		return
	}
	m = new(*m) // a message never changes once sent
	m.Earlier = m.Earlier[:min(len(m.Earlier), wire.MaxStretches)]
	for _, s := range m.Earlier {
		if s.Last >= l.Base && rc.node.Store.ByRef(s.Block) == nil {
			rc.wants.NoteHolder(from, s.Block, false)
		}
	}
	m.Replaced = m.Replaced[:min(len(m.Replaced), wire.MaxReplaced)]
	for _, v := range m.Replaced {
		if v.Seq >= l.Base {
			rc.wants.NoteHolder(from, v.Block, false)
		}
	}
	a := request{from: from, confirm: m, signed: signed, at: rc.node.Now(), trusted: from.Key == l.Key || rc.node.IsPrivate(from)}
	if m.Relay {
		rc.relay(&a, l, rc.node.Contacts())
		rc.relayInwards(&a, l)
	}
	rc.keepRequest(l, a)
	rc.AnswerRequests(l)
	rc.Object(from, l)
}

// relay asks some of the given peers for receipts on a producer's behalf. They can get a replaced block only
// through this node, so they are not asked for one that it does without.
func (rc *Receipts) relay(a *request, l *log.Log, peers []*peer.Peer) {
	from, m := a.from, a.confirm
	onward := &wire.Confirm{Producer: m.Producer, Block: m.Block, Salt: m.Salt, Linked: m.Linked, Pending: m.Pending, Earlier: m.Earlier, Sign: m.Sign}
	onward.Replaced = slices.DeleteFunc(slices.Clone(m.Replaced), func(v wire.Version) bool {
		return v.Seq < rc.neededFrom(l, l.Base, m) || rc.excused(l, v)
	})
	asked := rc.node.Sample(peers, block.MaxBeta, func(p *peer.Peer) bool { return p == from })
	if !rc.node.Spend(from, len(asked)*uplink.WireSize(onward)) {
		return
	}
	for _, p := range asked {
		rc.node.Uplink.Send(p, wire.Control, onward)
	}
	a.awaited = append(a.awaited, asked...)
}

// relayInwards passes one private peer's request to the others, if they are needed. Nobody else may learn of them.
func (rc *Receipts) relayInwards(a *request, l *log.Log) {
	if !a.inwards && rc.node.IsPrivate(a.from) && rc.NeedsPrivatePeers(a.at) {
		a.inwards = true
		rc.relay(a, l, rc.node.Table.Private())
	}
}

// NeedsPrivatePeers reports whether a sentry's private peers are to be asked for receipts. Their copies are out of reach while it
// is down, so that takes too few contacts. Most nodes must have been heard since a time, or a site that is cut off would confirm by itself.
func (rc *Receipts) NeedsPrivatePeers(since env.Time) bool {
	answers := func(p *peer.Peer) bool { return !p.Gone && !p.Suspect() }
	return len(rc.node.Table.Private()) > 0 && log.Count(rc.node.Contacts(), answers) < rc.node.Network.Confirmations &&
		quorum.OverHalf(rc.memory.HeardSince(since))
}

// keepRequest adds a request, in place of the one that it repeats. If there is no room, the peer that has the most loses its oldest.
func (rc *Receipts) keepRequest(l *log.Log, a request) {
	open := rc.requests.Of(l)
	repeated := func(old request) bool {
		return old.from == a.from && old.confirm.Block == a.confirm.Block && (old.signed == nil) == (a.signed == nil)
	}
	if i := slices.IndexFunc(open.all, repeated); i >= 0 {
		a.awaited = append(a.awaited, open.all[i].awaited...)
		a.awaited = a.awaited[:min(len(a.awaited), MaxRequests)]
		open.all = slices.Delete(open.all, i, i+1)
	}
	open.all = append(open.all, a)
	if a.confirm.Relay {
		rc.relayed = slices.DeleteFunc(rc.relayed, func(other *log.Log) bool { return other == l })
		rc.relayed = env.AppendLatest(rc.relayed, log.MaxTracked, l)
	}
	if log.Count(open.all, func(other request) bool { return other.trusted == a.trusted }) <= MaxRequests {
		return
	}
	var greediest *peer.Peer
	held := map[*peer.Peer]int{}
	for _, other := range open.all {
		if other.trusted != a.trusted {
			continue
		}
		held[other.from]++
		if held[other.from] > held[greediest] {
			greediest = other.from
		}
	}
	oldest := slices.IndexFunc(open.all, func(other request) bool { return other.from == greediest })
	open.all = slices.Delete(open.all, oldest, oldest+1)
}

// AnswerRequests sends the receipts that have become due.
func (rc *Receipts) AnswerRequests(l *log.Log) {
	open := rc.requests.Of(l)
	for i := range open.all {
		a := &open.all[i]
		a.answered = a.answered || rc.vouch(a)
	}
	open.all = slices.DeleteFunc(open.all, func(a request) bool { return !a.open(rc.node.Now()) })
}

// vouch answers a request if the block and its predecessors are on disk, and reports whether they are.
func (rc *Receipts) vouch(a *request) bool {
	h := rc.node.Store.HeaderByRef(a.confirm.Block)
	if h == nil {
		return false
	}
	l := rc.logs.Of(h.Producer)
	if l == nil || h.Seq < l.Base || h.Seq > l.Through {
		return false
	}
	if !rc.holdsBranch(l, h, a.confirm) {
		return false
	}
	lost, seeking := rc.seekUnnamed(l, h, a.confirm)
	if seeking {
		return false
	}
	if gone := rc.lostBelow(l, h, a.confirm); gone != 0 {
		lost = max(lost, gone)
	} else if rc.lacksBodies(l, h, a) {
		return false
	}
	// Reading an old block costs the disk, so the asker pays for it.
	if age, _ := rc.node.Store.Age(h, rc.node.Now()); age > log.LateAfter && !rc.node.Charge(a.from, log.RequestCost*4) {
		rc.node.Env.Count("drop_chain_answer_budget")
		return true
	}
	base, asked := rc.bodiesFrom(h, max(l.Base, rc.logs.Linked(l, h))), *a
	rc.node.Bulk.Read(h, a.confirm.Block, func(body []byte) {
		salt := asked.confirm.Salt
		rc.give(asked, h, &wire.Receipt{Block: asked.confirm.Block, Replica: rc.node.Self, Sample: SampleOf(body, salt), Echo: wire.EchoOf(salt), Base: base, Lost: lost})
	})
	return true
}

// holdsBranch reports whether the node has the predecessors that a request asks for, from its base on. Unconfirmed ones
// that it has skipped count too, and it has those fetched: a checkpoint does not show that anybody else has saved them.
func (rc *Receipts) holdsBranch(l *log.Log, h *block.Header, m *wire.Confirm) bool {
	from := rc.neededFrom(l, h.Seq, m)
	stretches := slices.Concat([]wire.Stretch{{Block: m.Block, First: m.Linked, Last: h.Seq}}, m.Earlier)
	for _, v := range m.Replaced {
		if !rc.excused(l, v) {
			stretches = append(stretches, wire.Stretch{Block: v.Block, First: v.Seq, Last: v.Seq})
		}
	}
	for _, s := range stretches {
		last, first := rc.node.Store.HeaderByRef(s.Block), max(from, s.First)
		switch {
		case s.Last < from:
		case first < l.Base && !rc.logs.HoldsDownTo(last, first):
			rc.logs.ReclaimFrom(l, first)
			return false
		case last == nil || rc.logs.Linked(l, last) > first:
			return false
		}
	}
	return true
}

// seekUnnamed seeks the missing predecessors that lie below all that a request names: a producer whose history begins above
// them cannot. It returns the highest that no peer has and nothing replaces, or zero, and whether any may yet come.
func (rc *Receipts) seekUnnamed(l *log.Log, h *block.Header, m *wire.Confirm) (lost uint64, seeking bool) {
	from, named := rc.neededFrom(l, h.Seq, m), m.Linked
	for _, s := range m.Earlier {
		if s.First < named {
			h, named = rc.node.Store.HeaderByRef(s.Block), s.First
		}
	}
	for _, v := range m.Replaced {
		named = min(named, v.Seq)
	}
	if h == nil || named <= from {
		return 0, false
	}
	orphans := rc.logs.Trace(l, h).Orphans
	if from < l.Base {
		if root := rc.logs.Root(h); !rc.logs.PastWindow(root) {
			orphans = append(orphans, root)
			// The search takes a round trip for each. The further it has had to go, the more are fetched ahead of it.
			if root.Seq < l.Base && from < root.Seq {
				rc.logs.ReclaimFrom(l, root.Seq-min(root.Seq-from, aheadOfSearch*(l.Base-root.Seq)))
			}
		}
	}
	for _, child := range orphans {
		switch {
		case child.Seq > named || child.Seq <= from:
		case rc.wants.SeekPredecessor(l, child):
			seeking = true
		case rc.logs.NeedsPredecessor(child):
			lost = max(lost, child.Seq-1)
		}
	}
	return lost, seeking
}

// aheadOfSearch is how many skipped blocks are fetched for each that a request has needed so far. More confirm
// sooner, and fetch more in vain if other replicas confirm first.
const aheadOfSearch = 8

// neededFrom returns the lowest number that a request needs here, going by the run of held blocks around seq.
func (rc *Receipts) neededFrom(l *log.Log, seq uint64, m *wire.Confirm) uint64 {
	held, found := rc.node.Store.RangeFrom(l.Key, seq)
	if !found {
		held.First = l.Base
	}
	if m.Pending != 0 && rc.logs.SkippedTo(l, held.First) {
		return min(l.Base, m.Pending)
	}
	return l.Base
}

// excused reports whether the node does without a replaced block of its history. One that it has skipped is taken back first.
func (rc *Receipts) excused(l *log.Log, v wire.Version) bool {
	return v.Seq >= l.Base && rc.node.Store.ByRef(v.Block) == nil && rc.wants.CannotTake(l, v.Block)
}

// PassReceipt hands a peer's receipt to the producer that asked this node to relay it, whether or not this node has the block.
// It does so once for each question, which bounds the work.
func (rc *Receipts) PassReceipt(from *peer.Peer, m *wire.Receipt) {
	if m.Replica != from.Key {
		return
	}
	m = new(*m) // a message never changes once sent
	m.Place, m.KnownMillis = wire.PlaceOf(from.Addr), uint32(min(max((rc.node.Now()-from.Met).Milliseconds(), 1), math.MaxUint32))
	if rc.node.IsPrivate(from) {
		m.Place, m.KnownMillis = 0, 0 // its address is a secret, and it cannot change its key unnoticed
	}
	rc.relayed = slices.DeleteFunc(rc.relayed, func(l *log.Log) bool {
		return !slices.ContainsFunc(rc.requests.Of(l).all, func(a request) bool { return a.confirm.Relay && a.open(rc.node.Now()) })
	})
	for _, l := range rc.relayed {
		for i := range rc.requests.Of(l).all {
			if a := &rc.requests.Of(l).all[i]; a.confirm.Block == m.Block && slices.Contains(a.awaited, from) {
				a.awaited = slices.DeleteFunc(a.awaited, func(p *peer.Peer) bool { return p == from })
				rc.node.Answer(a.from, m)
				rc.relayInwards(a, l)
			}
		}
	}
}

// SampleOf returns the bytes of body that salt picks.
func SampleOf(body []byte, salt uint64) (s wire.Sample) {
	for i := range s {
		s[i] = body[log.Mix(salt+uint64(i))%uint64(len(body))]
	}
	return s
}
