package cmdline

import (
	"io"
	"testing"
	"time"
)

func TestAChoiceIsTakenInAnyCaseAndATimeInDays(t *testing.T) {
	var got struct {
		Level string `default:"warn" enum:"info,warn"`
		For   time.Duration
	}
	if _, err := Parse(&got, []string{"--level", "INFO", "--for", "1d"}, io.Discard); err != nil || got.Level != "info" || got.For != 24*time.Hour {
		t.Errorf("%+v, %v", got, err)
	}
	if _, err := Parse(&got, []string{"--level", "LOUD"}, io.Discard); err == nil {
		t.Error("a level that is no choice was taken")
	}
}
