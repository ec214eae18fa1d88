package publish

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/window"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Overload reaches the caller in two steps. Drafts wait, unsigned, for the uplink and the window, and keys take turns there.
// A key whose queue no longer drains then has its new drafts refused, before they cost anything.

const (
	maxDrafts     = 256
	maxDraftBytes = 2 * block.MaxSize
	// callersBytes is the memory that callers share for their drafts, as the API's do. One gets at most half of what is free.
	callersBytes = 3 * block.MaxSize
	// Drafts may queue for the network for surgeWait, so that a surge is taken whole. Once one has not fitted, a long queue is
	// only delay, and standingWait keeps the window supplied. That lasts until no draft has been held for surgeWait.
	surgeWait, standingWait = 6 * time.Second, 500 * time.Millisecond
	// So many writes are added to that: a group gathers while the one before it is numbered and saved.
	standingWrites = 3
	// A draft may always wait behind fewDrafts others, however long each takes.
	fewDrafts = 4
	// A draft waits while earlier blocks need the uplink for over pushAhead, or a burst would make all its
	// blocks late together. On a fast link it is pushAheadBytes that bounds the pushes in memory. At most
	// pushCopies copies of each count, so that the blocks which the node relays do not hold its own back.
	pushCopies     = 2.5
	pushAhead      = time.Second
	pushAheadBytes = pushCopies * block.MaxSize
	// recheck is how often a draft that is held is looked at, unless a receipt comes first.
	recheck = pushAhead / 20
)

// Admits returns why a key's next draft of so many bytes would be refused at once, or nil.
func (ks *Keys) Admits(producer ident.Key, size int) error {
	if err := ks.MayPublish(producer); err != nil {
		return err
	}
	p, longest := ks.publisher(producer), surgeWait
	if ks.overloaded = ks.overloaded && ks.holds(surgeWait); ks.overloaded {
		longest = standingWait + standingWrites*ks.node.Bulk.Window.Write()
	}
	if ks.full(p, size) || ks.holds(longest) && ks.ahead(p) > fewDrafts && ks.expectedWait(p) > longest {
		ks.overloaded = true
		return ks.busy(p, ErrBusy)
	}
	return nil
}

// full reports whether the queue has no room for a key's next draft. One key's queue shuts out no other key,
// and the drafts of keys that are over their rates count only against those keys.
func (ks *Keys) full(p *publisher, size int) bool {
	drafts, bytes := ks.drafts, ks.bytes+size
	for _, other := range ks.waiting {
		if other.overRate && !p.overRate {
			for _, d := range other.drafts {
				drafts, bytes = drafts-1, bytes-len(d.Body)
			}
		}
	}
	return len(p.drafts) > 0 && (drafts >= maxDrafts || bytes > maxDraftBytes) || p.waitsInLine() && ks.crowdsOut(p, size)
}

// waitsInLine reports whether the key's drafts wait for its rate.
func (p *publisher) waitsInLine() bool { return p.overRate && len(p.drafts) > 0 && p.drafts[0].inLine }

// crowdsOut reports whether the drafts that wait for their keys' rates, with so many more bytes of one key, leave another key
// of this node too little of callersBytes for its largest block. They would hold that memory for as long as they wait.
func (ks *Keys) crowdsOut(p *publisher, bytes int) bool {
	for _, other := range ks.waiting {
		if other.waitsInLine() {
			for _, d := range other.drafts {
				bytes += len(d.Body)
			}
		}
	}
	shared := slices.ContainsFunc(ks.keys, func(other *publisher) bool { return other != p && ks.node.Network.IsProducer(other.Key) })
	return shared && bytes+2*ks.node.Network.MaxBlockBytes > callersBytes
}

// ahead returns how many drafts would have their turns before a key's next, if as many other keys go on waiting.
func (ks *Keys) ahead(p *publisher) int {
	others := log.Count(ks.waiting, func(other *publisher) bool { return other != p && len(other.drafts) > 0 })
	return len(p.drafts) + others*(len(p.drafts)+1)
}

func (ks *Keys) expectedWait(p *publisher) time.Duration {
	return time.Duration(ks.ahead(p)) * ks.node.Bulk.Window.Interval()
}

// busy refuses a draft for the queue before it.
func (ks *Keys) busy(p *publisher, cause error) error {
	return &BusyError{min(max(recheck, ks.expectedWait(p)), surgeWait), cause}
}

// holds reports whether a draft has waited for the network within some time.
func (ks *Keys) holds(within time.Duration) bool {
	return ks.held != 0 && ks.node.Now()-ks.held <= within
}

// opened runs when the window may have room.
func (ks *Keys) opened() {
	if ks.holds(recheck) {
		ks.resume.Within(0)
	}
}

// waitsForNetwork reports whether a key's first draft has to. It is then looked at again.
func (ks *Keys) waitsForNetwork(p *publisher) bool {
	load := ks.leaving(p)
	if load.Draft = len(p.drafts[0].Body); !ks.networkBusy(load) {
		return false
	}
	ks.held = ks.node.Now()
	ks.resume.Within(recheck)
	ks.remind()
	return true
}

// sentConfirm is a Confirm, and when it last left.
type sentConfirm struct {
	*wire.Confirm
	at env.Time
}

// remind asks again for the receipts that the window waits for. It needs more of them than a confirmation, after which
// nothing else would replace those that are lost.
func (ks *Keys) remind() {
	if r := &ks.latest; r.Confirm != nil && ks.node.Now()-r.at >= firstChase {
		r.at = ks.node.Now()
		for _, to := range ks.node.Bulk.Window.Silent(r.Block) {
			ks.node.Uplink.Send(to, wire.Control, r.Confirm)
		}
	}
}

// leaving returns the drafts of the other keys that have been let through, and are not pushed yet.
func (ks *Keys) leaving(besides *publisher) (load window.Load) {
	for _, p := range ks.waiting {
		for _, d := range p.drafts {
			if p == besides || d.state < signing || d.header == nil {
				break
			}
			load.Blocks, load.Bytes = load.Blocks+1, load.Bytes+len(d.Body)
		}
	}
	return load
}

// served sends a key to the end of the line.
func (ks *Keys) served(p *publisher) {
	ks.waiting = append(slices.DeleteFunc(ks.waiting, func(other *publisher) bool { return other == p }), p)
}

// networkBusy reports whether earlier blocks, with some that are about to follow, take so much of the uplink or the
// network that a new one has to wait. Behind a late block it waits for all that is queued, unless a few slow peers are all that is left.
func (ks *Keys) networkBusy(following window.Load) bool {
	more, queued := pushCopies*float64(following.Bytes), ks.drainUnsent()
	needed, link := queued, ks.node.Uplink
	if ks.indebted() {
		needed = ks.unsent
	}
	blocked := ks.late() && link.Backlog(wire.Live)+link.Backlog(wire.Repair) > 0 && !ks.memory.CutOff()
	slow := uplink.Duration(int(needed+more), ks.uplinkRate()) > pushAhead
	return blocked || slow || queued+more > pushAheadBytes || ks.node.Bulk.Window.Full(following)
}

// indebted reports whether earlier blocks may need more of the uplink than waits there. One whose push has found no relays
// leaves in answers to pulls, which new pushes would all but shut out. See journal/late-arrivals.md.
func (ks *Keys) indebted() bool {
	return uplink.Duration(int(ks.unsent), ks.up) > recheck && (ks.late() || ks.node.Bulk.SendsFirstCopies() || ks.memory.CutOff())
}

// drainUnsent takes the time that has passed off the debt of the node's blocks. It returns how much of the rest really waits for the uplink.
// Blocks that have not spread get half of that time.
func (ks *Keys) drainUnsent() (queued float64) {
	now, rate := ks.node.Now(), ks.uplinkRate()
	if ks.node.Bulk.SendsFirstCopies() && !ks.memory.CutOff() {
		rate /= 2
	}
	ks.unsent, ks.unsentAt = max(0, ks.unsent-rate*(now-ks.unsentAt).Seconds()), now
	return min(ks.unsent, float64(ks.node.Uplink.Backlog(wire.Live)+ks.node.Bulk.Unqueued()))
}

// late reports whether a block of any key is. One that a later block has overtaken does not wait for the uplink: it may have been rejected.
func (ks *Keys) late() bool {
	return slices.ContainsFunc(ks.keys, func(p *publisher) bool {
		return len(p.pending) > 0 && p.pending[0].late(ks.node.Now()) && p.pending[0].since >= ks.settledSince
	})
}

// uplinkRate returns the bytes a second that the uplink is taken to carry. A node that is cut off sees only the rate at which
// the few that are left receive, so it keeps to the one from before.
func (ks *Keys) uplinkRate() float64 {
	if up, _ := ks.node.Uplink.Rates(); up > ks.up || up < ks.up && !ks.memory.CutOff() {
		ks.up = up
	}
	return ks.up
}
