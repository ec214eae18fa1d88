package serve

import "time"

// The budget outlives the process: a holder that has restarted must still be able to serve its store.
//
// The store records the balance less the grant that a start brings anyway, and the record is renewed before half
// of that margin is spent. So a crash leaves a record that is too low, and the next start makes up the difference.

// startGrant returns what a start adds to the general pool of a node that stores so many bytes.
func startGrant(stored int64) int64 { return stored/StoreShare + Start - Reserve }

// startBalance returns the general pool at a start. The record counts only up to what the
// stored blocks have earned, since a restored backup or a disk that took no writes has an old one.
func startBalance(recorded, stored int64) float64 {
	return float64(min(min(recorded, Copies*stored)+startGrant(stored), maxTokens))
}

// A record that is too low is safe, so raising it may take only 1/raiseShare of the disk's time.
const raiseShare = 32

// UnsavedBalance returns the change that brings the store's record of the budget up to date, or nil if it is near enough.
// write is the least that a write takes on this disk.
func (s *Server) UnsavedBalance(write time.Duration) func() error {
	stored, recorded := s.Store.Stats().Bytes, s.Store.Balance()
	margin := startGrant(stored)
	balance := min(max(int64(s.budget.tokens[general])-margin, 0), Copies*stored)
	if max(balance-recorded, recorded-balance) < margin/2 && (balance > 0 || recorded == 0) {
		return nil
	}
	if balance > recorded && s.Env.Now() < s.nextRaise {
		return nil
	}
	s.nextRaise = s.Env.Now() + raiseShare*write
	return func() error { return s.Store.SetBalance(balance) }
}
