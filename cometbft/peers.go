package cometbft

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/cmap"
	"github.com/cometbft/cometbft/libs/service"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/larkcast/larkcast"
)

const (
	peerService = "cometbft.peer.1"
	// statusPause is how often a peer is asked for its height.
	statusPause = 2 * time.Second
	// A node that is short of peers searches at pauses that double between these.
	minSearchPause, maxSearchPause = 250 * time.Millisecond, 8 * time.Second
)

// peerReactors get the peers. The consensus reactor gets none, and so gossips nothing.
var peerReactors = []string{"BLOCKSYNC", "STATESYNC", "EVIDENCE", "MEMPOOL"}

func peerID(key larkcast.Key) p2p.ID { return p2p.PubKeyToID(ed25519.PubKey(key[:])) }

// sourceID names a sender to consensus. It is no peer's ID, since the consensus reactor panics at a peer that it was not given.
func sourceID(key larkcast.Key) p2p.ID { return p2p.ID(key.String()) }

// basePeer is the part of a p2p.Peer that does not send. It has a key in place of an address.
type basePeer struct {
	*service.BaseService
	*cmap.CMap
	key      larkcast.Key
	id       p2p.ID
	outbound bool
	height   atomic.Int64
	removed  atomic.Bool
}

func newBasePeer(key larkcast.Key, outbound bool) *basePeer {
	p := &basePeer{CMap: cmap.NewCMap(), key: key, id: peerID(key), outbound: outbound}
	p.BaseService = service.NewBaseService(nil, key.String(), p)
	p.Set(types.PeerStateKey, p)
	_ = p.Start() // only a second start fails
	return p
}

// GetHeight tells the evidence and mempool reactors the height of the last block that the peer has stored.
func (p *basePeer) GetHeight() int64              { return p.height.Load() }
func (p *basePeer) ID() p2p.ID                    { return p.id }
func (p *basePeer) RemoteIP() net.IP              { return net.IPv4zero }
func (p *basePeer) RemoteAddr() net.Addr          { return larkcast.PeerAddr(p.key) }
func (p *basePeer) SocketAddr() *p2p.NetAddress   { return &p2p.NetAddress{ID: p.id, IP: net.IPv4zero} }
func (p *basePeer) IsOutbound() bool              { return p.outbound }
func (p *basePeer) IsPersistent() bool            { return false }
func (p *basePeer) SetRemovalFailed()             { p.removed.Store(true) }
func (p *basePeer) GetRemovalFailed() bool        { return p.removed.Load() }
func (p *basePeer) FlushStop()                    { _ = p.Stop() }
func (p *basePeer) CloseConn() error              { return nil }
func (p *basePeer) Status() conn.ConnectionStatus { return conn.ConnectionStatus{} }
func (p *basePeer) NodeInfo() p2p.NodeInfo {
	return p2p.DefaultNodeInfo{DefaultNodeID: p.id, Moniker: p.key.String()}
}

// streamPeer is CometBFT's own multiplexed connection, on a stream in place of TCP.
type streamPeer struct {
	*basePeer
	channels *conn.MConnection
}

func (p *streamPeer) Status() conn.ConnectionStatus { return p.channels.Status() }
func (p *streamPeer) Send(e p2p.Envelope) bool      { return send(e, p.channels.Send) }
func (p *streamPeer) TrySend(e p2p.Envelope) bool   { return send(e, p.channels.TrySend) }

func send(e p2p.Envelope, write func(byte, []byte) bool) bool {
	// The consensus reactor tells all peers of the switch of each step.
	if _, ok := forTopic(e); ok || e.ChannelID == consensus.StateChannel {
		return true
	}
	if w, ok := e.Message.(p2p.Wrapper); ok {
		e.Message = w.Wrap()
	}
	data, err := proto.Marshal(e.Message)
	return err == nil && write(e.ChannelID, data)
}

// peers keeps CometBFT's switch supplied with streamPeers.
type peers struct {
	*Node
	limits   *config.P2PConfig
	reactors []p2p.Reactor
	channels []*conn.ChannelDescriptor
	owners   []p2p.Reactor // of each channel
	joining  sync.Mutex
}

func (n *Node) connectPeers(limits *config.P2PConfig) error {
	ps := &peers{Node: n, limits: limits}
	for _, name := range peerReactors {
		if r := n.comet.Switch().Reactor(name); r != nil { // a node may have no mempool
			ps.reactors = append(ps.reactors, r)
			for _, channel := range r.GetChannels() {
				ps.channels, ps.owners = append(ps.channels, channel), append(ps.owners, r)
			}
		}
	}
	l, err := n.lark.Listen(peerService)
	if err != nil {
		return err
	}
	n.serve(l, func(c net.Conn) { ps.keep(c.(larkcast.PeerConn), false) })
	n.running.Go(ps.search)
	return nil
}

// search pauses for a random time, since two nodes that dial each other at once both hang up.
func (ps *peers) search() {
	sw := ps.comet.Switch()
	for wait := minSearchPause; pause(ps.ctx, wait/2+rand.N(wait/2)); wait = min(2*wait, maxSearchPause) {
		outbound, inbound, _ := sw.NumPeers()
		if outbound >= ps.limits.MaxNumOutboundPeers {
			continue
		}
		if outbound+inbound == 0 {
			wait = minSearchPause
		}
		keys, err := ps.lark.Providers(ps.ctx, peerService)
		if err != nil {
			ps.log.Debug("Cannot search for peers", "err", err)
		}
		keys = slices.DeleteFunc(keys, func(key larkcast.Key) bool { return sw.Peers().Has(peerID(key)) })
		rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		var dials sync.WaitGroup
		for _, key := range keys[:min(len(keys), ps.limits.MaxNumOutboundPeers-outbound)] {
			dials.Go(func() {
				if stream, err := ps.lark.Dial(ps.ctx, key, peerService); err == nil {
					ps.running.Go(func() { ps.keep(stream, true) })
				}
			})
		}
		dials.Wait()
	}
}

// keep makes a stream a peer, until either end gives up on it.
func (ps *peers) keep(stream larkcast.PeerConn, outbound bool) {
	defer stream.Close()
	p, broken := &streamPeer{basePeer: newBasePeer(stream.Peer(), outbound)}, make(chan any, 1)
	p.channels = conn.NewMConnectionWithConfig(stream, ps.channels,
		func(channel byte, data []byte) {
			if err := ps.receive(p, channel, data); err != nil {
				offer[any](broken, err)
			}
		},
		func(cause any) { offer(broken, cause) }, p2p.MConnConfig(ps.limits))
	p.channels.SetLogger(ps.log.With("peer", p.key))
	if !ps.join(p) {
		return
	}
	defer func() { _ = p.channels.Stop() }() // it may have stopped itself
	for status := time.Tick(statusPause); p.IsRunning(); {
		select {
		case <-status:
			p.TrySend(p2p.Envelope{ChannelID: blocksync.BlocksyncChannel, Message: &blocksyncpb.StatusRequest{}})
		case cause := <-broken:
			ps.log.Info("Lost a peer", "peer", p.key, "err", cause)
			ps.leave(p)
		case <-ps.ctx.Done():
			ps.leave(p)
		case <-p.Quit(): // a reactor has removed it
		}
	}
}

func (ps *peers) join(p *streamPeer) bool {
	ps.joining.Lock()
	defer ps.joining.Unlock()
	sw := ps.comet.Switch()
	if _, inbound, _ := sw.NumPeers(); sw.Peers().Has(p.id) || !p.outbound && inbound >= ps.limits.MaxNumInboundPeers {
		return false
	}
	for _, r := range ps.reactors {
		r.InitPeer(p)
	}
	if err := cmp.Or(sw.Peers().(*p2p.PeerSet).Add(p), p.channels.Start()); err != nil {
		sw.StopPeerForError(p, err)
		return true
	}
	for _, r := range ps.reactors {
		r.AddPeer(p)
	}
	return true
}

func (ps *peers) leave(p *streamPeer) {
	if p.IsRunning() {
		ps.comet.Switch().StopPeerGracefully(p)
	}
}

func (ps *peers) receive(p *streamPeer, channel byte, data []byte) (err error) {
	i := slices.IndexFunc(ps.channels, func(c *conn.ChannelDescriptor) bool { return c.ID == channel })
	if i < 0 || !p.IsRunning() {
		return fmt.Errorf("channel %#x is not open", channel)
	}
	if filter, ok := ps.owners[i].(p2p.MsgBytesFilter); ok {
		if err := filter.FilterMsgBytes(channel, p, data); err != nil {
			return err
		}
	}
	m := proto.Clone(ps.channels[i].MessageType)
	if err := proto.Unmarshal(data, m); err != nil {
		return err
	}
	if w, ok := m.(p2p.Unwrapper); ok {
		if m, err = w.Unwrap(); err != nil {
			return err
		}
	}
	if status, ok := m.(*blocksyncpb.StatusResponse); ok {
		p.height.Store(status.Height)
	}
	ps.owners[i].Receive(p2p.Envelope{Src: p, ChannelID: channel, Message: m})
	return nil
}

// pickPeer draws from all peers, and ignores the heights that they claim, so that a liar is asked no more than others.
func (n *Node) pickPeer() (larkcast.Key, bool) {
	all := n.comet.Switch().Peers().List()
	if len(all) == 0 {
		return larkcast.Key{}, false
	}
	return all[rand.N(len(all))].(*streamPeer).key, true
}
