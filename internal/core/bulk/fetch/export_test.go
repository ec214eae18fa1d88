package fetch

import "time"

// Open returns how many blocks are being asked for.
func (f *Fetcher) Open() int { return len(f.allOpen()) }

// Timed tells the pace how long an answer has waited.
func (f *Fetcher) Timed(wait time.Duration) { f.link.timed(wait, 0, f.rate()) }
