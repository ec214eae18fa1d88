package position

// Once every header of a producer is lost, no node can tell whether it will go on from a checkpoint or begin again with
// block 1. A tentative mark leaves that open. Its one branch is empty, so it claims no block.

// Tentative returns the mark of a new reader that begins after a position if the history does, and otherwise with block 1.
func Tentative(after Position, network Network) Mark {
	t := tree{Position: after, network: network, branches: []*branch{{low: after.Seq + 1, first: after.Seq + 1, last: after.Seq}}}
	return t.Mark()
}

// IsTentative reports whether Tentative made the mark.
func (m Mark) IsTentative() bool {
	return len(m.ends) > refSize && m.unpackEnds().branches[0].low > m.Seq
}

// Firm returns how far a reader has got for certain: for a tentative mark, to the place before the first block.
func (m Mark) Firm() Mark {
	if m.IsTentative() {
		return Mark{Position: Position{Producer: m.Producer}}
	}
	return m
}
