package check

// mostExcess is what may wait for a TCP connection beyond 0.2 s of its traffic: what an idle one is handed at once, and the last turn.
const mostExcess = 128 << 10

// checkBacklogs holds each node to keeping its data in the scheduler, where it can still be reordered and withdrawn.
func (c *checker) checkBacklogs() {
	for _, n := range c.nodes {
		if b := n.Backlog; b.Excess > mostExcess {
			c.violate(HiddenQueue, "%v handed more %v data to its connection with node %d at %s, though %d KiB waited there beyond 0.2 s of its traffic",
				n, b.Class, b.To, stamp(b.At), b.Excess>>10)
		}
	}
}
