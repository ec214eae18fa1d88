// Package duration reads lengths of time as people write them.
package duration

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

var leadingDays = regexp.MustCompile(`^(\d+(?:\.\d+)?)d(\d.*)?$`)

// Parse is time.ParseDuration that also takes leading days of 24 hours, as in "1d" or "1d12h".
func Parse(text string) (time.Duration, error) {
	parts := leadingDays.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return time.ParseDuration(strings.TrimSpace(text))
	}
	var rest time.Duration
	days, err := strconv.ParseFloat(parts[1], 64)
	if err == nil && parts[2] != "" {
		rest, err = time.ParseDuration(parts[2])
	}
	if err != nil || days*float64(day)+float64(rest) >= math.MaxInt64 {
		return 0, fmt.Errorf("time: invalid duration %q", text)
	}
	return time.Duration(days*float64(day)) + rest, nil
}
