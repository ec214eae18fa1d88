package daemon

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is twice the heap of a node that carries blocks of 1.5 MB. It also bounds the memory that half-used pages can waste.
const hugeHeap = 64 << 20

// useHugePages has the start of the heap get pages of 2 MB where Linux gives those only on request. A node sleeps between its turns,
// so each finds the TLB cold, and a miss or a fault is dear in a virtual machine. See journal/shared-processors.md.
//
// Go has no setting for it. But the advice stays with the addresses, and the runtime fills the lowest free ones first.
func useHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // a kernel may lack them
	debug.FreeOSMemory()
}
