package driver

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// A time namespace in which only the boot clock is ahead is what a host looks like after a suspend.
func TestTheClockCountsASuspend(t *testing.T) {
	const inside, year = "LARKCAST_TEST_SUSPENDED", 365 * 24 * time.Hour
	if before, err := time.ParseDuration(os.Getenv(inside)); err == nil {
		if passed := Uptime() - before; passed < year {
			t.Fatalf("%v passed in a suspend of a year", passed)
		}
		return
	}
	suspend := []string{"--time", "--fork", "--boottime", "31536000"}
	if err := exec.CommandContext(t.Context(), "unshare", append(suspend, "true")...).Run(); err != nil {
		t.Skip("needs root and util-linux, for a time namespace:", err)
	}
	again := exec.CommandContext(t.Context(), "unshare", append(suspend, os.Args[0], "-test.run=^"+t.Name()+"$")...)
	again.Env = append(os.Environ(), inside+"="+Uptime().String())
	if out, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
