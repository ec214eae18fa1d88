package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// bootID names the machine's present boot, or is empty where the system does not tell.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}

// SetVotingUntil records, so that it survives a power loss, that the node may cast votes up to a time.
func SetVotingUntil(dir string, until time.Time) error {
	return writeChecked(filepath.Join(dir, VotingFile), fmt.Appendf(nil, "%d %q\n", until.UnixMicro(), bootID()))
}

// RemoveVoting deletes that record, if there is one.
func RemoveVoting(dir string) error { return os.RemoveAll(filepath.Join(dir, VotingFile)) }

// VotingUntilPowerLoss returns the recorded time, and whether the last run may have ended by a power loss. That is so if
// it did not stop cleanly, and the machine has booted since or the unsynced record of owed votes is gone.
func VotingUntilPowerLoss(dir string) (until time.Time, lost bool) {
	var micros int64
	var boot string
	err := readChecked(filepath.Join(dir, VotingFile), func(content []byte) error {
		_, err := fmt.Sscanf(string(content), "%d %q\n", &micros, &boot)
		return err
	})
	if err != nil || !WasRunning(dir) {
		return time.Time{}, false
	}
	_, err = Owed(dir)
	return time.UnixMicro(micros), boot == "" || boot != bootID() || err != nil || !exists(filepath.Join(dir, OwedFile))
}
