//go:build unix

package gcm

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A read beyond either end of a packet or its tail would kill the test.
func TestNothingBesideAPacketIsRead(t *testing.T) {
	size := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*size, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	page, k := pages[size:2*size], newKey(t, [32]byte{1})
	err = unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE)
	for length := TagSize; err == nil && length < maxText+3*blockSize; length++ {
		for head := range min(blockSize, length-TagSize) + 1 {
			tail := max(0, length-TagSize-head-length%edge)
			for _, places := range [][2][]byte{{page[:length], page[size-tail:]}, {page[size-length:], page[:tail]}} {
				packet := places[0]
				k.Seal(packet, head, places[1], 1)
				if _, authentic := k.Open(packet, head, 1); !authentic {
					t.Errorf("%d bytes with a head of %d do not open", length, head)
				}
			}
		}
	}
	if err = errors.Join(err, unix.Munmap(pages)); err != nil {
		t.Fatal(err)
	}
}
