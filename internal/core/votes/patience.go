package votes

import "time"

// Patience returns how long the push can be left unread. In a storm that is the shortest wait of any hop.
func (v *Votes) Patience() time.Duration {
	if v.load.meanRate < stormRate && !v.load.starved() {
		return 0
	}
	return maxTick / hopsPerTick
}
