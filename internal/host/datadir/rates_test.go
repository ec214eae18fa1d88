package datadir

import (
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
)

func TestRatesAreReadWithOrWithoutTheConfiguredOne(t *testing.T) {
	dir, want := t.TempDir(), bandwidth.Memory{Up: 1, Down: 2, Ceiling: 3}
	if err := writeChecked(filepath.Join(dir, RatesFile), []byte("up 1\ndown 2\nceiling 3\n")); err != nil {
		t.Fatal(err)
	}
	if got, err := Rates(dir); got != want || err != nil {
		t.Errorf("an earlier release's file gives %+v, %v", got, err)
	}
	want.Configured = 4
	if err := SaveRates(dir, want); err != nil {
		t.Fatal(err)
	}
	if got, err := Rates(dir); got != want || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
}
