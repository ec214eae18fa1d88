package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestWhatWasSyncedAWhileAgoLeavesThePageCacheAndTheRestStays(t *testing.T) {
	const size = 4 << 20
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := t.TempDir()
	var mount unix.Statfs_t
	if must(unix.Statfs(path, &mount)); mount.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary folder is in memory")
	}
	disk, err := Dir(path)
	must(err)
	f, err := disk.Append("blocks")
	must(err)
	defer f.Close()
	next, err := disk.Append("next")
	must(err)
	defer next.Close()
	synctest.Test(t, func(*testing.T) {
		for _, write := range []struct {
			after time.Duration
			to    File
		}{{0, f}, {2 * cacheTime, f}, {cacheTime / 2, f}, {0, f}, {cacheTime * 3 / 4, next}} {
			time.Sleep(write.after)
			_, err := write.to.Write(make([]byte, size))
			must(err)
			must(write.to.Sync())
		}
	})
	reader, err := os.Open(filepath.Join(path, "blocks"))
	must(err)
	defer reader.Close()
	for i, want := range []bool{false, false, true, true} {
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(reader.Fd()), &unix.CachestatRange{Off: uint64(i * size), Len: size}, &stat, 0); err != nil {
			t.Skip("needs cachestat, of Linux 6.5:", err)
		}
		if cached := int(stat.Cache)*os.Getpagesize() > size/2; cached != want {
			t.Errorf("write %d has %d pages in the cache", i, stat.Cache)
		}
	}
}
