package votes

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// voterSet is the list of voters, with what each has used of its rate limit.
type voterSet struct {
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

func newVoterSet(n *network.Network) *voterSet {
	r := &voterSet{domain: wire.VoteDomain(n.Name)}
	r.set(n)
	return r
}

func (r *voterSet) set(n *network.Network) {
	if r.limit = n.Limits.VotesPerSecond; !slices.Equal(n.Voters, r.keys) {
		r.keys, r.spent = n.Voters, make([]env.Bucket, len(n.Voters))
		r.places = newDirectory(len(r.keys), len(r.keys), func(i int) uint32 { return tagOf(&r.keys[i]) })
		r.hurried, r.signers = make([]env.Bucket, len(n.Voters)), map[prefix]int{}
	}
}

// find returns the likeliest voter whose key begins as this one does, in the part that is sent.
func (r *voterSet) find(key *ident.Key) (index int, ok bool) {
	if index, ok = r.signers[prefixOf(key)]; ok {
		return index, true
	}
	return r.first(key)
}

// signed has find prefer a key to its lookalikes.
func (r *voterSet) signed(key *ident.Key) {
	if index, ok := r.place(key, 0); ok && len(r.lookalikes(key)) > 0 {
		r.signers[prefixOf(key)] = index
	}
}

// lookalikes returns the other voters with a key's prefix.
func (r *voterSet) lookalikes(key *ident.Key) (others []ident.Key) {
	for i, _ := r.first(key); i < len(r.keys) && prefixOf(&r.keys[i]) == prefixOf(key); i++ {
		if r.keys[i] != *key {
			others = append(others, r.keys[i])
		}
	}
	return others
}

// first returns the first voter with a key's prefix.
func (r *voterSet) first(key *ident.Key) (index int, ok bool) {
	wanted := prefixOf(key)
	first, end := r.places.around(tagOf(key), len(r.keys))
	index = first + sort.Search(end-first, func(i int) bool {
		p := prefixOf(&r.keys[first+i])
		return p.high > wanted.high || p.high == wanted.high && p.low >= wanted.low
	})
	return index, index < len(r.keys) && prefixOf(&r.keys[index]) == wanted
}

// prefetch reads what find will read for some votes. No branch depends on it, so the cache misses overlap.
func (r *voterSet) prefetch(votes []*wire.Vote) {
	for _, vote := range votes {
		if first, _ := r.places.around(tagOf(&vote.Voter), len(r.keys)); first < len(r.keys) {
			r.prefetched.key = r.keys[first][0]
		}
	}
}

// prefetchLimits is prefetch for charge.
func (r *voterSet) prefetchLimits(entries []entry) {
	for i := range entries {
		if voter := int(entries[i].voter); voter < len(r.keys) {
			r.prefetched.key = r.keys[voter][0]
			r.prefetched.spent = r.spent[voter]
		}
	}
}

// lists reports whether some voter has a tag.
func (r *voterSet) lists(tag uint32) bool {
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
func (r *voterSet) place(key *ident.Key, was int) (index int, ok bool) {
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

// directory divides a list that is sorted by voters' tags into even ranges of tags, and has the place at which each begins.
//
// Each vote is looked up several times among thousands of voters, from a cold cache. Keys are spread evenly, so this
// leaves a step or two of a binary search, which still bounds the work for any other keys. The zero value leaves the whole list.
type directory struct{ starts []int32 }

// newDirectory returns the directory of a list of some length. It has at least one range.
func newDirectory(ranges, length int, tagAt func(place int) uint32) directory {
	d := directory{make([]int32, max(1, ranges)+1)}
	for place := range length {
		d.starts[d.rangeOf(tagAt(place))+1]++
	}
	for i := 1; i < len(d.starts); i++ {
		d.starts[i] += d.starts[i-1]
	}
	return d
}

func (d directory) rangeOf(tag uint32) int { return int(uint64(tag) * uint64(len(d.starts)-1) >> 32) }

// around returns the places in the list, from first up to, but without, end, among which a tag is or belongs.
func (d directory) around(tag uint32, length int) (first, end int) {
	if d.starts == nil {
		return 0, length
	}
	i := d.rangeOf(tag)
	return int(d.starts[i]), int(d.starts[i+1])
}

// inserted notes that the list has gained an entry.
func (d directory) inserted(tag uint32) {
	if d.starts == nil {
		return
	}
	later := d.starts[d.rangeOf(tag)+1:]
	for i := range later {
		later[i]++
	}
}

// mostUnlisted is how many voters a want can leave out. Each takes 4 bytes from its filters.
const mostUnlisted = 128

// unlisted remembers the voters whose votes have just been dropped as unlisted, so that wants can leave them out.
// A filter cannot hold such a vote, since its ID takes the voter's whole key. It would be fetched at every poll.
type unlisted struct {
	env    *env.Env
	voters []sighting // sorted by tag
}

// sighting is when a voter's vote last came.
type sighting struct {
	tag uint32
	at  env.Time
}

func (u *unlisted) came(vote *wire.Vote) {
	seen := sighting{tagOf(&vote.Voter), u.env.Now()}
	place, found := slices.BinarySearchFunc(u.voters, seen, func(a, b sighting) int { return cmp.Compare(a.tag, b.tag) })
	if found {
		u.voters[place] = seen
	} else if len(u.voters) < mostUnlisted {
		u.voters = slices.Insert(u.voters, place, seen)
	}
}

// tags returns the voters to leave out. None has the tag of a listed voter, so a forgery cannot keep a vote from the node.
func (u *unlisted) tags(r *voterSet) (tags []uint32) {
	u.voters = slices.DeleteFunc(u.voters, func(s sighting) bool { return u.env.Now()-s.at > Window || r.lists(s.tag) })
	for _, s := range u.voters {
		tags = append(tags, s.tag)
	}
	return tags
}
