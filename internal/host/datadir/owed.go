package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Owed returns how many votes had yet to get out when the folder's last node ended. With no record that is none.
func Owed(dir string) (votes int, err error) {
	path := filepath.Join(dir, OwedFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	digits, _, _ := strings.Cut(string(text), " ")
	votes, err = strconv.Atoi(digits)
	if err != nil || string(text) != owedLine(votes) {
		return 0, fmt.Errorf("%s is damaged", path)
	}
	return votes, nil
}

// SetOwed records that number. It changes too often to be synced, so unlike the other files it is overwritten in place,
// by one write of a fixed length. That survives the end of the process, but may not survive a power loss.
func SetOwed(dir string, votes int) error {
	path := filepath.Join(dir, OwedFile)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(owedLine(votes))
	return errors.Join(err, f.Close())
}

// RemoveOwed deletes the record, which may be damaged.
func RemoveOwed(dir string) error {
	err := os.Remove(filepath.Join(dir, OwedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WasRunning reports whether the folder's last node ended without MarkStopped. Its record of owed votes may then be stale.
func WasRunning(dir string) bool { return exists(filepath.Join(dir, RunningFile)) }

// MarkRunning leaves a mark that survives a power loss.
func MarkRunning(dir string) error { return mark(filepath.Join(dir, RunningFile)) }

// MarkStopped removes that mark.
func MarkStopped(dir string) error { return os.Remove(filepath.Join(dir, RunningFile)) }

func owedLine(votes int) string {
	digits := fmt.Sprintf("%019d", votes)
	return digits + " " + checksum([]byte(digits)) + "\n"
}
