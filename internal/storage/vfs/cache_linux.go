package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// uncache frees the page cache of a part of a file, as far as that is on disk. It is only advice.
func uncache(f *os.File, from, to int64) {
	const largestPage = 2 << 20 // one that lay across the end of the last part has stayed
	from &^= largestPage - 1
	_ = unix.Fadvise(int(f.Fd()), from, to-from, unix.FADV_DONTNEED)
}

// beginWriteback has the disk start on a part of a file. It waits for nothing, and leaves any error for the sync to report.
func beginWriteback(f *os.File, from, to int64) {
	_ = unix.SyncFileRange(int(f.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE)
}
