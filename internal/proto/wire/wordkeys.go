package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxKeyEnds is how many ends of one key a KeysWord has at most.
const MaxKeyEnds = 16

// MaxReturns is the most that a KeyState counts.
const MaxReturns = 31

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
	// Listed is Agreed without the ends that the trusted nodes only hold. From a release that lacks it, it is read as Agreed.
	Listed uint64
	// Revision is the latest of the run. It is zero from a release that does not answer WordKeyRange.
	Revision uint64
	// Reused is the Sum of its present ReusedWord, or zero if that has no record.
	Reused uint32
}

// SealsWord is the payload of WordSeals, which has no query. It replaces every earlier one of its signer.
type SealsWord struct {
	// Date is when the signer began to say this, in Unix milliseconds by its clock. It rises with each change.
	Date uint64
	Keys []KeyState
	// More says that the signer seals further keys. WordSealsPage has them all.
	More bool
}

// KeyPlace orders the keys in ranges and pages. It is a hash, since anybody can choose the first bytes of a key.
type KeyPlace uint64

// LastPlace is the greatest KeyPlace.
const LastPlace KeyPlace = math.MaxUint64

// PlaceOfKey returns a key's place.
func PlaceOfKey(key ident.Key) KeyPlace { return KeyPlace(hash64(key[:])) }

// KeyRange is the places from First to Last. It is the query of WordKeyRange and of WordSealsPage.
type KeyRange struct{ First, Last KeyPlace }

// AllKeys is the range that has every key.
func AllKeys() KeyRange { return KeyRange{Last: LastPlace} }

// Has reports whether a place lies in the range.
func (r KeyRange) Has(place KeyPlace) bool { return r.First <= place && place <= r.Last }

// KeyRangeWord is the payload of WordKeyRange. It has all the keys in the range, or else Parts that divide the range.
type KeyRangeWord struct {
	Run   uint64
	Keys  []KeyState
	Parts []KeyPart
}

// KeyPart sums up the keys from the end of the part before it to Last.
type KeyPart struct {
	Last KeyPlace
	// Sum adds their KeyState.Sum.
	Sum uint64
	// Open counts those that are open. Earliest and Latest are the least and the greatest of their OpenSeconds, or zero.
	Open             uint16
	Earliest, Latest uint32
}

// SealsPage is the payload of WordSealsPage. It has every key that its signer seals, from the query's first place to Last.
type SealsPage struct {
	// Date is that of the signer's SealsWord.
	Date uint64
	Last KeyPlace
	Keys []KeyState
}

// KeyState is what a trusted node says of a key that has left its producers.
type KeyState struct {
	Key ident.Key
	// Withdrawn takes back all that was said of the key, and Sealed says that the signer's own lists seal it.
	Withdrawn, Sealed bool
	// Inherited says that the key left while the signer ran a release that counts no returns.
	Inherited bool
	// Returns is how many seals the key has come back from as a producer, as far as the signer knows, and at most MaxReturns.
	Returns uint8
	// OpenSeconds is how much longer the key stays open on the signer.
	OpenSeconds uint32
	Ends        []KeyEnd
}

// Sum returns a hash of the state. It leaves out OpenSeconds, which changes by itself.
func (s *KeyState) Sum() uint64 {
	return hash64(Marshal(&KeyState{Key: s.Key, Withdrawn: s.Withdrawn, Sealed: s.Sealed, Inherited: s.Inherited, Returns: s.Returns, Ends: s.Ends}))
}

// FactSum returns what one agreed fact adds to KeysWord.Agreed. It hashes a KeysWord of the first release that has nothing but that fact.
func FactSum(key ident.Key, sealed bool, end KeyEnd) uint64 {
	c := coder{direction: writing}
	(&KeysWord{Keys: []KeyState{{Key: key, Sealed: sealed, Ends: []KeyEnd{end}}}}).codeFirstFields(&c)
	return hash64(c.buf)
}

func hash64(b []byte) uint64 {
	hash := sha256.Sum256(b)
	return binary.BigEndian.Uint64(hash[:])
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
	w.codeFirstFields(c)
	added(c, &w.Listed, w.Agreed, u64)
	added(c, &w.Revision, 0, varint)
	omissible(c, &w.Reused, varint)
}

func (w *KeysWord) codeFirstFields(c *coder) {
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
	omissible(c, &w.More, (*coder).flag)
}

func (r *KeyRange) code(c *coder) {
	u64(c, &r.First)
	u64(c, &r.Last)
	c.require(r.First <= r.Last)
}

func (w *KeyRangeWord) code(c *coder) {
	u64(c, &w.Run)
	list(c, &w.Keys, codeKeyState)
	list(c, &w.Parts, func(c *coder, p *KeyPart) {
		u64(c, &p.Last)
		u64(c, &p.Sum)
		varint(c, &p.Open)
		varint(c, &p.Earliest)
		varint(c, &p.Latest)
		c.require(p.Earliest <= p.Latest)
	})
}

func (w *SealsPage) code(c *coder) {
	varint(c, &w.Date)
	u64(c, &w.Last)
	list(c, &w.Keys, codeKeyState)
}

func codeKeyState(c *coder, s *KeyState) { s.code(c) }

func (s *KeyState) code(c *coder) {
	c.fixed(s.Key[:])
	flags := s.Returns << 3
	for bit, set := range [...]bool{s.Withdrawn, s.Sealed, s.Inherited} {
		if set {
			flags |= 1 << bit
		}
	}
	if u8(c, &flags); c.direction == reading {
		s.Withdrawn, s.Sealed, s.Inherited, s.Returns = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags>>3
	}
	varint(c, &s.OpenSeconds)
	list(c, &s.Ends, func(c *coder, end *KeyEnd) {
		varint(c, &end.Seq)
		c.fixed(end.Hash[:])
		u64(c, &end.Lineage)
		c.flags(&end.Listed)
	})
	c.require(len(s.Ends) <= MaxKeyEnds)
}
