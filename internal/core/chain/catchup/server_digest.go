package catchup

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/trust"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// bareAfter is how long a recorded header's block has to turn up before the header is passed on without it.
	bareAfter = 2 * time.Second
	// maxPassedOn is how many such headers are sent for one answer.
	maxPassedOn = 8
)

// OnDigest answers with the heads of the parts whose sums differ.
func (sr *Server) OnDigest(from *peer.Peer, m *wire.Digest) {
	sr.showOwnTop(from, m)
	ready := sr.node.Sync.Ready() && (m.KeyQuery == nil || m.KeyQuery.Start == 0 || sr.records.RunKeyQuery(from, m.KeyQuery))
	reply := &wire.Heads{Nonce: m.Nonce, Ready: ready, Blind: sr.heads.BlindTo(m.KeyQuery), Querying: sr.node.Sync.Ready() && !ready}
	reply.PeersLost, reply.InMinority = sr.memory.PeersLost(), sr.memory.InMinority() || m.Doubt && sr.node.Sync.Ready() && sr.memory.MayBeInMinority()
	if m.Doubt && sr.node.Sync.Ready() {
		reply.Census = sr.memory.Census()
	}
	reply.Trails, reply.NotSaving = sr.tracker.Trails(), sr.tracker.NotSaving()
	reply.Unsure = m.WithinMillis != 0 && sr.node.Sync.Ready() && sr.memory.UnsureWithin(time.Duration(m.WithinMillis)*time.Millisecond)
	sr.addHeads(reply, m, m.Nonce, wire.MaxMessage, func(l *log.Log) bool { return signsFor(from, m, l) })
	sr.node.Answer(from, reply)
}

// addHeads fills an answer of up to limit bytes. withTop picks the producers whose highest headers it has too.
func (sr *Server) addHeads(reply *wire.Heads, m *wire.Digest, salt uint32, limit int, withTop func(*log.Log) bool) {
	for i, sum := range sr.logs.SumsOf(m.Range, m.All, salt) {
		if sum == m.Sums[i] {
			continue
		}
		within, more := sr.logs.Within(log.Part(m.Range, i)), *reply
		if len(within) > log.MaxListed {
			reply.Split |= 1 << i
			continue
		}
		for _, l := range within {
			head := sr.pursuer.Head(l, salt)
			head.Passes = len(sr.node.Store.PassedBetween(l.Key, head.Base, head.Top, 1)) > 0
			more.Heads = append(more.Heads, head)
			if latest := sr.logs.Latest(l); latest != nil && withTop(l) {
				more.Tops = append(more.Tops, *latest)
			}
		}
		// What one head needs is sent for all, so only the whole has a size.
		if more.Listed |= 1 << i; wire.Size(&more) > limit {
			reply.Split |= 1 << i
		} else {
			*reply = more
		}
	}
}

// signsFor reports whether a Digest is from a node that asks where one of its own keys stands.
func signsFor(from *peer.Peer, m *wire.Digest, l *log.Log) bool {
	return m.All && (from.Key == l.Key || m.KeyQuery != nil && slices.Contains(m.KeyQuery.Producers, l.Name))
}

// showOwnTop sends a starting producer each of its keys' highest header, held or awaited, ahead of the heads. A head proves
// nothing, so the numbers that it names would be signed again if this node stopped before it was asked for headers.
func (sr *Server) showOwnTop(to *peer.Peer, m *wire.Digest) {
	if !m.All || m.Range.Depth > 0 {
		return
	}
	own := wire.ProducerOf(to.Key)
	sr.showTop(to, sr.logs.Of(to.Key))
	if m.KeyQuery != nil {
		for _, name := range m.KeyQuery.Producers {
			if name != own {
				sr.showTop(to, sr.logs.Named(name))
			}
		}
	}
}

func (sr *Server) showTop(to *peer.Peer, l *log.Log) {
	if l == nil {
		return
	}
	sr.memory.NoteSigner(to)
	h := sr.logs.Latest(l)
	// The body may take long to come, and from a holder that the producer cannot dial.
	if awaited, _ := sr.wants.Between(l, l.Top, log.MaxSeq); len(awaited) > 0 {
		h = awaited[len(awaited)-1].Header
	}
	if h != nil {
		sr.node.Answer(to, &wire.Record{Header: *h})
	}
}

// PassOnBare sends a peer the bare headers that are above its heads. Nobody lists a header that has no block, except
// its producer, which may be unable to dial the last node that keeps it and would sign its number again.
// An expired header goes likewise to a peer that has another at its number, which can then prove the fork.
func (sr *Server) PassOnBare(to *peer.Peer, names ident.Subtree, m *wire.Heads) {
	sent := 0
	for i := range wire.Parts {
		if m.Listed&(1<<i) == 0 {
			continue
		}
		for _, l := range sr.logs.Within(log.Part(names, i)) {
			reachesTop := func(h wire.Head) bool { return h.Producer == l.Name && h.Top >= l.Top }
			otherTip := func(h wire.Head) bool { return h.Producer == l.Name && l.OtherTip(&h) }
			lacks := sr.topIsBare(l) && !slices.ContainsFunc(m.Heads, reachesTop)
			rivals := slices.ContainsFunc(m.Heads, otherTip) && sr.topIsOnlyTrace(l)
			if !lacks && !rivals {
				continue
			}
			sr.node.Uplink.Send(to, wire.Control, &wire.Record{Header: *sr.logs.Latest(l), Bare: true, Expired: rivals})
			sent++
			if sent == maxPassedOn {
				return
			}
		}
	}
}

// topIsBare reports whether the block of a listed producer's highest header is neither held nor on its way.
func (sr *Server) topIsBare(l *log.Log) bool {
	return l.Top > l.Through && !l.Closed() && sr.node.Now()-l.NewLatestAt >= bareAfter &&
		!sr.wants.Owes(l, l.Top, l.Top) && len(sr.node.Store.Headers(l.Key, l.Top)) == 0 && sr.logs.Latest(l) != nil
}

// topIsOnlyTrace reports whether the block of a producer's highest header has expired, and has no record of a fork.
func (sr *Server) topIsOnlyTrace(l *log.Log) bool {
	h := sr.logs.Latest(l)
	return h != nil && h.Seq == l.Top && h.Seq < l.Base && !l.Closed() && !sr.node.Store.KnowsBlock(h)
}

// serveWord answers a Digest that is the query of a signed question.
func (sr *Server) serveWord(r trust.Request) {
	var m wire.Digest
	if wire.Unmarshal(r.Query, &m) != nil {
		sr.node.Env.Count("drop_digest_malformed")
		return
	}
	reply := &wire.Heads{Nonce: m.Nonce, Ready: sr.node.Sync.Ready()}
	sr.addHeads(reply, &m, m.Nonce, trust.MaxPayload, func(*log.Log) bool { return false })
	r.Reply(wire.Marshal(reply))
}
