package catchup

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A peer's record may be of a block that never left its producer, so it stops no reader by itself. The node polls its
// witnesses, and the record is attested once enough of them say that the block was saved.

// pollPauses never end, since the contacts may be cut off, or have yet to ask their own.
var pollPauses = env.Backoff{First: 2 * time.Second, Last: 15 * time.Minute}

// endPoll is the question about one producer's records.
type endPoll struct {
	producer ident.Key
	pause    time.Duration
	due      env.Time

	// The rest is of the latest round.
	salt    uint64
	awaited []ident.Key
	needed  int
	saved   map[uint64]int        // how many have named each print
	beside  map[wire.SavedEnd]int // and each block beside it
}

// Poll asks about the records of one producer, if any is due. It runs each tick of a node that has heard its peers.
func (fs *ExpiredForks) Poll() {
	for _, key := range fs.node.Store.TakeUnattested() {
		if p := fs.pollOf(wire.ProducerOf(key)); p != nil {
			p.pause, p.due = 0, min(p.due, fs.node.Now()+pollPauses.First)
		} else {
			fs.polls = append(fs.polls, &endPoll{producer: key})
		}
	}
	i := slices.IndexFunc(fs.polls, func(p *endPoll) bool { return p.due <= fs.node.Now() })
	if i < 0 {
		return
	}
	p := fs.polls[i]
	fs.polls = slices.Delete(fs.polls, i, i+1)
	if ends, _ := fs.node.Store.ExpiredEnds(p.producer); slices.ContainsFunc(ends, store.ExpiredEnd.Unattested) {
		fs.polls = append(fs.polls, p)
		fs.beginRound(p)
	}
}

func (fs *ExpiredForks) pollOf(name wire.Producer) *endPoll {
	for _, p := range fs.polls {
		if wire.ProducerOf(p.producer) == name {
			return p
		}
	}
	return nil
}

func (fs *ExpiredForks) beginRound(p *endPoll) {
	p.pause = pollPauses.Next(p.pause)
	p.due, p.salt = fs.node.Now()+p.pause, fs.node.Env.Rand.Uint64()
	p.awaited, p.saved, p.beside = nil, map[uint64]int{}, map[wire.SavedEnd]int{}
	var asked []*peer.Peer
	asked, p.needed = fs.node.Witnesses()
	for _, to := range asked {
		p.awaited = append(p.awaited, to.Key)
		fs.node.Uplink.Send(to, wire.Control, &wire.SavedEnds{Producer: wire.ProducerOf(p.producer), Salt: p.salt})
	}
}

// OnSaved answers a poll, or counts an answer.
func (fs *ExpiredForks) OnSaved(from *peer.Peer, m *wire.SavedEnds) {
	if !m.Back {
		fs.answerPoll(from, m)
	} else if p := fs.pollOf(m.Producer); p != nil && p.salt == m.Salt && slices.Contains(p.awaited, from.Key) {
		p.awaited = slices.DeleteFunc(p.awaited, func(key ident.Key) bool { return key == from.Key })
		fs.count(p, m.Ends)
	}
}

func (fs *ExpiredForks) answerPoll(from *peer.Peer, m *wire.SavedEnds) {
	l := fs.logs.Named(m.Producer)
	if l == nil {
		return
	}
	answer := &wire.SavedEnds{Producer: m.Producer, Salt: m.Salt, Back: true}
	ends, _ := fs.node.Store.ExpiredEnds(l.Key)
	for _, e := range ends {
		if e.WasSaved() && !e.Passed {
			answer.Ends = append(answer.Ends, wire.SavedEnd{Print: saltedPrint(e, m.Salt), Beside: e.Beside.Seq, Lineage: e.Beside.Lineage, Tail: e.Beside.Tail})
		}
	}
	if len(answer.Ends) > 0 {
		fs.node.Answer(from, answer)
	}
}

func (fs *ExpiredForks) count(p *endPoll, named []wire.SavedEnd) {
	ends, _ := fs.node.Store.ExpiredEnds(p.producer)
	for _, e := range ends {
		print := saltedPrint(e, p.salt)
		i := slices.IndexFunc(named, func(end wire.SavedEnd) bool { return end.Print == print })
		if i < 0 || e.Last != 0 {
			continue
		}
		p.saved[print]++
		if p.beside[named[i]]++; p.beside[named[i]] == p.needed {
			fs.node.Store.AttestExpiredEnd(e.Position(), position.Link{Seq: named[i].Beside, Lineage: named[i].Lineage, Tail: named[i].Tail})
		} else if p.saved[print] == p.needed {
			fs.node.Store.AttestExpiredEnd(e.Position(), position.Link{})
		}
	}
}

// saltedPrint names a record's block so that no key can give two the same name.
func saltedPrint(e store.ExpiredEnd, salt uint64) uint64 {
	sum := sha256.Sum256(e.Position().Append(binary.BigEndian.AppendUint64(nil, salt)))
	return binary.BigEndian.Uint64(sum[:])
}
