package main

import "fmt"

// verdict has the breaches of each rule, and counts of what was checked or excused.
type verdict struct {
	breaches map[string][]string
	counts   map[string]int
}

func newVerdict() *verdict { return &verdict{map[string][]string{}, map[string]int{}} }

func (v *verdict) breach(rule, format string, args ...any) {
	v.breaches[rule] = append(v.breaches[rule], fmt.Sprintf(format, args...))
}

// check judges a record by every rule.
func check(r *record) *verdict {
	v := newVerdict()
	for _, f := range r.Faults {
		v.counts[string(f.Kind)]++
	}
	for _, rules := range []func(*record){
		v.answers, v.copies, v.retries, v.headStarts, v.streams, v.completeness, v.timeliness, v.catchUps, v.lives, v.readiness, v.starts, v.recovery,
		v.transports, v.votes, v.windows, v.judges, v.refusals, v.guards, v.messages, v.subscriptions, v.services,
	} {
		rules(r)
	}
	return v
}
