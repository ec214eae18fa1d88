package publish

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A machine that loses its folder comes back with a new key, and perhaps at a new address. It must not count as two replicas.
//
// Invariant: receipts count together only if they answer one salt, and each replica's key was in use before that salt was drawn.
// A machine's old key cannot answer a salt that was drawn after its new key was seen, however late its receipts come.

// challenge is the salt with which a block's replicas are asked.
type challenge struct {
	salt   uint64
	sample wire.Sample
	drawn  env.Time
	// needsEcho says that only a receipt which echoes the salt answers it, since an earlier salt had the same sample.
	needsEcho bool
}

// newChallenge draws a salt for a block.
func (ks *Keys) newChallenge(body []byte) challenge {
	for _, key := range ks.node.Trust.Listed() { // their sessions may open only with the request
		ks.seen.note(key, ks.node.Now())
	}
	salt := ks.node.Env.Rand.Uint64()
	return challenge{salt: salt, sample: SampleOf(body, salt), drawn: ks.node.Now()}
}

// answeredBy reports whether a receipt is for this salt. Earlier releases send no echo.
func (c *challenge) answeredBy(m *wire.Receipt) bool {
	return m.Sample == c.sample && (m.Echo == wire.EchoOf(c.salt) || m.Echo == 0 && !c.needsEcho)
}

// maxSeen is how many keys are sure to stay in a firstSeen.
const maxSeen = 1024

// firstSeen has the earliest time at which each of the latest replicas' keys is known to have been in use.
type firstSeen struct{ recent, older map[ident.Key]env.Time }

// note records that a key was in use at a time, and returns the earliest such time.
func (s *firstSeen) note(key ident.Key, at env.Time) env.Time {
	for _, times := range [...]map[ident.Key]env.Time{s.recent, s.older} {
		if before, found := times[key]; found {
			at = min(at, before)
		}
	}
	if s.recent == nil || len(s.recent) >= maxSeen {
		s.recent, s.older = map[ident.Key]env.Time{}, s.recent
	}
	s.recent[key] = at
	return at
}

// noteReplica returns since when a receipt's replica is known to have had its key.
func (ks *Keys) noteReplica(from *peer.Peer, m *wire.Receipt) env.Time {
	since := from.Met
	if m.Replica != from.Key {
		since = ks.node.Now() - time.Duration(m.KnownMillis)*time.Millisecond
	}
	return ks.seen.note(m.Replica, since)
}

// awaitsNewSalt reports whether a block would be confirmed, if the keys that are newer than its salt counted.
func (ks *Keys) awaitsNewSalt(b *pending) bool {
	return !ks.hasReceipts(b) && ks.counted(&b.withNewKeys) >= ks.node.Network.Confirmations && !ks.lacksTrusted(&b.withNewKeys)
}

// drawAgain drops a block's receipts, and asks for them with a new salt. That keeps out late answers to the earlier requests.
func (ks *Keys) drawAgain(p *publisher, b *pending, body []byte) {
	b.challenge = ks.newChallenge(body)
	b.samples, b.round = append(b.samples, b.sample), nil
	b.receipts, b.withNewKeys = tally{base: b.partsBase}, tally{}
	ks.requestReceipts(p, b)
}

// admitNewKeys has a block's replicas asked again, with a salt that is newer than their keys.
func (ks *Keys) admitNewKeys(p *publisher, b *pending) {
	salt := b.salt
	b.due = ks.node.Now() + b.wait
	ks.retry.Within(b.wait)
	ks.node.Bulk.Read(b.header, b.confirm.Block, func(body []byte) {
		if slices.Contains(p.pending, b) && b.salt == salt && !ks.hasReceipts(b) {
			ks.drawAgain(p, b, body)
		}
	})
}

// hurryNewSalt has a block that awaits a new salt chased soon. Until then, replicas with older keys can confirm it.
func (ks *Keys) hurryNewSalt(b *pending) {
	if ks.awaitsNewSalt(b) {
		b.due = min(b.due, b.drawn+firstChase)
		ks.retry.Within(max(0, b.due-ks.node.Now()))
	}
}
