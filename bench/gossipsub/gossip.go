package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// roomy is the size of every queue and allowance: so large that gossipsub drops nothing.
const roomy = 1 << 14

// errUnconfirmed goes into the record of each publish, to say why it has no confirmation.
var errUnconfirmed = errors.New("gossipsub does not confirm a publish")

// gossipNode is an application on gossipsub that keeps Larkcast's first promise: a producer syncs a block
// before it sends it, and a node has a block once its hash is checked and it is synced, in the same
// store. Pieces are passed on as soon as their signature is checked.
type gossipNode struct {
	m         *member
	host      host.Host
	router    *pubsub.PubSub
	topics    []*pubsub.Topic
	store     *store.Store
	producers map[peer.ID]ident.Key

	publishing sync.Mutex
	last       block.Header

	mu        sync.Mutex
	puzzles   puzzles
	held      map[record.Block]*block.Header
	delivered map[ident.Key]record.Block
}

// startGossip returns once the node has its connections. Its meshes form in the next few heartbeats.
func startGossip(ctx context.Context, m *member) (_ node, err error) {
	g := &gossipNode{
		m: m, producers: map[peer.ID]ident.Key{}, puzzles: puzzles{},
		held: map[record.Block]*block.Header{}, delivered: map[ident.Key]record.Block{},
	}
	for _, i := range m.plan.Select(func(n *plan.Node) bool { return n.Producer }) {
		id, err := peerOf(&m.plan.Nodes[i])
		if err != nil {
			return nil, err
		}
		g.producers[id] = m.plan.Nodes[i].Key
	}
	disk, err := vfs.Dir(m.Folder)
	if err != nil {
		return nil, err
	}
	if g.store, err = store.Open(disk, store.Options{Suite: suite.Real()}); err != nil {
		return nil, err
	}
	if g.host, err = newHost(m.self().Private, m.Addresses[m.Node], m.Settings); err != nil {
		return nil, errors.Join(err, g.store.Close())
	}
	if err = g.subscribe(ctx); err == nil {
		err = dial(ctx, g.host, m)
	}
	if err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

func (g *gossipNode) subscribe(ctx context.Context) (err error) {
	s := g.m.Settings
	fromProducer := func(_ context.Context, _ peer.ID, message *pubsub.Message) bool {
		_, listed := g.producers[message.GetFrom()]
		return listed
	}
	if g.router, err = pubsub.NewGossipSub(ctx, g.host,
		pubsub.WithGossipSubParams(s.router(g.m.self().UpMbit)), pubsub.WithFloodPublish(s.Flood),
		pubsub.WithDefaultValidator(fromProducer, pubsub.WithValidatorInline(true)),
		pubsub.WithMaxMessageSize(2*block.MaxSize), pubsub.WithPeerOutboundQueueSize(roomy),
		pubsub.WithValidateQueueSize(roomy), pubsub.WithEventTracer(g),
	); err != nil {
		return err
	}
	for i := range s.Topics {
		topic, err := g.router.Join(fmt.Sprint("b", i))
		if err != nil {
			return err
		}
		messages, err := topic.Subscribe(pubsub.WithBufferSize(roomy))
		if err != nil {
			return err
		}
		g.topics = append(g.topics, topic)
		go g.read(ctx, messages)
	}
	return nil
}

// Trace counts what the router drops, which shows whether a queue was too small, and its duplicates.
func (g *gossipNode) Trace(e *pb.TraceEvent) {
	switch e.GetType() {
	case pb.TraceEvent_DROP_RPC:
		g.m.count("drop_rpc")
	case pb.TraceEvent_REJECT_MESSAGE:
		g.m.count("drop_rejected")
	case pb.TraceEvent_DUPLICATE_MESSAGE:
		g.m.count("duplicates")
	}
}

func (g *gossipNode) read(ctx context.Context, messages *pubsub.Subscription) {
	for {
		message, err := messages.Next(ctx)
		if err != nil {
			return
		}
		if message.GetFrom() == g.host.ID() {
			continue
		}
		g.mu.Lock()
		h, body, err := g.puzzles.add(g.producers[message.GetFrom()], message.Data)
		g.mu.Unlock()
		switch {
		case h == nil:
		case sha256.Sum256(body) != h.Hash:
			err = fmt.Errorf("block %d has the wrong hash", h.Seq)
		default:
			err = g.save(h, body)
		}
		g.m.fail(err)
	}
}

// save syncs a block, and delivers those of its producer that are now next.
func (g *gossipNode) save(h *block.Header, body []byte) error {
	if err := g.store.Save(h, body, 0, 0); err != nil {
		return err
	}
	g.m.saved(h)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held[record.BlockOf(h)] = h
	for more := true; more; {
		more = false
		for b := range g.held {
			if b.Producer == h.Producer && b.Seq == g.delivered[b.Producer].Seq+1 {
				g.delivered[b.Producer], more = b, true
				g.m.delivered(b, b.Hash)
			}
		}
	}
	return nil
}

func (g *gossipNode) ready() bool { return len(g.topics[0].ListPeers()) > 0 }

func (g *gossipNode) publish(ctx context.Context, body []byte) (record.Block, error) {
	g.publishing.Lock()
	defer g.publishing.Unlock()
	h := block.Header{
		Producer: g.m.self().Key, Seq: g.last.Seq + 1, Prev: g.last.Hash, Hash: sha256.Sum256(body), Size: uint32(len(body)), Beta: 1,
	}
	if err := g.save(&h, body); err != nil {
		return record.Block{}, err
	}
	g.last = h
	// A batch is sent so that each piece leaves once before any leaves twice.
	var batch pubsub.MessageBatch
	for i, message := range cut(&h, body, cmp.Or(g.m.Settings.PieceKB<<10, len(body))) {
		if err := g.topics[i%len(g.topics)].AddToBatch(ctx, &batch, message); err != nil {
			return record.BlockOf(&h), err
		}
	}
	return record.BlockOf(&h), cmp.Or(g.router.PublishBatch(&batch), errUnconfirmed)
}

func (g *gossipNode) fetch(b record.Block) ([]byte, error) {
	g.mu.Lock()
	h := g.held[b]
	g.mu.Unlock()
	if h == nil {
		return nil, store.ErrNotFound
	}
	return g.store.Read(h)
}

func (g *gossipNode) status() (int, map[env.Counter]uint64) {
	return len(g.host.Network().Peers()), nil
}

func (g *gossipNode) Close() error { return errors.Join(g.host.Close(), g.store.Close()) }
