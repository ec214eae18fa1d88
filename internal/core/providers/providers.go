// Package providers finds the nodes that offer a service. A provider tells the nodes whose IDs are closest to the
// service's hash, and whoever searches asks those and some contacts. docs/protocol/streams.md has the rules.
//
// Invariants:
//   - A node can list only itself, and one that strangers cannot reach does not.
//   - What a search returns is a hint. Only a dial shows that a node offers the service.
//   - A node that offers and seeks nothing sets no timer, and draws randomness only to answer.
package providers

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// holders is how many of the closest nodes keep a service's records.
	holders = 8
	// A provider tells them after firstPause, and then at doubling pauses of up to renewEvery, since a young node knows little.
	firstPause, renewEvery = time.Second, 10 * time.Minute
	// With over fewOffers services those pauses are longer in proportion.
	fewOffers = 16
	// One peer is heard at peerRate messages a second, after peerBurst. All answers take answerShare of the uplink.
	peerRate, peerBurst      = 10, 128
	answerShare, answerBurst = 0.02, 32 << 10
)

// Archive is the service under which nodes offer the blocks that they hold.
const Archive = "larkcast.archive"

// Config is what a directory is made of.
type Config struct {
	Env     *env.Env
	Self    ident.Key
	Overlay *overlay.Overlay
	Uplink  uplink.Sender
	Asker   *ask.Asker
}

// Directory is one node's part in finding providers.
type Directory struct {
	Config
	offers   []*offer
	records  records
	searches int
	lookups  lookups
	requests peer.Slot[env.Bucket]
	glances  peer.Slot[env.Bucket] // this node's own
	answers  env.Bucket
}

// offer is a service of this node's.
type offer struct {
	service uint64
	pause   time.Duration
	timer   *env.Timer
	watch   *watch
	// told has the latest peers that were given a record. Closer ones may have been found since.
	told []*peer.Peer
}

// remember notes that a peer has been given a record.
func (o *offer) remember(p *peer.Peer) {
	others := slices.DeleteFunc(o.told, func(other *peer.Peer) bool { return other == p || other.Gone })
	o.told = env.AppendLatest(others, 4*holders, p)
}

// New returns a directory that offers nothing.
func New(c Config) *Directory { return &Directory{Config: c} }

// hash returns a service's place among the IDs.
func hash(service string) uint64 {
	sum := sha256.Sum256([]byte("larkcast service " + service))
	return binary.BigEndian.Uint64(sum[:])
}

// Offer sets the services that this node offers. It withdraws any other.
func (d *Directory) Offer(services []string) {
	var offers []*offer
	for _, name := range services {
		o := d.offerOf(hash(name))
		if o == nil {
			o = &offer{service: hash(name), pause: firstPause}
			o.timer = d.Env.After(0, func() { d.announce(o) })
		}
		offers = append(offers, o)
	}
	for _, o := range d.offers {
		if !slices.Contains(offers, o) {
			o.timer.Stop()
			if o.watch != nil {
				d.notify(o.service, func(found []*peer.Peer) { d.withdraw(o, found) })
			}
			o.watch = nil
		}
	}
	d.offers = offers
}

// Known returns the providers that have told this node of a service.
func (d *Directory) Known(service string) []ident.Key {
	return d.records.of(hash(service), d.Env.Now())
}

func (d *Directory) offerOf(service uint64) *offer {
	if i := slices.IndexFunc(d.offers, func(o *offer) bool { return o.service == service }); i >= 0 {
		return d.offers[i]
	}
	return nil
}

func (d *Directory) announce(o *offer) {
	if !d.Overlay.Reachable() || d.Overlay.BehindSentries() || len(d.Overlay.Within(ident.Subtree{})) == 0 {
		o.pause = firstPause
		o.timer.Reset(firstPause)
		return
	}
	pause := min(o.pause*time.Duration(max(len(d.offers), fewOffers))/fewOffers, renewEvery)
	o.timer.Reset(pause - time.Duration(d.Env.Rand.Int64N(int64(pause/4))))
	o.pause = env.Backoff{First: firstPause, Last: renewEvery}.Next(o.pause)
	w := &watch{Directory: d, offer: o}
	o.watch = w
	d.notify(o.service, func(found []*peer.Peer) {
		if d.offerOf(o.service) != o {
			return
		}
		for _, p := range found {
			d.Uplink.Send(p, wire.Control, &wire.Provide{Service: o.service})
			w.holders = append(w.holders, p.Key)
			o.remember(p)
		}
		w.rest()
	})
}

// withdraw keeps searches from finding a service that the node has left.
func (d *Directory) withdraw(o *offer, closest []*peer.Peer) {
	for _, p := range closest {
		o.remember(p)
	}
	for _, p := range o.told {
		if d.offerOf(o.service) == nil {
			d.Uplink.Send(p, wire.Control, &wire.Withdraw{Service: o.service})
		}
	}
}

// Handle takes one of the directory's messages, and passes over others.
func (d *Directory) Handle(from *peer.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Provide:
		if d.afford(from) && !d.records.add(record{m.Service, from.Key, d.Overlay.OriginOf(from), d.Env.Now()}) {
			d.Env.Count("drop_provider_record")
		}
	case *wire.Withdraw:
		if d.afford(from) {
			d.records.withdraw(m.Service, from.Key)
		}
	case *wire.FindProviders:
		if d.afford(from) {
			d.answer(from, m)
		}
	case *wire.Providers:
		if len(m.Keys) > wire.MaxProviders {
			d.Env.Count("drop_malformed")
		} else if !d.Asker.Deliver(from, m) {
			d.Env.Count("drop_stray_providers")
		}
	}
}

func (d *Directory) afford(p *peer.Peer) bool {
	ok := d.requests.Of(p).Take(d.Env.Now(), 1, peerRate, peerBurst)
	if !ok {
		d.Env.Count("drop_provider_rate")
	}
	return ok
}

func (d *Directory) answer(to *peer.Peer, m *wire.FindProviders) {
	keys := d.records.of(m.Service, d.Env.Now())
	answer := &wire.Providers{Nonce: m.Nonce, Self: d.offerOf(m.Service) != nil, Keys: sample(d.Env, keys, wire.MaxProviders)}
	if up, _ := d.Uplink.Rates(); d.answers.Take(d.Env.Now(), float64(uplink.WireSize(answer)), answerShare*up, answerBurst) {
		d.Uplink.Send(to, wire.Control, answer)
	} else {
		d.Env.Count("drop_provider_rate")
	}
}

// sample shuffles items, and returns up to limit of them.
func sample[T any](e *env.Env, items []T, limit int) []T {
	e.Rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(limit, len(items))]
}
