package larkcast

import "time"

// MakeOverdue makes a stream so old that it gives up on a position after a while.
func (s *BlockStream) MakeOverdue(after time.Duration) { s.opened = s.opened.Add(after - overdue) }
