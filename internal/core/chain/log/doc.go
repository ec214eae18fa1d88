// Package log is what the node knows of itself, which all other parts of the chain read.
//
//   - Node (node*.go) is its identity, clock, store, lists and contacts. Node.Sync has its Phase (phase.go, sync.go).
//   - Set (set.go) has a Log for each producer: a summary of the store, from which heads and digests are made.
//   - Limiter (limiter*.go) charges each producer's blocks to its rates and to its share of the disk.
//
// tuning.go has the times and sizes that several parts count on.
package log
