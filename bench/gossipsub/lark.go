package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/netip"
	"path/filepath"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/datadir"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/lab/classic"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

// larkNode is the product's node with its default settings, on an ordinary UDP socket.
type larkNode struct{ *larkcast.Node }

// watched is a machine that tells its member of each save.
type watched struct {
	machine.Real
	member *member
}

func (w watched) NewCore(c core.Config) *core.Node {
	own := c.OnSaved
	c.OnSaved = func(h *block.Header) {
		own(h)
		w.member.saved(h)
	}
	if w.member.Name == "classic" {
		c.Strategy = classic.New
	}
	return core.New(c)
}

func startLarkcast(ctx context.Context, m *member) (node, error) {
	text, err := m.plan.NetworkFile(func(node int) netip.AddrPort { return m.Addresses[node] })
	if err != nil {
		return nil, err
	}
	self, file := m.self(), filepath.Join(m.Folder, "network.toml")
	if err := errors.Join(datadir.WriteKey(m.Folder, self.Private), durable.Replace(file, text)); err != nil {
		return nil, err
	}
	n, err := larkcast.StartOn(ctx, watched{member: m}, larkcast.Config{
		DataDir: m.Folder, NetworkFile: file, Listen: m.Addresses[m.Node].String(), UpMbit: self.UpMbit, DownMbit: self.DownMbit,
		NoPortMapping: true,
	})
	if err != nil {
		return nil, err
	}
	go func() {
		if err := follow(ctx, n, m); ctx.Err() == nil {
			m.fail(err)
		}
	}()
	return larkNode{n}, nil
}

func follow(ctx context.Context, n *larkcast.Node, m *member) error {
	blocks, err := n.Follow("")
	for err == nil {
		var e larkcast.Event
		if e, err = blocks.Next(ctx); err == nil && e.Kind == larkcast.EventBlock {
			m.delivered(record.Block(e.Block.BlockID), sha256.Sum256(e.Block.Body))
		}
	}
	return err
}

func (n larkNode) ready() bool { return n.Ready() == nil }

func (n larkNode) publish(ctx context.Context, body []byte) (record.Block, error) {
	id, err := n.PublishDraft(ctx, larkcast.Draft{Seq: larkcast.NextSeq, Body: body, NoCopy: true})
	return record.Block(id), err
}

func (n larkNode) fetch(b record.Block) ([]byte, error) {
	got, err := n.Fetch(larkcast.BlockID(b))
	return got.Body, err
}

func (n larkNode) status() (int, map[env.Counter]uint64) {
	status, _ := n.Status() // empty only if the node has stopped, which its stream reports
	return status.Peers.Connected, record.Counters(status.Events, status.Drops)
}
