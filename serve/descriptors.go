package serve

import (
	"fmt"
	"syscall"

	"github.com/larkcast/larkcast/internal/host/tcp"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

const (
	// ownDescriptors are kept for the node itself: its socket, its files, its workers' reads and name lookups.
	ownDescriptors = 128
	// A connection takes its socket, and a segment while it reads a block.
	descriptorsEach = 2
)

// connectionLimit returns how many connections each listener may have, so that together they leave the node its descriptors.
func connectionLimit(c Config) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("the limit on open files: %w", err)
	}
	listeners := uint64(1)
	for _, address := range []string{c.API, c.Metrics} {
		if address != "" {
			listeners++
		}
	}
	kept := ownDescriptors + uint64(c.OtherFiles)
	if least := kept + listeners*descriptorsEach; limit.Cur < least {
		return 0, fmt.Errorf("the process may open %d files, and needs %d: raise `ulimit -n`", limit.Cur, least)
	}
	left := limit.Cur - min(limit.Cur, kept+uint64(tcp.LimitsWithin(limit.Cur).Descriptors()))
	return int(min(httpapi.MaxConnections, max(1, left/(listeners*descriptorsEach)))), nil
}
