package cometbft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	statesyncpb "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cosmos/gogoproto/proto"

	"github.com/larkcast/larkcast"
)

const (
	peerService = "cometbft.peer.1"
	// statusPause is how often peers are asked for their heights, besides after each block.
	statusPause = 2 * time.Second
	// silentPeer is how long after its last height a peer is still offered transactions.
	// What a node accepts in a cut then leaves afterwards, with a stamp from then.
	silentPeer = 2 * statusPause
	// A node that is short of peers searches at pauses that double between these.
	minSearchPause, maxSearchPause = 250 * time.Millisecond, 8 * time.Second
	// Peers are swapped about once a minute. Otherwise the sides of a long partition would keep to themselves after it.
	searchesPerSwap = 10
	// queuedTxs may wait for each peer. With CometBFT's one, each transaction takes a switch of goroutines. Each may be max_tx_bytes.
	queuedTxs = 4
)

// peerReactors get the peers. The consensus reactor gets none, and so gossips nothing.
var peerReactors = []string{"BLOCKSYNC", "STATESYNC", "EVIDENCE", "MEMPOOL"}

// peers keeps CometBFT's switch supplied with streamPeers.
type peers struct {
	*Node
	limits   *config.P2PConfig
	reactors []p2p.Reactor
	channels []*conn.ChannelDescriptor
	owners   []p2p.Reactor // of each channel, and nil for that of votes
	joining  sync.Mutex
	// checking lets one copy of a transaction into the mempool at a time, by its ID's first byte. CometBFT caches, checks and appends in separate steps,
	// so of two peers with the same backlog one could overtake the other, and swap or lose two nonces.
	checking [256]sync.Mutex
}

func (n *Node) connectPeers(limits *config.P2PConfig) error {
	ps := &peers{Node: n, limits: limits}
	n.peers = ps
	for _, name := range peerReactors {
		if r := n.comet.Switch().Reactor(name); r != nil { // a node may have no mempool
			ps.reactors = append(ps.reactors, r)
			for _, channel := range r.GetChannels() {
				if channel.ID == mempool.MempoolChannel {
					channel.RecvMessageCapacity += maxStampSize
					channel.SendQueueCapacity = queuedTxs
				}
				ps.channels, ps.owners = append(ps.channels, channel), append(ps.owners, r)
			}
		}
	}
	ps.channels, ps.owners = append(ps.channels, new(voteChannel)), append(ps.owners, nil)
	n.spawn(ps.judgeUndated)
	l, err := n.lark.Listen(peerService)
	if err != nil {
		return err
	}
	n.serve(l, func(c net.Conn) { ps.keep(c.(larkcast.PeerConn), false) })
	n.running.Go(ps.search)
	n.running.Go(func() {
		for pause(n.ctx, statusPause) {
			n.askHeights()
		}
	})
	return nil
}

// search pauses for a random time, since two nodes that dial each other at once both hang up.
func (ps *peers) search() {
	for wait := minSearchPause; pause(ps.ctx, wait/2+rand.N(wait/2)); wait = min(2*wait, maxSearchPause) {
		if ps.comet.Switch().Peers().Size() == 0 {
			wait = minSearchPause
		}
		ps.refill(rand.N(searchesPerSwap) == 0)
	}
}

// refill brings the outbound peers to their number. To swap, it dials one more, and the next call drops the oldest.
// A node that syncs always swaps, but keeps those that supply it, and dials its servers besides. Few may have what it needs.
func (ps *peers) refill(swap bool) {
	sw, syncing := ps.comet.Switch(), ps.comet.ConsensusReactor().WaitSync()
	room := ps.limits.MaxNumOutboundPeers
	var spare []*streamPeer
	for _, peer := range sw.Peers().List() {
		if p := peer.(*streamPeer); p.outbound && !sw.IsPeerUnconditional(p.id) {
			if room--; !syncing || !p.supplies.Load() {
				spare = append(spare, p)
			}
		}
	}
	if len(spare) > 0 && room < 0 {
		ps.leave(slices.MinFunc(spare, func(a, b *streamPeer) int { return a.since.Compare(b.since) }))
	} else if len(spare) > 0 && (swap || syncing) {
		room = max(room, 1)
	}
	isPeer := func(key larkcast.Key) bool { return sw.Peers().Has(peerID(key)) }
	var keys []larkcast.Key
	if syncing {
		keys = slices.DeleteFunc(slices.Clone(ps.servers), isPeer)
	}
	if room > 0 {
		others := slices.DeleteFunc(ps.providers(ps.ctx, peerService), func(key larkcast.Key) bool { return isPeer(key) || slices.Contains(keys, key) })
		keys = append(keys, others[:min(len(others), room)]...)
	}
	var dials sync.WaitGroup
	for _, key := range keys {
		dials.Go(func() {
			if stream, err := ps.lark.Dial(ps.ctx, key, peerService); err == nil {
				ps.running.Go(func() { ps.keep(stream, true) })
			}
		})
	}
	dials.Wait()
}

// providers returns some of the nodes that offer a service, in random order.
func (n *Node) providers(ctx context.Context, service string) []larkcast.Key {
	keys, err := n.lark.Providers(ctx, service)
	if err != nil {
		n.log.Debug("Cannot search for providers", "service", service, "err", err)
	}
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

// askHeights keeps the peers' heights fresh, since the reactors send nothing to a peer that seems to lag.
// It also tells them which validators the node does not hear.
func (n *Node) askHeights() {
	unheard := n.chain.unheard(n.key)
	n.unheard.Store(&unheard)
	request, _ := marshal(&blocksyncpb.StatusRequest{}) // it has no field that could fail
	request = append(encodeUnheard(unheard), request...)
	for _, peer := range n.comet.Switch().Peers().List() {
		p := peer.(*streamPeer)
		p.write(blocksync.BlocksyncChannel, request, p.channels.TrySend)
	}
}

// keep makes a stream a peer, until either end gives up on it.
func (ps *peers) keep(stream larkcast.PeerConn, outbound bool) {
	defer stream.Close()
	p, broken := newStreamPeer(stream.Peer(), outbound, ps.channels, ps.metrics), make(chan any, 1)
	settings := p2p.MConnConfig(ps.limits)
	settings.FlushThrottle = min(settings.FlushThrottle, flushLimit(ps.comet.Config().Consensus.TimeoutCommit))
	p.channels = conn.NewMConnectionWithConfig(stream, ps.channels,
		func(channel byte, data []byte) {
			if err := ps.receive(p, channel, data); err != nil {
				offer[any](broken, err)
			}
		},
		func(cause any) { offer(broken, cause) }, settings)
	p.channels.SetLogger(ps.log.With("peer", p.key))
	p.offer = ps.offerTx
	if !ps.join(p) {
		return
	}
	defer func() { _ = p.channels.Stop() }() // it may have stopped itself
	go ps.offerDisplaced(p)
	select {
	case cause := <-broken:
		ps.log.Info("Lost a peer", "peer", p.key, "err", cause)
	case <-ps.ctx.Done():
	case <-p.Quit(): // a reactor or a swap has removed it
	}
	ps.leave(p)
}

func (ps *peers) join(p *streamPeer) bool {
	ps.joining.Lock()
	defer ps.joining.Unlock()
	sw := ps.comet.Switch()
	_, inbound, _ := sw.NumPeers()
	if sw.Peers().Has(p.id) || !p.outbound && !sw.IsPeerUnconditional(p.id) && inbound >= ps.limits.MaxNumInboundPeers {
		return false
	}
	for _, r := range ps.reactors {
		r.InitPeer(p)
	}
	err := sw.Peers().(*p2p.PeerSet).Add(p)
	if err == nil {
		ps.metrics.Peers.Add(1) // the switch takes it off again
		err = p.channels.Start()
	}
	if err != nil {
		sw.StopPeerForError(p, err)
		return true
	}
	for _, r := range ps.reactors {
		r.AddPeer(p)
	}
	return true
}

func (ps *peers) leave(p p2p.Peer) {
	if p.IsRunning() {
		ps.comet.Switch().StopPeerGracefully(p)
	}
}

func (ps *peers) receive(p *streamPeer, channel byte, data []byte) (err error) {
	i := slices.IndexFunc(ps.channels, func(c *conn.ChannelDescriptor) bool { return c.ID == channel })
	if i < 0 || !p.IsRunning() {
		return fmt.Errorf("channel %#x is not open", channel)
	}
	p.received[channel].Add(float64(len(data)))
	if filter, ok := ps.owners[i].(p2p.MsgBytesFilter); ok {
		if err := filter.FilterMsgBytes(channel, p, data); err != nil {
			return err
		}
	}
	m := reflect.New(reflect.TypeOf(ps.channels[i].MessageType).Elem()).Interface().(proto.Message)
	if err := proto.Unmarshal(data, m); err != nil {
		return err
	}
	if w, ok := m.(p2p.Unwrapper); ok {
		if m, err = w.Unwrap(); err != nil {
			return err
		}
	}
	if channel == voteChannel.ID {
		vote, _ := m.(*consensuspb.Vote)
		return ps.takePassed(p, vote)
	}
	switch m := m.(type) {
	case *blocksyncpb.StatusRequest:
		p.unheard.Store(new(decodeUnheard(data)))
	case *blocksyncpb.StatusResponse:
		_, rest, _ := decodeStamp(data)
		if reading, _, ok := decodeClock(rest); ok {
			p.clock.Store(new(p.clock.Load().with(reading)))
		}
		if p.silent() {
			p.back.Store(new(time.Now()))
		}
		p.base.Store(m.Base)
		p.height.Store(m.Height)
		p.told.Store(new(time.Now()))
	case *blocksyncpb.BlockResponse, *statesyncpb.SnapshotsResponse:
		p.supplies.Store(true)
	case *mempoolpb.Txs:
		for _, tx := range m.Txs {
			ps.takeOffered(p, tx, data)
		}
		return nil
	}
	ps.owners[i].Receive(p2p.Envelope{Src: p, ChannelID: channel, Message: m})
	return nil
}
