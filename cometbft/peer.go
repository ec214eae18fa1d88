package cometbft

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/cmap"
	"github.com/cometbft/cometbft/libs/service"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncpb "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	mempoolpb "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/larkcast/larkcast"
)

func peerID(key larkcast.Key) p2p.ID { return p2p.PubKeyToID(ed25519.PubKey(key[:])) }

// sourceID names a sender to consensus. It is no peer's ID, since the consensus reactor panics at a peer that it was not given.
func sourceID(key larkcast.Key) p2p.ID { return p2p.ID(key.String()) }

// streamPeer is CometBFT's own multiplexed connection, on a stream in place of TCP. It has a key in place of an address.
type streamPeer struct {
	*service.BaseService
	*cmap.CMap
	key            larkcast.Key
	id             p2p.ID
	outbound       bool
	since          time.Time
	sent, received map[byte]counter // the bytes of each channel
	channels       *conn.MConnection
	height         atomic.Int64
	base           atomic.Int64              // the height of its first block
	back           atomic.Pointer[time.Time] // when it first told its height, or ended a silence
	told           atomic.Pointer[time.Time] // when it last told its height
	clock          atomic.Pointer[peerClock]
	offer          func(*streamPeer, types.Tx) (prefix []byte, _ offering)
	unheard        atomic.Pointer[addresses] // the validators whose votes it asks for
	removed        atomic.Bool
	supplies       atomic.Bool // it has sent a snapshot or a block
}

type counter interface{ Add(float64) }

func newStreamPeer(key larkcast.Key, outbound bool, channels []*conn.ChannelDescriptor, metrics *p2p.Metrics) *streamPeer {
	p := &streamPeer{CMap: cmap.NewCMap(), key: key, id: peerID(key), outbound: outbound, since: time.Now(), sent: map[byte]counter{}, received: map[byte]counter{}}
	for _, c := range channels {
		labels := []string{"peer_id", string(p.id), "chID", fmt.Sprintf("%#x", c.ID)}
		p.sent[c.ID], p.received[c.ID] = metrics.PeerSendBytesTotal.With(labels...), metrics.PeerReceiveBytesTotal.With(labels...)
	}
	p.BaseService = service.NewBaseService(nil, key.String(), p)
	p.clock.Store(new(peerClock))
	p.Set(types.PeerStateKey, p)
	_ = p.Start() // only a second start fails
	return p
}

// GetHeight tells the evidence and mempool reactors the height of the last block that the peer has stored.
func (p *streamPeer) GetHeight() int64              { return p.height.Load() }
func (p *streamPeer) ID() p2p.ID                    { return p.id }
func (p *streamPeer) RemoteIP() net.IP              { return net.IPv4zero }
func (p *streamPeer) RemoteAddr() net.Addr          { return larkcast.PeerAddr(p.key) }
func (p *streamPeer) SocketAddr() *p2p.NetAddress   { return &p2p.NetAddress{ID: p.id, IP: net.IPv4zero} }
func (p *streamPeer) IsOutbound() bool              { return p.outbound }
func (p *streamPeer) IsPersistent() bool            { return false }
func (p *streamPeer) SetRemovalFailed()             { p.removed.Store(true) }
func (p *streamPeer) GetRemovalFailed() bool        { return p.removed.Load() }
func (p *streamPeer) FlushStop()                    { _ = p.Stop() }
func (p *streamPeer) CloseConn() error              { return nil }
func (p *streamPeer) Status() conn.ConnectionStatus { return p.channels.Status() }
func (p *streamPeer) NodeInfo() p2p.NodeInfo {
	return p2p.DefaultNodeInfo{DefaultNodeID: p.id, Moniker: p.key.String()}
}

func (p *streamPeer) silent() bool {
	told := p.told.Load()
	return told == nil || time.Since(*told) > silentPeer
}

func (p *streamPeer) Send(e p2p.Envelope) bool    { return p.send(e, p.channels.Send) }
func (p *streamPeer) TrySend(e p2p.Envelope) bool { return p.send(e, p.channels.TrySend) }

func (p *streamPeer) send(e p2p.Envelope, write func(byte, []byte) bool) bool {
	if e.ChannelID == consensus.StateChannel { // the consensus reactor tells all peers of the switch of each step
		return true
	}
	var prefix []byte
	switch m := e.Message.(type) {
	case *blocksyncpb.StatusResponse:
		prefix = append(encodeStamp(m.Height), encodeClock(time.Since(clockStart))...)
	case *mempoolpb.Txs:
		var when offering
		if prefix, when = p.offer(p, m.Txs[0]); when != sendNow { // the reactor sends no batches, and tries again after false
			return when == sendNever
		}
	}
	data, err := marshal(e.Message)
	return err == nil && p.write(e.ChannelID, slices.Insert(data, 0, prefix...), write)
}

func (p *streamPeer) write(channel byte, data []byte, write func(byte, []byte) bool) bool {
	if !write(channel, data) {
		return false
	}
	p.sent[channel].Add(float64(len(data)))
	return true
}

func marshal(m proto.Message) ([]byte, error) {
	if w, ok := m.(p2p.Wrapper); ok {
		m = w.Wrap()
	}
	return proto.Marshal(m)
}
