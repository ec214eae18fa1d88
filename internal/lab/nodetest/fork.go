package nodetest

import (
	"crypto"
	"crypto/ed25519"
	"testing"

	"github.com/larkcast/larkcast"
)

// Fork is a network in which a key has failed over during a partition. Block 1 is "one". The standby has had "two"
// and "three" confirmed, while the primary is cut off and has saved "another two".
type Fork struct {
	Net                      *Net
	Key                      larkcast.Key
	Reader, Primary, Standby *Member
	// Other is the primary's block 2.
	Other *larkcast.Publication

	t testing.TB
}

// NewFork starts such a network. Its members serve their APIs.
func NewFork(t testing.TB) *Fork {
	t.Helper()
	private := ed25519.NewKeyFromSeed(Random(ed25519.SeedSize))
	net := New(t, 4)
	f := &Fork{Key: larkcast.Key(private.Public().(ed25519.PublicKey)), Reader: net.Members[1], Primary: net.Members[2], Standby: net.Members[3], t: t}
	f.Net = net
	f.Primary.Config.Signers, f.Standby.Config.Signers = []crypto.Signer{private}, []crypto.Signer{private}
	net.Network.Producers, net.Network.Confirmations = []larkcast.Key{f.Key}, 2
	net.Write()
	for _, m := range net.StartAll() {
		m.Serve()
	}

	_, err := f.Primary.PublishDraft(Context(t), larkcast.Draft{Producer: f.Key, Seq: 1, Body: []byte("one")})
	Must(t, err)
	f.Standby.AwaitBlock("one")
	f.cutOff(true)
	f.Other, err = f.Primary.SubmitDraft(Context(t), larkcast.Draft{Producer: f.Key, Seq: 2, Body: []byte("another two")})
	Must(t, err)
	f.Publish(2, "two")
	f.Publish(3, "three")
	return f
}

// Publish has a block confirmed through the standby.
func (f *Fork) Publish(seq uint64, body string) {
	f.t.Helper()
	_, err := f.Standby.PublishDraft(Context(f.t), larkcast.Draft{Producer: f.Key, Seq: seq, Body: []byte(body)})
	Must(f.t, err)
}

// Heal ends the partition, and waits until the reader and the standby have the primary's block.
// If that was slow to come, it has left them unready for a moment.
func (f *Fork) Heal() {
	f.t.Helper()
	f.cutOff(false)
	for _, m := range []*Member{f.Reader, f.Standby} {
		m.AwaitBlock("another two")
		Must(f.t, m.WaitReady(Context(f.t)))
	}
}

func (f *Fork) cutOff(cut bool) {
	f.Primary.Muted.Store(cut)
	f.Primary.Deaf.Store(cut)
}

// AwaitBlock waits until a stream of the node hands over a body.
func (m *Member) AwaitBlock(body string) {
	t, ctx := m.net.t, Context(m.net.t)
	t.Helper()
	blocks, err := m.Follow("")
	for e := (larkcast.Event{}); err == nil && string(e.Block.Body) != body; {
		e, err = blocks.Next(ctx)
	}
	Must(t, err)
}
