package larkcast

// MakeOverdue makes a stream as old as it has to be to give up on a position.
func (s *BlockStream) MakeOverdue() { s.opened = s.opened.Add(-overdue) }
