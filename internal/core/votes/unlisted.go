package votes

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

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
func (u *unlisted) tags(r *roll) (tags []uint32) {
	u.voters = slices.DeleteFunc(u.voters, func(s sighting) bool { return u.env.Now()-s.at > Window || r.lists(s.tag) })
	for _, s := range u.voters {
		tags = append(tags, s.tag)
	}
	return tags
}
