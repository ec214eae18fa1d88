package network

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxEnds bounds the entries of one retired key.
const MaxEnds = 256

// Retired names the last block of one branch of a key that has left the producers.
type Retired struct {
	Key ident.Key `json:"key"`
	// Seq and Hash may be zero if the key is sealed. Each node then keeps to the history that it has.
	Seq  uint64     `json:"seq,omitzero"`
	Hash ident.Hash `json:"hash,omitzero"`
	// Lineage is that block's, or zero. Without it, whoever has the key can sign the same body on another history.
	Lineage Lineage `json:"lineage,omitzero"`
	// Sealed ends at once the time in which nodes take the key's blocks from any peer. They then take only
	// the named blocks and their ancestors.
	Sealed bool `json:"sealed,omitzero"`
}

// Lineage stands for the bodies of a block and of all its ancestors. As text it is 16 hex digits.
type Lineage uint64

func (l Lineage) String() string { return fmt.Sprintf("%016x", uint64(l)) }

// MarshalText implements [encoding.TextMarshaler].
func (l Lineage) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (l *Lineage) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(string(text)), "0x"))
	if err != nil || len(raw) != 8 {
		return errors.New("it is not 16 hex digits: copy it from `ends` in the status, and not from a stream's position")
	}
	*l = Lineage(binary.BigEndian.Uint64(raw))
	return nil
}

// EndAt returns the entry that names a block.
func EndAt(h *block.Header) Retired {
	return Retired{Key: h.Producer, Seq: h.Seq, Hash: h.Hash, Lineage: Lineage(h.Lineage())}
}

// Names reports whether h is the block of the entry.
func (r Retired) Names(h *block.Header) bool {
	return h.Seq == r.Seq && h.Hash == r.Hash && (r.Lineage == 0 || r.Lineage == Lineage(h.Lineage()))
}

// Compare orders entries by key, and those of one key from the highest number down.
func (r Retired) Compare(other Retired) int {
	if r.Key != other.Key {
		return r.Key.Compare(other.Key)
	}
	return cmp.Or(cmp.Compare(other.Seq, r.Seq), slices.Compare(r.Hash[:], other.Hash[:]), cmp.Compare(r.Lineage, other.Lineage))
}

// Check refuses an entry that is incomplete.
func (r Retired) Check() error {
	switch {
	case r == Retired{Key: r.Key, Sealed: true}:
	case r.Seq < 1 || r.Seq > math.MaxInt64:
		return wrongSeq(r.Seq)
	case r.Hash == ident.Hash{}:
		return errors.New("hash is missing: use the hash of the producer's last block")
	case r.Sealed && r.Lineage == 0:
		return errors.New("lineage is missing, and a sealed key's end needs it: copy it from `ends` in the status, or from GET /v1/ends/KEY/SEQ")
	}
	return nil
}

func wrongSeq[N int64 | uint64](seq N) error {
	return fmt.Errorf("seq is %d: use the sequence number of the producer's last block", seq)
}

// retirements is the entries of one list so far.
type retirements map[ident.Key][]Retired

// add refuses an entry that is incomplete, or does not go with the others of its key.
func (so retirements) add(r Retired) error {
	others := so[r.Key]
	switch err := r.Check(); {
	case err != nil:
		return err
	case len(others) == 0:
	case r.Lineage == 0 || others[0].Lineage == 0 || slices.Contains(others, r):
		return errors.New("its key is retired twice: remove one entry, or give each the lineage of its own branch")
	case r.Sealed != others[0].Sealed:
		return errors.New("only some entries of its key are sealed: seal all or none")
	case len(others) == MaxEnds:
		return fmt.Errorf("its key has over %d entries", MaxEnds)
	}
	so[r.Key] = append(others, r)
	return nil
}

// JoinRetired returns the entries of some lists, sorted. If one seals a key, its unsealed entries do not count.
func JoinRetired(lists ...[]Retired) []Retired {
	all := slices.Concat(lists...)
	slices.SortFunc(all, Retired.Compare)
	joined := all[:0]
	for len(all) > 0 {
		own := leadingEntries(all, all[0].Key)
		sealed := slices.ContainsFunc(own, func(r Retired) bool { return r.Sealed })
		for _, r := range own {
			if r.Sealed == sealed {
				joined = append(joined, r)
			}
		}
		all = all[len(own):]
	}
	return slices.Compact(joined)
}

// EntriesOf returns a key's part of what JoinRetired has returned, or nil.
func EntriesOf(joined []Retired, key ident.Key) []Retired {
	first := sort.Search(len(joined), func(i int) bool { return !joined[i].Key.Less(&key) })
	return leadingEntries(joined[first:], key)
}

func leadingEntries(entries []Retired, key ident.Key) (own []Retired) {
	for i := 0; i < len(entries) && entries[i].Key == key; i++ {
		own = entries[: i+1 : i+1]
	}
	return own
}

// RetiredKeys returns the keys of some entries, sorted and without repeats.
func RetiredKeys(entries []Retired) []ident.Key {
	keys := make([]ident.Key, len(entries))
	for i := range entries {
		keys[i] = entries[i].Key
	}
	slices.SortFunc(keys, ident.Key.Compare)
	return slices.Compact(keys)
}

// fileRetired is a Retired in a network file.
type fileRetired struct {
	Key     string `toml:"key"`
	Seq     int64  `toml:"seq"`
	Hash    string `toml:"hash,omitempty"`
	Lineage string `toml:"lineage,omitempty"`
	Sealed  bool   `toml:"sealed,omitempty"`
}

// retire adds an entry of a file.
func (n *Network) retire(entry fileRetired, earlier retirements) error {
	r := Retired{Seq: uint64(entry.Seq), Sealed: entry.Sealed}
	if err := parseKey(&r.Key, entry.Key); err != nil {
		return fmt.Errorf("key: %w", err)
	}
	if entry.Seq < 0 {
		return wrongSeq(entry.Seq)
	}
	if err := r.Hash.UnmarshalText([]byte(entry.Hash)); err != nil && entry.Hash != "" {
		return fmt.Errorf("hash: %w: use the hash of the producer's last block", err)
	}
	if err := r.Lineage.UnmarshalText([]byte(entry.Lineage)); err != nil && entry.Lineage != "" {
		return fmt.Errorf("lineage: %w", err)
	}
	if err := earlier.add(r); err != nil {
		return err
	}
	switch {
	case n.IsProducer(r.Key):
		return errors.New("its key is in producers too: remove it there")
	case ident.Has(n.Former, r.Key):
		return errors.New("its key is in former too: remove it there")
	}
	n.Retired = append(n.Retired, r)
	return nil
}

// takeDeparted adds a file's former and retired keys.
func (n *Network) takeDeparted(f *file) error {
	former, err := parseKeys("former", f.Former)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(former, n.IsProducer); i >= 0 {
		return fmt.Errorf("former, entry %d: it is in producers too: remove it there", i+1)
	}
	n.Former = ident.Sorted(former)
	earlier := retirements{}
	for i, entry := range f.Retired {
		if err := n.retire(entry, earlier); err != nil {
			return fmt.Errorf("retired, entry %d: %w", i+1, err)
		}
	}
	return nil
}

func (r Retired) inFile() fileRetired {
	entry := fileRetired{Key: r.Key.String(), Seq: int64(r.Seq), Sealed: r.Sealed}
	if r.Hash != (ident.Hash{}) {
		entry.Hash = r.Hash.String()
	}
	if r.Lineage != 0 {
		entry.Lineage = r.Lineage.String()
	}
	return entry
}
