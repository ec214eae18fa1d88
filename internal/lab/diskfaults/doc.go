// Package diskfaults has only tests. They fail each system call on the members, a guard's record and the book of
// answers in turn, through strace. The store has such a test of its own, on a disk in memory.
package diskfaults
