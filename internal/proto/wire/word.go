package wire

import (
	"encoding/binary"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// The messages that get a trusted node's signed answer, directly, through a sentry, or from a peer that has kept it.
const (
	TypeAskWord Type = Type(FamilyTrust)<<4 + 1 + iota
	TypeWord
	TypeAskQuotes
	TypeQuote
)

func init() {
	register[AskWord]()
	register[Word]()
	register[AskQuotes]()
	register[Quote]()
}

// WordKind says what a question is about, and so how its query and the answer's payload are coded.
type WordKind uint8

// The kinds. A node gives no answer to one that it does not know.
const (
	WordReceipt   WordKind = iota + 1 // whether the signer has saved a block
	WordHeads                         // what it holds
	WordKeys                          // what it knows of keys that have left
	WordPresent                       // nothing but whether it is in reach
	WordSeals                         // the keys that it seals, with a date, for the asker to quote
	WordKeyRange                      // the part of WordKeys that lies in a range, or sums of that
	WordSealsPage                     // a part of the keys that it seals, if WordSeals has no room for all
	WordReused                        // its records of branches that came after their numbers had expired
)

// Confirms reports whether a publish waits for the answer.
func (k WordKind) Confirms() bool { return k == WordReceipt || k == WordPresent }

// WordSalt is drawn for each question, so that no earlier answer fits.
type WordSalt [16]byte

// AskWord asks for a Word from Signer. A sentry passes it on for its private peers.
type AskWord struct {
	Signer ident.Key
	Salt   WordSalt
	Kind   WordKind
	Query  []byte
}

// Word answers an AskWord.
type Word struct {
	Signer  ident.Key
	Salt    WordSalt
	Payload []byte
	Sig     block.Signature
}

// AskQuotes asks for each trusted node's latest answer to WordSeals.
type AskQuotes struct {
	// Pages asks for some answers to WordSealsPage too, beginning with those at From.
	Pages bool
	From  KeyPlace
}

// Quote is one of those, with the question that it answered.
type Quote struct {
	Question AskWord
	Payload  []byte
	Sig      block.Signature
}

const wordDomain = "larkcast word v1\x00"

// Signed returns what the signature of an answer with a payload covers.
func (m *AskWord) Signed(network string, payload []byte) []byte {
	b := binary.AppendUvarint([]byte(wordDomain), uint64(len(network)))
	b = append(append(append(b, network...), m.Signer[:]...), m.Salt[:]...)
	b = binary.AppendUvarint(append(b, byte(m.Kind)), uint64(len(m.Query)))
	return append(append(b, m.Query...), payload...)
}

// Type implements Message.
func (*AskWord) Type() Type { return TypeAskWord }

// Type implements Message.
func (*Word) Type() Type { return TypeWord }

// Type implements Message.
func (*AskQuotes) Type() Type { return TypeAskQuotes }

// Type implements Message.
func (*Quote) Type() Type { return TypeQuote }

func (m *AskQuotes) code(c *coder) {
	if omissible(c, &m.Pages, (*coder).flag); m.Pages {
		u64(c, &m.From)
	}
}

func (m *Quote) code(c *coder) {
	m.Question.code(c)
	c.bytes(&m.Payload)
	c.fixed(m.Sig[:])
}

func (m *AskWord) code(c *coder) {
	c.fixed(m.Signer[:])
	c.fixed(m.Salt[:])
	u8(c, &m.Kind)
	c.bytes(&m.Query)
}

func (m *Word) code(c *coder) {
	c.fixed(m.Signer[:])
	c.fixed(m.Salt[:])
	c.bytes(&m.Payload)
	c.fixed(m.Sig[:])
}

// Fields is a message, or another value of this package that serves as a query or a payload.
type Fields interface{ code(c *coder) }

// Marshal encodes a query or a payload.
func Marshal(v Fields) []byte {
	c := coder{direction: writing}
	v.code(&c)
	return c.buf
}

// Unmarshal decodes a query or a payload, and passes over the fields of later releases. v may point into b.
func Unmarshal(b []byte, v Fields) error {
	c := coder{direction: reading, buf: b}
	v.code(&c)
	switch {
	case c.unreadable:
		return ErrUnknown
	case c.failed:
		return ErrMalformed
	}
	return nil
}
