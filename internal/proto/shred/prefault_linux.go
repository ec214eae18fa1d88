package shred

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prefault gives memory its pages without touching its bytes, in half the time that faults take. It is only advice, which needs Linux 5.14.
func prefault(b []byte) {
	// A call holds a lock that the runtime needs to map more memory, so each is short.
	const step = 1 << 20
	toPage := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) % uintptr(os.Getpagesize()))
	for part := range slices.Chunk(b[min(toPage, len(b)):], step) {
		if unix.Madvise(part, unix.MADV_POPULATE_WRITE) != nil {
			return
		}
	}
}
