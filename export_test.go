package larkcast

import (
	"time"
)

// TimeWaitsBy gives a clock to the waits of the streams that are opened from now on.
func (n *Node) TimeWaitsBy(now func() time.Duration) { n.waits = n.newWaits(now) }

// Pause returns once the event loop stands still, so that datagrams wait in the socket until released is closed.
func (n *Node) Pause(released <-chan struct{}) {
	paused := make(chan struct{})
	go func() { _ = n.driver.Do(func() { close(paused); <-released }) }()
	<-paused
}
