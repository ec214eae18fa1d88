package overlay

// Status is a snapshot of the overlay for operators.
type Status struct {
	CutOff    bool // it has peers, and none of them answers
	Reach     Reach
	Sessions  int
	Contacts  int
	Neighbors int
	Suspects  int
	Buckets   []int // contacts in each bucket above the neighbourhood
}

// Status returns a snapshot.
func (o *Overlay) Status() Status {
	s := Status{
		CutOff: o.live.cutOff, Reach: o.reach.state,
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
