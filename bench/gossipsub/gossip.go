package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/clock"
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
	if g.host, err = newHost(m); err != nil {
		return nil, errors.Join(err, g.store.Close())
	}
	if err = g.join(ctx); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

// validate takes in each piece, once, and says whether to pass it on.
func (g *gossipNode) validate(_ context.Context, _ peer.ID, message *pubsub.Message) pubsub.ValidationResult {
	producer, listed := g.producers[message.GetFrom()]
	switch {
	case !listed:
		return pubsub.ValidationReject
	case producer == g.m.self().Key:
		return pubsub.ValidationAccept
	}
	go g.take(producer, message.Data)
	if s := g.m.Settings; s.Quiet && s.slow(g.m.self().UpMbit) {
		return pubsub.ValidationIgnore
	}
	return pubsub.ValidationAccept
}

// join starts the router, listens, connects, and subscribes.
func (g *gossipNode) join(ctx context.Context) (err error) {
	s := g.m.Settings
	params := s.router(g.m.self().UpMbit)
	if g.router, err = pubsub.NewGossipSub(ctx, g.host,
		pubsub.WithGossipSubParams(params), pubsub.WithFloodPublish(s.Flood),
		pubsub.WithDefaultValidator(g.validate, pubsub.WithValidatorInline(true)),
		pubsub.WithMaxMessageSize(2*block.MaxSize), pubsub.WithPeerOutboundQueueSize(roomy),
		pubsub.WithValidateQueueSize(roomy), pubsub.WithEventTracer(g),
	); err != nil {
		return err
	}
	// A peer that connected while the router was starting could miss it, and never subscribe.
	if err := g.host.Network().Listen(s.multiaddr(g.m.Addresses[g.m.Node])); err != nil {
		return err
	}
	if err := dial(ctx, g.host, g.m); err != nil {
		return err
	}
	if s.Servers > 0 && s.slow(g.m.self().UpMbit) { // the servers first mesh with each other
		clock.Sleep(ctx, params.HeartbeatInitialDelay+params.HeartbeatInterval)
	}
	for i := range s.Topics {
		topic, err := g.router.Join(fmt.Sprint("b", i))
		if err != nil {
			return err
		}
		if _, err := topic.Relay(); err != nil {
			return err
		}
		g.topics = append(g.topics, topic)
	}
	return nil
}

// Trace counts what the router drops, which shows whether a queue was too small, and its duplicates.
func (g *gossipNode) Trace(e *pb.TraceEvent) {
	switch e.GetType() {
	case pb.TraceEvent_DROP_RPC:
		g.m.count("drop_rpc")
	case pb.TraceEvent_REJECT_MESSAGE:
		if e.GetRejectMessage().GetReason() != pubsub.RejectValidationIgnored {
			g.m.count("drop_rejected")
		}
	case pb.TraceEvent_DUPLICATE_MESSAGE:
		g.m.count("duplicates")
	}
}

// take saves the block that a piece completes.
func (g *gossipNode) take(producer ident.Key, piece []byte) {
	g.mu.Lock()
	h, body, err := g.puzzles.add(producer, piece)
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
	g.last = h
	saved := sync.OnceValue(func() error { return g.save(&h, body) })
	go saved() //nolint:errcheck // send waits for it, and returns its error
	return record.BlockOf(&h), cmp.Or(g.send(ctx, &h, body, saved), errUnconfirmed)
}

// send codes and signs a block while it is being saved, and lets none of it leave before that.
func (g *gossipNode) send(ctx context.Context, h *block.Header, body []byte, saved func() error) error {
	s := g.m.Settings
	messages, err := cut(h, body, cmp.Or(s.PieceKB<<10, len(body)), s.Parity)
	if err != nil {
		return err
	}
	dealt := 0
	for some := range slices.Chunk(messages, cmp.Or(s.Batch, len(messages))) {
		// A batch is sent so that each piece leaves once before any leaves twice.
		var batch pubsub.MessageBatch
		var signers errgroup.Group
		signers.SetLimit(runtime.GOMAXPROCS(0))
		for _, message := range some {
			topic := g.topics[dealt%len(g.topics)]
			dealt++
			signers.Go(func() error { return topic.AddToBatch(ctx, &batch, message) })
		}
		if err := cmp.Or(signers.Wait(), saved()); err != nil {
			return err
		}
		if err := g.router.PublishBatch(&batch); err != nil {
			return err
		}
	}
	return nil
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
