package env

// Bucket is a token bucket on the core's clock. It counts what was spent, so the zero value is full.
type Bucket struct {
	spent float64
	at    Time
}

// Take spends n tokens, if a bucket of the given size and refill per second holds that many.
func (b *Bucket) Take(now Time, n, perSecond, size float64) bool {
	b.spent, b.at = max(0, b.spent-(now-b.at).Seconds()*perSecond), now
	if b.spent+n > size {
		return false
	}
	b.spent += n
	return true
}

// Refund gives back n tokens that were taken and not used.
func (b *Bucket) Refund(n float64) { b.spent = max(0, b.spent-n) }
