package topics

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/host/streams"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A search ends only when its silent peers have timed out. So a topic takes its first leastDialed links from leads: peers that list
// it, and those that the search's early answers name. The rest come from whole searches, so that the quick and the boastful cannot take all places.
const (
	// followEvery is the pause after a topic has dialed leads. It lets a dial end, unless the peer is dead.
	followEvery = 2 * dialStagger
	maxLeads    = 16
)

type following struct {
	next  time.Time
	tried map[ident.Key]time.Time // within streams.DialLimit
}

// Lead takes an early answer of a search that the host has asked for. It does not block.
func (h *Host) Lead(service string, keys []ident.Key) {
	h.peers.mu.Lock()
	defer h.peers.mu.Unlock()
	if leads, searching := h.peers.leads[service]; searching {
		h.peers.leads[service] = append(leads, keys[:min(len(keys), maxLeads-len(leads))]...)
	}
}

// gather has the leads for a service kept, until the result is called.
func (ps *peers) gather(service string) (end func()) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.leads[service] = nil
	return func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		delete(ps.leads, service)
	}
}

func (ps *peers) leadsFor(service string) []ident.Key {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Clone(ps.leads[service])
}

// followLeads dials some while the topic has under leastDialed links.
func (t *Topic) followLeads(now time.Time) {
	n, f := &t.neighbours, &t.following
	short := leastDialed - n.sound()
	if short <= 0 || now.Before(f.next) {
		return
	}
	maps.DeleteFunc(f.tried, func(_ ident.Key, at time.Time) bool { return lasted(at, streams.DialLimit) })
	favoured, others := t.host.peers.reading(t.mark)
	for _, key := range slices.Concat(favoured, others, t.host.peers.leadsFor(ServicePrefix+t.name)) {
		_, shunned := n.shunned[key]
		if _, tried := f.tried[key]; short == 0 || tried || shunned || key == t.Self || !n.worthDialing(key) {
			continue
		}
		short--
		f.next, f.tried[key] = now.Add(followEvery), now
		t.running.Go(func() { t.dial(t.life, key, false) })
	}
}
