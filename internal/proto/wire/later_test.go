package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// later is the session.Crypto that turns a node into one of a later release. Each message of its handshakes is longer.
// To every peer, old or new, it sends a Mark and a Note in each datagram, as far as they fit.
type later struct {
	session.Crypto
	// heard is nil in a node whose data only has the weight of a later node's: see weighted.
	heard *heard
}

// heard is what one later node has made of its peers' datagrams. Only its core may touch it while it runs.
type heard struct {
	marks, notes int // from later peers, with the values that were sent
	unmarked     int // messages from older peers, whose Mark was read as NoMark
	wrong        int // anything else
}

const (
	laterFeature wire.Features = 1 << 31
	// laterField ends each payload of a handshake.
	laterField = "a later field"
)

func laterAbilities() wire.Abilities {
	a := wire.Own()
	a.Types[wire.TypeNote/8] |= 1 << (wire.TypeNote % 8)
	a.Features |= laterFeature
	return a
}

type laterIdentity struct {
	session.Identity
	heard *heard
}

func (l later) Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) session.Identity {
	return laterIdentity{l.Crypto.Identity(key, prologue, entropy), l.heard}
}

func (l laterIdentity) Handshake(initiator bool) session.Handshake {
	return &laterHandshake{Handshake: l.Identity.Handshake(initiator), heard: l.heard, helloNext: initiator}
}

type laterHandshake struct {
	session.Handshake
	heard     *heard
	helloNext bool
	told      []byte // the peer's latest payload
}

func (h *laterHandshake) Write(out, payload []byte) ([]byte, error) {
	if !h.helloNext {
		abilities := laterAbilities()
		payload = abilities.Append(nil)
	}
	h.helloNext = false
	return h.Handshake.Write(out, append(slices.Clone(payload), laterField...))
}

func (h *laterHandshake) Read(message []byte) (payload []byte, err error) {
	h.told, err = h.Handshake.Read(message)
	return h.told, err
}

func (h *laterHandshake) Cipher() session.Cipher {
	if h.heard == nil {
		return weighted{h.Handshake.Cipher()}
	}
	abilities, err := wire.ParseAbilities(h.told)
	isLater := abilities.Reads(wire.TypeNote)
	if err != nil || abilities.Has(laterFeature) != isLater || bytes.HasSuffix(h.told, []byte(laterField)) != isLater {
		h.heard.wrong++
	}
	return laterCipher{h.Handshake.Cipher(), h.heard, isLater}
}

type laterCipher struct {
	session.Cipher
	heard       *heard
	peerIsLater bool
}

// markOf gives each datagram a value that its receiver can check. It is never NoMark.
func markOf(h session.Header) uint32 { return h.Counter + wire.NoMark + 1 }

// extend returns m as a later node sends it. Its carrier and the Note take turns as the piggyback, except that
// a message which measures the link always carries.
func extend(h session.Header, m wire.Message) wire.Message {
	all := wire.AppendMessages(nil, m)
	others, carrier := all[:len(all)-1], all[len(all)-1]
	var marked, note wire.Message = &wire.Marked{Message: carrier, Mark: markOf(h)}, &wire.Note{Text: uint64(markOf(h))}
	bundle := &wire.Bundle{Piggybacks: append(others, note), Carrier: marked}
	if h.Counter%2 == 1 && carrier.Type().Family() != wire.FamilyLink {
		bundle = &wire.Bundle{Piggybacks: append(others, marked), Carrier: note}
	}
	if wire.Size(bundle) > wire.MaxMessage {
		return m
	}
	return bundle
}

func (c laterCipher) Seal(h session.Header, m wire.Message, buf []byte) wire.Datagram {
	return c.Cipher.Seal(h, extend(h, m), buf)
}

// weighted is for stand-in sessions. Its datagrams have the size of a later node's, and hold nothing new.
type weighted struct{ session.Cipher }

func (c weighted) Seal(h session.Header, m wire.Message, buf []byte) wire.Datagram {
	d := c.Cipher.Seal(h, m, buf)
	d.Size = session.Envelope + wire.Size(extend(h, m))
	return d
}

// Open puts what the node's parser read and skipped together again, and reads that as the later release.
func (c laterCipher) Open(h session.Header, d wire.Datagram) (*wire.Contents, error) {
	contents, err := c.Cipher.Open(h, d)
	if err != nil {
		return nil, err
	}
	if len(contents.Messages) == 0 {
		c.heard.wrong++
		return contents, nil
	}
	m := contents.Messages[len(contents.Messages)-1]
	fields := wire.Append(nil, m)[1:]
	for _, skip := range contents.Skipped {
		if skip.Whole {
			c.judge(h, wire.ReadLater(skip.Type, skip.Bytes))
		} else {
			inFull := wire.Append(nil, &wire.Marked{Message: m}) // with any field that is omitted at the end
			fields = slices.Concat(inFull[1:len(inFull)-4], skip.Bytes)
		}
	}
	hadRoom := len(contents.Skipped) > 0
	if hadRoom || !c.peerIsLater {
		c.judge(h, wire.ReadLater(m.Type(), fields))
	}
	contents.Skipped = nil // this node has understood it all
	return contents, nil
}

func (c laterCipher) judge(h session.Header, m wire.Message) {
	note, isNote := m.(*wire.Note)
	marked, isMarked := m.(*wire.Marked)
	switch {
	case c.peerIsLater && isNote && note.Text == uint64(markOf(h)):
		c.heard.notes++
	case c.peerIsLater && isMarked && marked.Mark == markOf(h):
		c.heard.marks++
	case !c.peerIsLater && isMarked && marked.Mark == wire.NoMark:
		c.heard.unmarked++
	default:
		c.heard.wrong++
	}
}
