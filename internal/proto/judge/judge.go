// Package judge has the application's verdicts on blocks and votes.
package judge

// Verdict is the application's answer to something that a peer offers.
type Verdict uint8

// The verdicts.
const (
	Accept Verdict = iota
	Reject
	NotYet
)
