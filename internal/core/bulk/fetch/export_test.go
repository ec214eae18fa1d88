package fetch

// Open returns how many blocks are being asked for.
func (f *Fetcher) Open() int { return len(f.lanes[live].open) + len(f.lanes[old].open) }
