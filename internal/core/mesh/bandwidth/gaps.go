package bandwidth

// gaps looks for an overflowing downlink in the datagrams that go missing on their way in. It judges probeEvery bytes at a time.
type gaps struct {
	sent, missing int  // bytes
	unbroken      int  // the latest datagrams in a row with none missing before them
	roomy         bool // wholeRun have come in a row, so whatever is missing was lost at the senders' ends
}

// add takes the bytes of a datagram and of those missing before it, and reports whether the downlink has overflowed.
func (g *gaps) add(arrived, missing int) bool {
	g.sent += arrived + missing
	g.missing += missing
	g.unbroken++
	if missing > 0 {
		g.unbroken = 0
	}
	g.roomy = g.roomy || g.unbroken >= wholeRun
	if g.sent < probeEvery {
		return false
	}
	overflowed := g.missing > overflow && !g.roomy
	*g = gaps{}
	return overflowed
}
