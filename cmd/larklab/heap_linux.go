package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks the kernel to back the heap's next bytes with huge pages. A large simulation
// spends most of its time on cache misses, and with small pages each costs a page walk as well.
// The advice outlives the allocation, which is never touched and so takes no memory.
func preferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a refusal only costs speed
	runtime.GC()
}
