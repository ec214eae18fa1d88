package overlay

import "github.com/larkcast/larkcast/internal/ident"

// Status is a snapshot of the overlay for operators.
type Status struct {
	Key       ident.Key `json:"key"`
	Joined    bool      `json:"joined"`
	CutOff    bool      `json:"cut_off"` // it has peers, and none of them answers
	Reach     Reach     `json:"reach"`
	Depth     int       `json:"depth"`
	Sessions  int       `json:"sessions"`
	Contacts  int       `json:"contacts"`
	Neighbors int       `json:"neighbors"`
	Suspects  int       `json:"suspects"`
	Buckets   []int     `json:"buckets"` // contacts in each bucket above the neighbourhood
}

// Status returns a snapshot.
func (o *Overlay) Status() Status {
	s := Status{
		Key: o.key, Joined: o.Joined(), CutOff: o.live.cutOff, Reach: o.reach.state, Depth: o.Depth(),
		Sessions: len(o.roster.items), Contacts: len(o.table.items),
		Neighbors: len(o.Within(o.self.Subtree(o.Depth()))), Buckets: make([]int, o.Depth()),
	}
	for _, p := range o.table.items {
		if p.Suspect() {
			s.Suspects++
		}
	}
	for i := range s.Buckets {
		s.Buckets[i] = len(o.Within(o.self.Bucket(i)))
	}
	return s
}
