package wire

import "github.com/larkcast/larkcast/internal/proto/ident"

// MaxKeyEnds is how many ends of one key a KeysWord has at most.
const MaxKeyEnds = 16

// KeysQuery is the query of WordKeys. It asks for the keys whose states have changed since a revision of one run.
type KeysQuery struct{ Run, After uint64 }

// KeysWord is its payload. If Run is not the query's, the states begin with the first, and replace all earlier ones.
type KeysWord struct {
	Run, Through uint64
	// Agreed sums up what the signer takes most trusted nodes to say.
	Agreed uint64
	// SealsDate is the Date of its present SealsWord.
	SealsDate uint64
	More      bool
	Keys      []KeyState
}

// SealsWord is the payload of WordSeals, which has no query. It replaces every earlier one of its signer.
type SealsWord struct {
	// Date is when the signer began to say this, in Unix milliseconds by its clock. It rises with each change.
	Date uint64
	Keys []KeyState
}

// KeyState is what a trusted node says of a key that has left its producers.
type KeyState struct {
	Key ident.Key
	// Withdrawn takes back all that was said of the key, and Sealed says that the signer's own lists seal it.
	Withdrawn, Sealed bool
	// OpenSeconds is how much longer the key stays open on the signer.
	OpenSeconds uint32
	Ends        []KeyEnd
}

// KeyEnd is the last block of one branch: as the signer's lists name it, or else as the signer holds it.
type KeyEnd struct {
	Seq     uint64
	Hash    ident.Hash
	Lineage uint64
	Listed  bool
}

func (q *KeysQuery) code(c *coder) {
	u64(c, &q.Run)
	varint(c, &q.After)
}

func (w *KeysWord) code(c *coder) {
	u64(c, &w.Run)
	varint(c, &w.Through)
	u64(c, &w.Agreed)
	varint(c, &w.SealsDate)
	c.flags(&w.More)
	list(c, &w.Keys, codeKeyState)
}

func (w *SealsWord) code(c *coder) {
	varint(c, &w.Date)
	list(c, &w.Keys, codeKeyState)
}

func codeKeyState(c *coder, s *KeyState) {
	c.fixed(s.Key[:])
	c.flags(&s.Withdrawn, &s.Sealed)
	varint(c, &s.OpenSeconds)
	list(c, &s.Ends, func(c *coder, end *KeyEnd) {
		varint(c, &end.Seq)
		c.fixed(end.Hash[:])
		u64(c, &end.Lineage)
		c.flags(&end.Listed)
	})
	c.require(len(s.Ends) <= MaxKeyEnds)
}
