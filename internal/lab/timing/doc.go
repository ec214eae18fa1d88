// Package timing holds the tests that compare the latency which nodes report with the true one. They run
// whole nodes in the simulator, whose record has the time of every publish call and of every save.
package timing
