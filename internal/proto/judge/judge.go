// Package judge has the application's verdicts on blocks and votes.
package judge

// Verdict is the application's answer to something that a peer offers.
type Verdict uint8

// The verdicts.
const (
	Accept Verdict = iota
	Reject
	NotYet
	// Pending is no answer of the application's: it has been asked about a block, and is expected to answer shortly.
	Pending
)

// Each returns a judge of batches that asks about one item after the other.
func Each[T any](one func(T) Verdict) func([]T) []Verdict {
	if one == nil {
		return nil
	}
	return func(items []T) []Verdict {
		verdicts := make([]Verdict, len(items))
		for i, item := range items {
			verdicts[i] = one(item)
		}
		return verdicts
	}
}
