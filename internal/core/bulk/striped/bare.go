package striped

// barePush is advised by a node whose missed blocks wait for its downlink. Each byte of surplus would take the place of
// one of theirs, so it gets none, and pulls what is lost. See journal/return-to-a-full-link.md.
const barePush = 1

func (n *node) adviceToGive() advice {
	a := n.advisor.advice
	if n.Behind != nil && n.Behind() {
		a.push = barePush
	}
	return a
}

// bareReach returns how far a member that wants no surplus is topped up: by one stripe for each that has not come.
func (f *flight) bareReach(m *member) int {
	came, _ := f.shortOf(m.limit)
	return 2*m.limit - came
}
