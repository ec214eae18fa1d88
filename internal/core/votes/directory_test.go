package votes

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

func TestManyVotersAreFoundHoweverTheirTagsLie(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for name, tag := range map[string]func() uint32{
		"even":    random.Uint32,
		"lowest":  func() uint32 { return random.Uint32N(3000) },
		"highest": func() uint32 { return ^random.Uint32N(3000) },
	} {
		keys := make([]ident.Key, 4000)
		for i := range keys {
			binary.BigEndian.PutUint64(keys[i][:], uint64(tag())<<32|uint64(i))
		}
		listed := keys[:len(keys)/2]
		r := newVoterSet(network.New("test", network.DefaultBeta, nil, listed))
		var c census
		s, votes := c.sheet(1), map[uint32]uint16{}
		for _, key := range slices.Concat(listed, listed) {
			c.row(s, tagOf(&key)).cast++
			votes[tagOf(&key)]++
		}
		for i, key := range keys {
			cast := votes[tagOf(&key)]
			if place, found := r.find(&key); found != (i < len(listed)) || found && r.keys[place] != key || r.lists(tagOf(&key)) != (cast > 0) {
				t.Fatalf("%s tags: key %d is at %d of the voter set: %v", name, i, place, found)
			}
			if place, found := s.search(tagOf(&key)); found != (cast > 0) || found && s.rows[place].cast != cast {
				t.Fatalf("%s tags: key %d, with %d votes, is in row %d: %v", name, i, cast, place, found)
			}
		}
	}
}
