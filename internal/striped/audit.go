package striped

import (
	"slices"

	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	witnesses      = 2
	auditedStripes = 16
)

// inquiry asks others in a delegate's cell whether they got the stripes that the delegate took.
type inquiry struct {
	delegate  *peer.Peer
	stripes   []uint16
	witnesses []*peer.Peer // that have not answered
}

// audit finds delegates that acknowledge stripes and swallow them. It costs nothing while all is
// well, for a node asks only if blocks reach it short itself.
func (f *flight) audit() {
	if !f.Audit || f.shortfall == 0 && f.advice.push <= f.FirstPush && f.header.Producer != f.Self {
		return
	}
	for _, d := range f.inOrder {
		if d.index*f.layout.StripeLen >= f.layout.Data {
			continue // a witness may have had enough before a later stripe was due
		}
		for _, h := range d.handoffs {
			if h.taken && h.missed == 0 {
				if q := f.inquiryInto(h); len(q.stripes) < auditedStripes {
					q.stripes = append(q.stripes, uint16(d.index))
				}
			}
		}
	}
	for _, q := range f.inquiries {
		for _, w := range q.witnesses {
			f.Uplink.Send(w, wire.Control, &wire.Audit{Block: f.ref, Stripes: q.stripes})
		}
	}
}

func (f *flight) inquiryInto(h *handoff) *inquiry {
	if i := slices.IndexFunc(f.inquiries, func(q *inquiry) bool { return q.delegate == h.to }); i >= 0 {
		return f.inquiries[i]
	}
	q := &inquiry{delegate: h.to}
	for _, i := range f.Env.Rand.Perm(len(h.cell.Relays)) {
		if p := h.cell.Relays[i]; p != h.to && p.Key != f.header.Producer && p.Usable(f.Env.Now()) {
			if q.witnesses = append(q.witnesses, p); len(q.witnesses) == witnesses {
				break
			}
		}
	}
	f.inquiries = append(f.inquiries, q)
	return q
}

func (f *flight) onAudit(from *peer.Peer, m *wire.Audit) {
	if len(m.Stripes) == 0 || len(m.Stripes) > auditedStripes {
		f.Env.Count("drop_bad_audit")
		return
	}
	seen := &wire.Seen{Block: f.ref, First: m.Stripes[0]}
	seen.Any = slices.ContainsFunc(m.Stripes, func(i uint16) bool { return int(i) < len(f.seen) && f.seen[i] != unseen })
	f.Uplink.Reply(from, seen)
}

// onSeen clears a delegate on the word of one witness, and doubts it only on that of all.
func (f *flight) onSeen(from *peer.Peer, m *wire.Seen) {
	for _, q := range f.inquiries {
		i := slices.Index(q.witnesses, from)
		if i < 0 || q.stripes[0] != m.First {
			continue
		}
		q.witnesses = slices.Delete(q.witnesses, i, i+1)
		switch {
		case m.Any:
			q.witnesses = nil
			q.delegate.Judge(true)
		case len(q.witnesses) == 0:
			f.Env.Count("delegates_doubted")
			q.delegate.Judge(false)
		}
	}
}
