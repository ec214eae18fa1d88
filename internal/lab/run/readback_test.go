package run

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestReadersWaitForTheFirstButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hash := ident.Hash{1}
		for takes, want := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond, time.Hour: hashPatience} {
			began := time.Now()
			time.AfterFunc(takes, awaitFirstRead(hash))
			awaitFirstRead(hash)()
			if waited := time.Since(began); waited != want {
				t.Errorf("behind a read of %v, another waited for %v", takes, waited)
			}
			firstReads.Delete(hash)
		}
	})
}

func TestAnInventoryLeavesOutOnlyWhatArrivedWhileItWasRead(t *testing.T) {
	saved, savedTwice, foundAtStart, arrived := record.Block{Seq: 1}, record.Block{Seq: 2}, record.Block{Seq: 3}, record.Block{Seq: 4}
	var r record.Recorder
	r.Saves = []record.Save{
		{At: 1, Block: saved}, {At: 2, Block: savedTwice},
		{At: 6, Block: savedTwice}, {At: 7, Block: foundAtStart}, {At: 8, Block: arrived},
	}
	r.Holds(4, []record.Block{foundAtStart})
	got := withoutLaterArrivals(&r, 5, []record.Block{saved, savedTwice, foundAtStart, arrived})
	if want := []record.Block{saved, savedTwice, foundAtStart}; !slices.Equal(got, want) {
		t.Errorf("it holds %v, want %v", got, want)
	}
}
