package votes

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// roll is the list of voters, with what each has used of its rate limit.
type roll struct {
	domain []byte
	limit  float64     // votes a second for each
	keys   []ident.Key // sorted
	places directory   // of keys
	spent  []env.Bucket
	// hurried is the same for the limit on urgent votes.
	hurried []env.Bucket
	// signers has, for a prefix that several keys share, the place of the one that last signed.
	signers map[prefix]int
	// prefetched is never read. It keeps the compiler from leaving out the reads that fill it.
	prefetched struct {
		key   byte
		spent env.Bucket
	}
}

func newRoll(n *network.Network) *roll {
	r := &roll{domain: wire.VoteDomain(n.Name)}
	r.set(n)
	return r
}

func (r *roll) set(n *network.Network) {
	if r.limit = n.Limits.VotesPerSecond; !slices.Equal(n.Voters, r.keys) {
		r.keys, r.spent = n.Voters, make([]env.Bucket, len(n.Voters))
		r.places = newDirectory(len(r.keys), len(r.keys), func(i int) uint32 { return tagOf(&r.keys[i]) })
		r.hurried, r.signers = make([]env.Bucket, len(n.Voters)), map[prefix]int{}
	}
}

// find returns the likeliest voter whose key begins as this one does, in the part that is sent.
func (r *roll) find(key *ident.Key) (index int, ok bool) {
	if index, ok = r.signers[prefixOf(key)]; ok {
		return index, true
	}
	return r.first(key)
}

// signed has find prefer a key to its lookalikes.
func (r *roll) signed(key *ident.Key) {
	if index, ok := r.place(key, 0); ok && len(r.lookalikes(key)) > 0 {
		r.signers[prefixOf(key)] = index
	}
}

// lookalikes returns the other voters with a key's prefix.
func (r *roll) lookalikes(key *ident.Key) (others []ident.Key) {
	for i, _ := r.first(key); i < len(r.keys) && prefixOf(&r.keys[i]) == prefixOf(key); i++ {
		if r.keys[i] != *key {
			others = append(others, r.keys[i])
		}
	}
	return others
}

// first returns the first voter with a key's prefix.
func (r *roll) first(key *ident.Key) (index int, ok bool) {
	wanted := prefixOf(key)
	first, end := r.places.around(tagOf(key), len(r.keys))
	index = first + sort.Search(end-first, func(i int) bool {
		p := prefixOf(&r.keys[first+i])
		return p.high > wanted.high || p.high == wanted.high && p.low >= wanted.low
	})
	return index, index < len(r.keys) && prefixOf(&r.keys[index]) == wanted
}

// prefetch reads what find will read for some votes. No branch depends on it, so the cache misses overlap.
func (r *roll) prefetch(votes []*wire.Vote) {
	for _, vote := range votes {
		if first, _ := r.places.around(tagOf(&vote.Voter), len(r.keys)); first < len(r.keys) {
			r.prefetched.key = r.keys[first][0]
		}
	}
}

// prefetchLimits is prefetch for charge.
func (r *roll) prefetchLimits(entries []entry) {
	for i := range entries {
		if voter := int(entries[i].voter); voter < len(r.keys) {
			r.prefetched.key = r.keys[voter][0]
			r.prefetched.spent = r.spent[voter]
		}
	}
}

// lists reports whether some voter has a tag.
func (r *roll) lists(tag uint32) bool {
	first, end := r.places.around(tag, len(r.keys))
	index := first + sort.Search(end-first, func(i int) bool { return tagOf(&r.keys[first+i]) >= tag })
	return index < len(r.keys) && tagOf(&r.keys[index]) == tag
}

// prefix is the part of a voter's key that is sent, as numbers that sort as the keys do.
type prefix struct {
	high uint64
	low  uint32
}

func prefixOf(key *ident.Key) prefix {
	return prefix{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint32(key[wire.VoterPrefix-4:])}
}

// place returns where a whole key is in the list. It looks at an earlier place first.
func (r *roll) place(key *ident.Key, was int) (index int, ok bool) {
	if was < len(r.keys) && r.keys[was] == *key {
		return was, true
	}
	for index, _ = r.first(key); index < len(r.keys) && prefixOf(&r.keys[index]) == prefixOf(key); index++ {
		if r.keys[index] == *key {
			return index, true
		}
	}
	return 0, false
}
