// Package processors sets GOMAXPROCS for a process that is nothing but a node. It leaves any other process alone.
package processors

import (
	"runtime"
	"sync/atomic"
)

// most is 0 while the number of processors is the program's own business.
var most atomic.Int64

// Limit sets the most processors that the process runs on. With 0 the other functions do nothing.
func Limit(n int) { most.Store(int64(n)) }

// Limited reports whether there is a limit, and so whether the process is nothing but a node.
func Limited() bool { return most.Load() > 0 }

// TakeAll has the process run on as many as the limit allows.
func TakeAll() { runtime.GOMAXPROCS(int(most.Load())) }

// KeepOne gives back all but one.
func KeepOne() { runtime.GOMAXPROCS(min(1, int(most.Load()))) }
