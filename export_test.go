package larkcast

import (
	"time"
)

// TimeWaitsBy gives a clock to the waits of the streams that are opened from now on.
func (n *Node) TimeWaitsBy(now func() time.Duration) { n.waits = n.newWaits(now) }
