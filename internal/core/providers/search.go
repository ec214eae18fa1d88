package providers

import (
	"errors"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// MaxFound is the most providers that a search returns.
	MaxFound = 64
	// askedContacts is how many contacts a search asks besides the holders. They find a popular service
	// even if the holders lie, and providers behind NAT.
	askedContacts = 24
	maxSearches   = 32
	tries         = 2
)

// ErrBusy is the answer to a search while too many others are under way.
var ErrBusy = errors.New("too many searches for providers are under way")

// search is one call of Find.
type search struct {
	*Directory
	service           uint64
	asked             []*peer.Peer
	near              int         // how many of those were asked ahead of the holders
	open              int         // questions, and the lookup
	confirmed, denied []ident.Key // by their own word
	named             []ident.Key
	early, done       func([]ident.Key)
}

// Find calls done once, later, unless it returns an error. Providers that said so themselves come first, and each part is in random order.
func (d *Directory) Find(service string, done func([]ident.Key)) error {
	return d.FindEarly(service, nil, done)
}

// FindEarly is Find for a caller that cannot wait for the silent. It also gives early what each answer names, as it comes.
// Unless early is nil, its lookup stands in a line of its own, so that many such searches hold up no other.
func (d *Directory) FindEarly(service string, early, done func([]ident.Key)) error {
	if d.searches == maxSearches {
		return ErrBusy
	}
	d.searches++
	s := &search{Directory: d, service: hash(service), open: 1, early: early, done: done}
	s.named = d.records.of(s.service, d.Env.Now())
	contacts := slices.DeleteFunc(slices.Clone(d.Overlay.Within(ident.Subtree{})), func(p *peer.Peer) bool { return !s.mayAsk(p) })
	s.ask(d.Overlay.Private())
	s.ask(sample(d.Env, contacts, askedContacts))
	s.near = len(s.asked)
	line := &d.lookups.lines[awaited]
	if early != nil {
		line = &d.lookups.lines[followed]
	}
	*line = append(*line, pendingLookup{s.service, func(found []*peer.Peer) {
		s.ask(found)
		s.end()
	}})
	d.lookUp()
	return nil
}

func (s *search) mayAsk(p *peer.Peer) bool {
	return p.Usable(s.Env.Now()) && !slices.Contains(s.asked, p)
}

func (s *search) ask(peers []*peer.Peer) {
	for _, p := range peers {
		if !s.mayAsk(p) {
			continue
		}
		s.asked = append(s.asked, p)
		s.open++
		s.inquire(p, s.service, func(m *wire.Providers) {
			if m.Self {
				s.confirmed = append(s.confirmed, p.Key)
			} else {
				s.denied = append(s.denied, p.Key)
			}
			if !s.Overlay.BehindSentries() { // which could dial none of them
				s.named = append(s.named, m.Keys...)
			}
			if s.early != nil {
				s.early(s.leads(p, m))
			}
			s.end()
		}, s.end)
	}
}

// inquire asks a peer for a service's providers, and calls one of two functions.
func (d *Directory) inquire(p *peer.Peer, service uint64, answered func(*wire.Providers), unanswered func()) {
	question := &wire.FindProviders{Nonce: d.Env.Rand.Uint32(), Service: service}
	ask.Ask(d.Asker, p, ask.Question[*wire.Providers]{
		Send: func() { d.Uplink.Send(p, wire.Control, question) }, Tries: tries, Unanswered: unanswered,
		Answer: func(m *wire.Providers) ask.Outcome {
			if m.Nonce != question.Nonce {
				return ask.Unrelated
			}
			answered(m)
			return ask.Complete
		},
	})
}

// end is called once for each thing that is open.
func (s *search) end() {
	if s.open--; s.open > 0 {
		return
	}
	s.searches--
	found := sample(s.Env, s.confirmed, MaxFound)
	// Every search asks the same holders. Among the others, they would get a quarter of a popular service's callers.
	for _, holder := range s.asked[s.near:] {
		if i := slices.Index(found, holder.Key); i >= 0 {
			found = append(slices.Delete(found, i, i+1), holder.Key)
		}
	}
	for _, key := range sample(s.Env, s.named, len(s.named)) {
		if len(found) < MaxFound && key != s.Self && !slices.Contains(found, key) && !slices.Contains(s.denied, key) {
			found = append(found, key)
		}
	}
	s.done(found)
}
